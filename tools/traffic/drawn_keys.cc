#include "traffic/drawn_keys.h"

#include <algorithm>

#include "traffic/seating.h"

namespace roamtree::traffic {
namespace {

// The printable characters of ASCII, without the space.
constexpr uint8_t kFirstPrintable = '!';
constexpr uint32_t kPrintables = 94;
// Where in the noise a filler may begin.
constexpr size_t kFillerStarts = 1 << 14;

}  // namespace

DrawnKeys::Digits::Digits(uint8_t zero_digit, uint32_t radix, uint64_t most)
    : zero(zero_digit), base(radix) {
  for (; most > 0; most /= base) ++count;
}

void DrawnKeys::Digits::write(uint64_t number, std::string& to) const {
  to.append(count, static_cast<char>(zero));
  for (size_t at = to.size(); number > 0; number /= base) {
    to[--at] = static_cast<char>(zero + number % base);
  }
}

std::optional<uint64_t> DrawnKeys::Digits::read(std::string_view& from) const {
  if (from.size() < count) return std::nullopt;
  // Only the last digit can overflow the number.
  uint64_t number = 0;
  uint8_t last = 0;
  uint8_t highest = 0;
  for (const char character : from.substr(0, count)) {
    number = number * base + last;
    last = static_cast<uint8_t>(character) - zero;
    highest = std::max(highest, last);
  }
  if (highest >= base || __builtin_mul_overflow(number, base, &number) ||
      __builtin_add_overflow(number, last, &number)) {
    return std::nullopt;
  }
  from.remove_prefix(count);
  return number;
}

// Text is decimal wherever there is room for that.
DrawnKeys::Digits DrawnKeys::digits_for_seats(const Shape::Keys& shape, uint64_t seats) {
  if (!shape.text) return {0, 256, seats};
  const Digits decimal('0', 10, seats);
  if (shape.prefix_bytes + decimal.count <= shape.bytes.least) return decimal;
  return {kFirstPrintable, kPrintables, seats};
}

DrawnKeys::DrawnKeys(const Shape::Keys& shape, uint64_t seats)
    : bytes_(shape.bytes),
      seats_(seats),
      seat_digits_(digits_for_seats(shape, seats)),
      item_digits_(shape.text ? kFirstPrintable : 0, shape.text ? kPrintables : 256, ~uint64_t{0}),
      marker_(shape.text ? '~' : '\xff') {
  for (size_t i = 0; i < kFillerStarts + bytes_.most; ++i) {
    noise_ += static_cast<char>(shape.text ? 'a' + mix(i) % 26 : mix(i) % 0xff);
  }
  prefix_ = noise_.substr(0, shape.prefix_bytes);
}

std::string_view DrawnKeys::filler(uint64_t seat, uint64_t item, size_t bytes_before) const {
  const uint64_t bits = mix(seat + item);
  const size_t bytes = std::max<size_t>(bytes_.pick(bits / kFillerStarts), bytes_before);
  return std::string_view(noise_).substr(bits % kFillerStarts, bytes - bytes_before);
}

std::string DrawnKeys::encode(Key key) const {
  const uint64_t seat = key.major * kSeatsPerEvent + key.minor;
  std::string bytes;
  bytes.reserve(bytes_.most);
  bytes += prefix_;
  seat_digits_.write(seat, bytes);
  if (key.item != 0) {
    bytes += marker_;
    item_digits_.write(key.item, bytes);
  }
  bytes += filler(seat, key.item, bytes.size());
  return bytes;
}

std::optional<Key> DrawnKeys::decode(std::string_view bytes) const {
  if (!bytes.starts_with(prefix_)) return std::nullopt;
  std::string_view rest = bytes.substr(prefix_.size());
  const std::optional<uint64_t> seat = seat_digits_.read(rest);
  if (!seat || *seat >= seats_) return std::nullopt;
  Key key = Seating::key_of(*seat);
  if (rest.starts_with(marker_)) {
    rest.remove_prefix(1);
    key.item = item_digits_.read(rest).value_or(0);
    if (key.item == 0) return std::nullopt;
  }
  if (rest != filler(*seat, key.item, bytes.size() - rest.size())) return std::nullopt;
  return key;
}

}  // namespace roamtree::traffic
