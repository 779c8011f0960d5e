#include "balance/key_sample.h"

#include <utility>

namespace roamtree::balance {
namespace {

constexpr size_t kHeaderBytes = 2;

void pack(SampledKey sampled, std::string& packed) {
  packed += static_cast<char>(sampled.way);
  packed += static_cast<char>(sampled.key.size());
  packed += sampled.key;
}

}  // namespace

void KeySample::keep(Way way, std::string_view key) {
  passed_ -= stride_;
  pack({way, key.substr(0, kMostKeyBytes)}, packed_);
  if (++kept_ < kMostKeys) return;
  kept_ /= 2;
  stride_ *= 2;
  packed_ = thin_out(packed_, kept_);
}

std::string KeySample::take() {
  packed_.shrink_to_fit();
  return std::exchange(*this, {}).packed_;
}

std::vector<SampledKey> unpack(std::string_view packed) {
  std::vector<SampledKey> keys;
  while (packed.size() >= kHeaderBytes) {
    const auto way = static_cast<uint8_t>(packed[0]);
    const auto size = static_cast<uint8_t>(packed[1]);
    if (way >= kWays || kHeaderBytes + size > packed.size()) break;
    keys.push_back({Way{way}, packed.substr(kHeaderBytes, size)});
    packed.remove_prefix(kHeaderBytes + size);
  }
  return keys;
}

std::string thin_out(std::string_view packed, size_t most) {
  const std::vector<SampledKey> keys = unpack(packed);
  if (keys.size() <= most) return std::string(packed);
  std::string fewer;
  for (size_t nth = 1; nth <= most; nth++) pack(keys[nth * keys.size() / most - 1], fewer);
  return fewer;
}

}  // namespace roamtree::balance
