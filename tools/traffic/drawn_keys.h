// The bytes of the keys of a shape:
//
//   common prefix | the seat's number | for an item: a marker and the item's number | filler
//
// Numbers have a fixed count of digits, so keys sort as their numbers do. The filler and its length
// depend on the key, and its bytes are below the marker, so a seat comes before its items.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "traffic/key.h"
#include "traffic/shape.h"

namespace roamtree::traffic {

class DrawnKeys {
 public:
  DrawnKeys(const Shape::Keys& shape, uint64_t seats);

  std::string encode(Key key) const;
  // Empty unless these are exactly the bytes of some key.
  std::optional<Key> decode(std::string_view bytes) const;

 private:
  struct Digits {
    // Enough digits for any number up to `most`.
    Digits(uint8_t zero_digit, uint32_t radix, uint64_t most);
    void write(uint64_t number, std::string& to) const;
    // Removes the digits from `from`.
    std::optional<uint64_t> read(std::string_view& from) const;

    uint8_t zero;
    uint32_t base;
    uint32_t count = 0;
  };

  static Digits digits_for_seats(const Shape::Keys& shape, uint64_t seats);
  std::string_view filler(uint64_t seat, uint64_t item, size_t bytes_before) const;

  Sizes bytes_;
  uint64_t seats_;
  Digits seat_digits_;
  Digits item_digits_;
  char marker_;
  // Random bytes, from which the prefix and every filler are cut.
  std::string noise_;
  std::string prefix_;
};

}  // namespace roamtree::traffic
