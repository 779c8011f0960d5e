// The prefixes of keys to which a certificate is limited. src/server/prefix_check.h enforces them.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/key_ranges.h"

namespace roamtree {

class Prefixes {
 public:
  // The longest text. It must fit in a handshake, with the rest of its certificate's chain.
  static constexpr size_t kMostTextBytes = 4096;

  // The text is words such as "read:seat/" and "write:promo/", with one space between them. A
  // prefix is written as by `escape`, and a space in it as \x20.
  static std::string text_of(const std::vector<std::string>& read,
                             const std::vector<std::string>& write);
  // Empty unless there is a word, and each is of that form, with a prefix that could be a key.
  static std::optional<Prefixes> parse(std::string_view text);

  const std::string& text() const { return text_; }
  // These include the writable keys, since the result of a write tells what its key held.
  const KeyRanges& readable() const { return readable_; }
  const KeyRanges& writable() const { return writable_; }

  // What a caller is told when it may not do something, such as "write 'order/1'".
  std::string explain_refusal(std::string_view deed) const;
  static bool is_refusal(std::string_view message);

 private:
  std::string text_;
  KeyRanges readable_;
  KeyRanges writable_;
};

}  // namespace roamtree
