// The writing end of a connected link: it encrypts bytes, if the link has TLS, and gives them to
// the socket in order. The loop may write them itself, or leave them here for the sender's thread
// (net/sender.h).
#pragma once

#include <atomic>
#include <mutex>
#include <string>
#include <string_view>

#include "net/socket.h"
#include "net/tls.h"

namespace roamtree::net {

class Outlet {
 public:
  // Only this much is encrypted or left here at once, so that a backlog stays in the link's outbox,
  // from where it is cheap to take a little at a time.
  static constexpr size_t kMostBytesAtOnce = 128 << 10;

  // Both must last until `close`. `tls` is null for a link in the clear.
  Outlet(const Descriptor& socket, TlsSession* tls) : socket_(socket.get()), tls_(tls) {}

  // Writes what was left here, as far as the socket takes it.
  void finish();
  // The same, after which the socket and the session are never used again.
  void close();
  // The bytes that have been taken and not yet written.
  size_t backlog() const { return backlog_.load(std::memory_order_relaxed); }
  // Whoever else uses the session must hold this. It is never held across a system call.
  std::unique_lock<std::mutex> lock_session() { return std::unique_lock(session_mutex_); }

  // The rest need this lock, which is not granted while another thread is writing.
  std::unique_lock<std::mutex> try_lock() { return {mutex_, std::try_to_lock}; }
  // Writes the backlog, and then takes as many of `bytes` as it can. Returns how many.
  size_t write(std::string_view bytes);
  // Only if there is no backlog.
  void leave(std::string bytes);
  bool has_failed() const { return has_failed_; }

 private:
  size_t take(std::string_view bytes);
  bool transmit_encrypted();
  size_t transmit(std::string_view bytes);

  const int socket_;
  TlsSession* const tls_;
  std::atomic<size_t> backlog_ = 0;
  std::mutex session_mutex_;

  std::mutex mutex_;
  // `encrypted_` goes before `left_`.
  std::string encrypted_;
  std::string left_;
  bool has_failed_ = false;
};

}  // namespace roamtree::net
