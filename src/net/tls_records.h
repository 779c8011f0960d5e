// The record protocol of TLS 1.3 (RFC 8446, section 5), for a link whose handshake has ended.
//
// OpenSSL makes the handshake and checks the certificates (tls.h). It then hands over the traffic
// secrets, as it would to the kernel's TLS, because its own records cost several times what their
// cipher does (journal/tls-records.md). The cipher is Nettle's. Any TLS 1.3 peer can be at the
// other end.
//
// Invariants:
//
// - No nonce is used twice with one key: each direction numbers its records, and cannot be copied.
// - No byte is returned before its record's tag has been checked.
// - The first fault is final. Nothing is read after it.
// - At most one record is kept between calls.
#pragma once

#include <nettle/gcm.h>

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace roamtree::net {

// The only cipher suite. Every implementation of TLS 1.3 must have it.
inline constexpr const char* kCipherSuite = "TLS_AES_128_GCM_SHA256";
// The most content that a record holds.
inline constexpr size_t kRecordBytes = 16 << 10;

using TrafficSecret = std::array<uint8_t, 32>;

enum class ContentType : uint8_t { kAlert = 21, kHandshake = 22, kApplicationData = 23 };

// Protects the records that go one way.
class TrafficKey {
 public:
  explicit TrafficKey(const TrafficSecret& secret);
  TrafficKey(const TrafficKey&) = delete;
  TrafficKey& operator=(const TrafficKey&) = delete;
  ~TrafficKey();

  // Appends one record to `output`.
  void seal(ContentType type, std::string_view content, std::string& output);
  // Decrypts a whole record to `to`, and returns its content, type and padding. Empty if the record
  // is not the next that the other side sealed.
  std::optional<std::string_view> open(std::string_view record, char* to);
  // Moves on to the next key, as a KeyUpdate message announces.
  void update();
  uint64_t records() const { return records_; }

 private:
  void derive_key();
  void begin_record(const char* header);

  TrafficSecret secret_;
  std::array<uint8_t, GCM_IV_SIZE> iv_{};
  uint64_t records_ = 0;
  gcm_aes128_ctx cipher_{};
};

class TlsRecords {
 public:
  TlsRecords(const TrafficSecret& own, const TrafficSecret& peers) : own_(own), peers_(peers) {}

  void encrypt(std::string_view bytes, std::string& output);
  // Takes all of `input`, and returns what that completes, in `buffer`. The buffer must be
  // kRecordBytes longer than the input.
  std::string_view decrypt(std::string_view input, std::span<char> buffer);

  // Empty, or what was wrong with a record.
  std::string_view fault() const { return fault_; }
  // If the fault is an alert, its number.
  std::optional<uint8_t> alert() const { return alert_; }

 private:
  std::optional<std::string_view> take_record(std::string_view& input);
  size_t size_of_record(std::string_view start);
  size_t read_record(std::string_view record, char* to);
  void read_handshake(std::string_view message);

  // The start of a record whose end has yet to come.
  std::string partial_;
  bool owes_key_update_ = false;
  std::string_view fault_;
  std::optional<uint8_t> alert_;
  TrafficKey own_;
  TrafficKey peers_;
};

}  // namespace roamtree::net
