// Mutual TLS 1.3 as a filter of bytes. It never touches a socket, so a link makes the same system
// calls with it as without.
//
// Each side must show a certificate from an authority that the other trusts, with a role in it,
// and the side that was dialled must be a server. Host names are not compared: all servers are
// trusted alike. A context may be shared between threads; a session is used by one at a time.
//
// The gateway and the HTTP port have other rules on who may connect, and so contexts of their own.
// They too use TlsSession, because it bounds the work that a peer can cause with a piece of input.
#pragma once

#include <openssl/bio.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <variant>

#include "base/clock.h"
#include "base/roles.h"

namespace roamtree::net {

// Call this last in a thread that has used TLS. Otherwise OpenSSL frees the thread's state as it
// ends, under a lock that no fork or exit waits for (fork_gate.h).
void release_tls_of_thread();

enum class TlsUse { kDialling, kOnlyListening };

class TlsContext {
 public:
  // Loads credentials that have at least the role `needed`. On failure, returns a sentence that
  // says what is wrong and what to do.
  static std::variant<std::shared_ptr<const TlsContext>, std::string> load(
      const std::filesystem::path& credentials, Role needed = Role::kReadOnly,
      TlsUse use = TlsUse::kDialling);

  Role role() const { return role_; }
  // Null if the role is for all keys.
  const std::shared_ptr<const Prefixes>& prefixes() const { return prefixes_; }
  // When the credentials stop being valid. Renewing their files does not change it.
  WallTime ends_at() const { return ends_at_; }

 private:
  friend class TlsSession;
  TlsContext();

  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context_;
  Role role_ = Role::kReadOnly;
  std::shared_ptr<const Prefixes> prefixes_;
  WallTime ends_at_{};
};

class TlsSession {
 public:
  enum class Side { kDialler, kAcceptor };
  // The most that a record holds.
  static constexpr size_t kRecordBytes = 16 << 10;

  // A dialler has output at once. A session that cannot be set up has a fault instead.
  TlsSession(const TlsContext& context, Side side) : TlsSession(*context.context_, side) {}
  TlsSession(SSL_CTX& context, Side side);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Takes all of `input`, and returns what that completes, in `buffer`. The buffer must be
  // kRecordBytes longer than the input.
  std::string_view decrypt(std::string_view input, std::span<char> buffer);
  // Adds to the output. Call it only once the handshake has ended.
  [[nodiscard]] bool encrypt(std::string_view bytes);
  // Adds the alert which says that nothing more will be written.
  void say_goodbye();

  std::string_view output() const { return output_; }
  void consume_output(size_t bytes);

  // Whether it has ever had output. An acceptor has none until it has worked on a hello.
  bool has_spoken() const { return has_spoken_; }
  bool is_established() const { return established_; }
  const SSL& ssl() const { return *ssl_; }
  // Who the other side is. Empty until the handshake has ended, and if it showed no role.
  const std::optional<Principal>& principal() const { return principal_; }
  // Empty, or what went wrong and what to do, worded to follow "because". Nothing is read after it.
  const std::string& fault() const { return fault_; }
  // Whether the fault is only that the other side will write no more.
  bool has_heard_goodbye() const { return heard_goodbye_; }

 private:
  friend class TlsContext;
  static const BIO_METHOD* method();
  bool fails_for_exit();
  void screen(std::span<char> message);
  void shake_hands();
  void note_failure(int result);

  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  std::string_view input_;
  std::string output_;
  uint32_t writes_with_key_ = 0;
  size_t handshake_bytes_ = 0;
  // In the piece of input that is being read.
  int key_updates_ = 0;
  bool has_spoken_ = false;
  bool established_ = false;
  bool heard_goodbye_ = false;
  std::optional<Principal> principal_;
  std::string fault_;
};

}  // namespace roamtree::net
