#include "net/tls_records.h"

#include <nettle/hmac.h>
#include <nettle/memops.h>

#include <cstring>

#include "base/check.h"

namespace roamtree::net {
namespace {

using namespace std::string_view_literals;

// A protected record's header is these three bytes, and then the length of the rest in two.
constexpr std::string_view kHeaderStart = "\x17\x03\x03";
constexpr size_t kHeaderBytes = 5;
constexpr size_t kTagBytes = GCM_DIGEST_SIZE;
// AES-GCM is good for about 2^24 records to a key. A new key is cheap, so it is changed often
// enough for every long test to see it done.
constexpr uint64_t kRecordsPerKey = 1 << 16;

constexpr std::string_view kKeyUpdate = "\x18\0\0\x01\0"sv;
constexpr std::string_view kKeyUpdateWithRequest = "\x18\0\0\x01\x01"sv;
constexpr char kNewSessionTicket = 4;

const uint8_t* as_bytes(const char* text) { return reinterpret_cast<const uint8_t*>(text); }
uint8_t* as_bytes(char* text) { return reinterpret_cast<uint8_t*>(text); }

// HKDF-Expand-Label (RFC 8446, section 7.1) with no context, for at most one block of output.
void expand_label(const TrafficSecret& secret, std::string_view label, std::span<uint8_t> output) {
  const std::string name = "tls13 " + std::string(label);
  const std::string info =
      std::string{0, static_cast<char>(output.size()), static_cast<char>(name.size())} + name +
      std::string{0, 1};
  hmac_sha256_ctx hmac;
  hmac_sha256_set_key(&hmac, secret.size(), secret.data());
  hmac_sha256_update(&hmac, info.size(), as_bytes(info.data()));
  hmac_sha256_digest(&hmac, output.size(), output.data());
  explicit_bzero(&hmac, sizeof hmac);
}

}  // namespace

TrafficKey::TrafficKey(const TrafficSecret& secret) : secret_(secret) { derive_key(); }

TrafficKey::~TrafficKey() {
  explicit_bzero(secret_.data(), secret_.size());
  explicit_bzero(&cipher_, sizeof cipher_);
}

void TrafficKey::update() {
  expand_label(secret_, "traffic upd", secret_);
  derive_key();
}

void TrafficKey::derive_key() {
  std::array<uint8_t, AES128_KEY_SIZE> key{};
  expand_label(secret_, "key", key);
  expand_label(secret_, "iv", iv_);
  gcm_aes128_set_key(&cipher_, key.data());
  explicit_bzero(key.data(), key.size());
  records_ = 0;
}

// The nonce is the IV with the record's number, big-endian, mixed into its end.
void TrafficKey::begin_record(const char* header) {
  std::array<uint8_t, GCM_IV_SIZE> nonce = iv_;
  for (size_t byte = 0; byte < sizeof records_; byte++) {
    nonce[nonce.size() - 1 - byte] ^= static_cast<uint8_t>(records_ >> (8 * byte));
  }
  records_++;
  gcm_aes128_set_iv(&cipher_, nonce.size(), nonce.data());
  gcm_aes128_update(&cipher_, kHeaderBytes, as_bytes(header));
}

void TrafficKey::seal(ContentType type, std::string_view content, std::string& output) {
  RT_CHECK(content.size() <= kRecordBytes);
  const size_t inner_bytes = content.size() + 1;
  const size_t length = inner_bytes + kTagBytes;
  const size_t start = output.size();
  output += kHeaderStart;
  output += {static_cast<char>(length >> 8), static_cast<char>(length)};
  output += content;
  output += static_cast<char>(type);
  output.append(kTagBytes, '\0');
  char* to = &output[start + kHeaderBytes];
  begin_record(&output[start]);
  gcm_aes128_encrypt(&cipher_, inner_bytes, as_bytes(to), as_bytes(to));
  gcm_aes128_digest(&cipher_, kTagBytes, as_bytes(to + inner_bytes));
}

std::optional<std::string_view> TrafficKey::open(std::string_view record, char* to) {
  RT_CHECK(record.size() > kHeaderBytes + kTagBytes);
  const size_t inner_bytes = record.size() - kHeaderBytes - kTagBytes;
  const char* sealed = record.data() + kHeaderBytes;
  begin_record(record.data());
  gcm_aes128_decrypt(&cipher_, inner_bytes, as_bytes(to), as_bytes(sealed));
  std::array<uint8_t, kTagBytes> tag{};
  gcm_aes128_digest(&cipher_, tag.size(), tag.data());
  if (memeql_sec(tag.data(), sealed + inner_bytes, tag.size()) == 0) return std::nullopt;
  return std::string_view(to, inner_bytes);
}

void TlsRecords::encrypt(std::string_view bytes, std::string& output) {
  for (size_t start = 0; start < bytes.size(); start += kRecordBytes) {
    if (owes_key_update_ || own_.records() >= kRecordsPerKey) {
      own_.seal(ContentType::kHandshake, kKeyUpdate, output);
      own_.update();
      owes_key_update_ = false;
    }
    own_.seal(ContentType::kApplicationData, bytes.substr(start, kRecordBytes), output);
  }
}

std::string_view TlsRecords::decrypt(std::string_view input, std::span<char> buffer) {
  RT_CHECK(buffer.size() >= input.size() + kRecordBytes);
  size_t filled = 0;
  while (fault_.empty() && !input.empty()) {
    const std::optional<std::string_view> record = take_record(input);
    if (!record) continue;
    filled += read_record(*record, buffer.data() + filled);
    // Swapping gives the memory back, which clear would not.
    if (!partial_.empty()) std::string().swap(partial_);
  }
  return {buffer.data(), filled};
}

// Takes from `input` what belongs to the next record, and returns the record if that completes it.
// Only a record that straddles inputs is copied.
std::optional<std::string_view> TlsRecords::take_record(std::string_view& input) {
  const size_t known_size = size_of_record(partial_.empty() ? input : partial_);
  if (!fault_.empty()) return std::nullopt;
  const std::string_view part = input.substr(0, known_size - partial_.size());
  input.remove_prefix(part.size());
  if (part.size() == known_size) return part;
  partial_ += part;
  if (partial_.size() < size_of_record(partial_) || !fault_.empty()) return std::nullopt;
  return partial_;
}

// The size of the record that begins so. Until its header is whole, the size of a header.
size_t TlsRecords::size_of_record(std::string_view start) {
  if (start.size() < kHeaderBytes) return kHeaderBytes;
  const size_t length = as_bytes(start.data())[3] << 8 | as_bytes(start.data())[4];
  if (!start.starts_with(kHeaderStart)) fault_ = "a record is not encrypted";
  if (length <= kTagBytes || length > kRecordBytes + 1 + kTagBytes) {
    fault_ = "a record has an impossible length";
  }
  return kHeaderBytes + length;
}

// Returns how many bytes of data the record has put at `to`.
size_t TlsRecords::read_record(std::string_view record, char* to) {
  const std::optional<std::string_view> inner = peers_.open(record, to);
  const size_t type_at = inner ? inner->find_last_not_of('\0') : std::string_view::npos;
  if (type_at == std::string_view::npos) {
    fault_ = inner ? "a record has no type" : "a record was changed, lost or repeated";
    return 0;
  }
  const std::string_view content = inner->substr(0, type_at);
  const auto type = static_cast<ContentType>((*inner)[type_at]);
  if (type == ContentType::kApplicationData) return content.size();
  if (type == ContentType::kHandshake) {
    read_handshake(content);
  } else if (type == ContentType::kAlert && content.size() == 2) {
    fault_ = "an alert came";
    alert_ = content[1];
  } else {
    fault_ = "a record is of an unknown type";
  }
  return 0;
}

// A roamtree server sends no tickets, and nothing is resumed, so any that come are ignored.
void TlsRecords::read_handshake(std::string_view message) {
  if (message == kKeyUpdate || message == kKeyUpdateWithRequest) {
    peers_.update();
    owes_key_update_ |= message == kKeyUpdateWithRequest;
  } else if (!message.starts_with(kNewSessionTicket)) {
    fault_ = "an unexpected message followed the handshake";
  }
}

}  // namespace roamtree::net
