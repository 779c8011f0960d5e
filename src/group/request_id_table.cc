#include "group/request_id_table.h"

#include <openssl/evp.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/serialize.h"
#include "base/uuid.h"
#include "group/fingerprint.h"
#include "tree/rows.h"
#include "walk/operation.h"

namespace roamtree::group::request_id_table {
namespace {

constexpr size_t kFingerprintBytes = sizeof(uint64_t);
constexpr size_t kCallerIdBytes = 16;

// A zero byte becomes 0 1, so that 0 0 can end the key and the order of keys is kept. This may
// write to twice the key's size.
char* put_escaped(char* to, std::string_view key) {
  for (const char byte : key) {
    to[0] = byte;
    to[1] = '\1';
    to += byte == '\0' ? 2 : 1;
  }
  return to;
}

std::string escaped(std::string_view key) {
  std::string bytes(2 * key.size(), '\0');
  bytes.resize(put_escaped(bytes.data(), key) - bytes.data());
  return bytes;
}

std::string fingerprint_bytes(const LoggedWrite& write, FeatureLevel level) {
  std::string bytes(kFingerprintBytes, '\0');
  tree::put_fixed(bytes.data(), fingerprint(write, level));
  return bytes;
}

// The value holds every key that the write names. The fingerprint covers the rest.
std::string digest_of(const LoggedWrite& write) {
  constexpr size_t kDigestBytes = 16;
  static const EVP_MD* const sha256 = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  const std::string request = std::to_string(write.kind) + ' ' + std::string(write.value);
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  RT_CHECK(EVP_Digest(request.data(), request.size(), digest.data(), nullptr, sha256, nullptr) ==
           1);
  return {digest.begin(), digest.begin() + kDigestBytes};
}

}  // namespace

std::string row_key(std::string_view key, std::string_view caller_id) {
  std::string bytes;
  set_row_key(key, caller_id, bytes);
  return bytes;
}

void set_row_key(std::string_view key, std::string_view caller_id, std::string& row_key) {
  row_key.resize(2 * key.size() + sizeof(uint16_t) + caller_id.size());
  char* const end_of_key = tree::put_fixed<uint16_t>(put_escaped(row_key.data(), key), 0);
  row_key.resize(tree::put_bytes(end_of_key, caller_id) - row_key.data());
}

std::string further_row_key(std::string row_key, size_t number) {
  static_assert(walk::kMaxArgumentBytes / kMaxValueBytes < UINT8_MAX);
  if (number != 0) row_key.insert(row_key.size() - kCallerIdBytes, 1, static_cast<char>(number));
  return row_key;
}

std::string written_key(std::string_view row_key) {
  std::string key;
  for (size_t at = 0; at < row_key.size(); at++) {
    const char byte = row_key[at];
    if (byte == '\0' && (++at == row_key.size() || row_key[at] == '\0')) break;
    key.push_back(byte);
  }
  return key;
}

uint64_t date_of(std::string_view row_key) {
  return uuid_time_ms(row_key.substr(row_key.size() - std::min(row_key.size(), kCallerIdBytes)));
}

KeyRange rows_for(const KeyRange& keys) { return {escaped(keys.low), escaped(keys.high)}; }

void set_row_values(const LoggedWrite& write, FeatureLevel level, const pb::WriteResult& result,
                    std::vector<std::string>& rows) {
  const std::string fingerprint = fingerprint_bytes(write, level);
  const std::string& value = result.value();
  if (value.size() <= kMaxValueBytes) {
    rows.resize(1);
    result.AppendPartialToString(&rows.front().assign(fingerprint));
  } else {
    rows.clear();
    pb::WriteResult piece = result;
    piece.set_further_rows((value.size() - 1) / kMaxValueBytes);
    for (size_t at = 0; at < value.size(); at += kMaxValueBytes, piece.Clear()) {
      piece.set_value(value.substr(at, kMaxValueBytes));
      rows.push_back(fingerprint + serialize(piece));
    }
  }
  if (level < kRequestDigests || write.traits().reach != walk::Reach::kNamedKeys) return;
  // Two messages that are joined parse as one.
  pb::WriteResult digest;
  digest.set_request_digest(digest_of(write));
  rows.front() += serialize(digest);
}

bool read_result(std::string_view row_value, const LoggedWrite& write, pb::WriteResult& result) {
  const auto matches = [&](FeatureLevel level) {
    return row_value.starts_with(fingerprint_bytes(write, level));
  };
  if (std::ranges::none_of(kFingerprintLevels, matches)) return false;
  row_value.remove_prefix(kFingerprintBytes);
  if (!result.ParseFromArray(row_value.data(), static_cast<int>(row_value.size()))) return false;
  if (!result.request_digest().empty() && result.request_digest() != digest_of(write)) {
    // The refusal would carry it otherwise.
    result.Clear();
    return false;
  }
  result.clear_request_digest();
  return true;
}

std::string change_result(std::string_view row_value,
                          absl::FunctionRef<void(pb::WriteResult&)> change) {
  const std::string_view fingerprint = row_value.substr(0, kFingerprintBytes);
  const std::string_view encoded = row_value.substr(fingerprint.size());
  pb::WriteResult result;
  if (!result.ParseFromArray(encoded.data(), static_cast<int>(encoded.size()))) {
    return std::string(row_value);
  }
  change(result);
  return std::string(fingerprint) + serialize(result);
}

bool could_be_leaf(const tree::Node& leaf) {
  std::string packed;
  tree::RowWriter(packed).add_leaf(leaf, leaf.low(), leaf.high(), tree::Direction::kForwards);
  for (tree::RowReader rows(packed); const std::optional<tree::Row> row = rows.next();) {
    if (row->expiry == tree::kNoExpiry || row->value.size() < kFingerprintBytes) return false;
    if (row->key.size() < kCallerIdBytes) return false;
    const std::string_view caller_id = row->key.substr(row->key.size() - kCallerIdBytes);
    const std::string first_key = row_key(written_key(row->key), caller_id);
    const size_t number_at = first_key.size() - kCallerIdBytes;
    const bool is_further = row->key.size() > first_key.size();
    const size_t number = is_further ? static_cast<uint8_t>(row->key[number_at]) : 0;
    if (row->key != further_row_key(first_key, number)) return false;
  }
  return true;
}

}  // namespace roamtree::group::request_id_table
