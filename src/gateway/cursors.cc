#include "gateway/cursors.h"

#include <absl/strings/ascii.h>
#include <openssl/bn.h>
#include <openssl/crypto.h>
#include <xxhash.h>

#include <algorithm>
#include <charconv>
#include <memory>
#include <utility>

#include "base/check.h"
#include "base/keys.h"

namespace roamtree::gateway {
namespace {

// A double holds every whole number below this.
constexpr uint64_t kShortCursorsEnd = uint64_t{1} << 53;
// What the list and the table spend on a short cursor, besides its key.
constexpr size_t kEntryBytes = 112;

// This byte comes before the key, so that the number keeps a key's leading zeros.
constexpr char kMark = 1;
constexpr size_t kChecksumBytes = sizeof(XXH32_canonical_t);
// A byte takes less than three digits.
constexpr size_t kMaxLongCursorDigits = 3 * (1 + kMaxKeyBytes + kChecksumBytes);

using Number = std::unique_ptr<BIGNUM, decltype(&BN_free)>;

// The checksum catches a client that has rounded the number, which would silently skip keys.
std::string seal(std::string_view key) {
  XXH32_canonical_t checksum;
  XXH32_canonicalFromHash(&checksum, XXH32(key.data(), key.size(), 0));
  return kMark + std::string(key) + std::string(checksum.digest, checksum.digest + kChecksumBytes);
}

std::string to_decimal(const std::string& bytes) {
  const auto* data = reinterpret_cast<const unsigned char*>(bytes.data());
  const Number number(BN_bin2bn(data, static_cast<int>(bytes.size()), nullptr), BN_free);
  char* digits = BN_bn2dec(number.get());
  RT_CHECK(digits != nullptr);
  std::string decimal = digits;
  OPENSSL_free(digits);
  return decimal;
}

std::string from_decimal(const std::string& digits) {
  BIGNUM* parsed = nullptr;
  if (BN_dec2bn(&parsed, digits.c_str()) == 0) return "";
  const Number number(parsed, BN_free);
  std::string bytes(BN_num_bytes(number.get()), '\0');
  BN_bn2bin(number.get(), reinterpret_cast<unsigned char*>(bytes.data()));
  return bytes;
}

std::optional<std::string> key_of_long(std::string_view cursor) {
  if (cursor.size() > kMaxLongCursorDigits) return std::nullopt;
  const std::string sealed = from_decimal(std::string(cursor));
  if (sealed.size() <= 1 + kChecksumBytes) return std::nullopt;
  std::string key = sealed.substr(1, sealed.size() - 1 - kChecksumBytes);
  if (seal(key) != sealed) return std::nullopt;
  return key;
}

}  // namespace

std::string Cursors::make(std::string_view last_key) {
  if (settings_.are_long) return to_decimal(seal(last_key));
  uint64_t cursor = 0;
  while (cursor == 0 || by_cursor_.contains(cursor)) cursor = random_.below(kShortCursorsEnd);
  by_cursor_[cursor] =
      unused_.entries.insert(unused_.entries.end(), {cursor, std::string(last_key)});
  unused_.bytes += kEntryBytes + last_key.size();
  trim(unused_);
  return std::to_string(cursor);
}

std::optional<std::string> Cursors::last_key(std::string_view cursor) {
  if (!std::ranges::all_of(cursor, absl::ascii_isdigit)) return std::nullopt;
  uint64_t number = 0;
  std::from_chars(cursor.data(), cursor.data() + cursor.size(), number);
  const auto found = by_cursor_.find(number);
  if (found == by_cursor_.end()) return key_of_long(cursor);

  const std::list<Entry>::iterator entry = found->second;
  std::string key = entry->key;
  if (!std::exchange(entry->is_used, true)) {
    used_.entries.splice(used_.entries.end(), unused_.entries, entry);
    unused_.bytes -= kEntryBytes + key.size();
    used_.bytes += kEntryBytes + key.size();
    trim(used_);
  }
  return key;
}

void Cursors::trim(Queue& queue) {
  for (; queue.bytes > settings_.max_bytes / 2; queue.entries.pop_front()) {
    by_cursor_.erase(queue.entries.front().cursor);
    queue.bytes -= kEntryBytes + queue.entries.front().key.size();
  }
}

}  // namespace roamtree::gateway
