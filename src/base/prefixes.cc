#include "base/prefixes.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "roamtree/client.h"

namespace roamtree {
namespace {

constexpr std::string_view kRead = "read:";
constexpr std::string_view kWrite = "write:";
constexpr std::string_view kRefusal = "These credentials may not ";

std::string word_for(std::string_view right, const std::string& prefix) {
  return std::string(right) + absl::StrReplaceAll(escape(prefix), {{" ", "\\x20"}});
}

}  // namespace

std::string Prefixes::text_of(const std::vector<std::string>& read,
                              const std::vector<std::string>& write) {
  std::vector<std::string> words;
  words.reserve(read.size() + write.size());
  for (const std::string& prefix : read) words.push_back(word_for(kRead, prefix));
  for (const std::string& prefix : write) words.push_back(word_for(kWrite, prefix));
  return fmt::to_string(fmt::join(words, " "));
}

std::optional<Prefixes> Prefixes::parse(std::string_view text) {
  if (text.size() > kMostTextBytes) return std::nullopt;
  Prefixes prefixes;
  std::vector<std::string> read;
  std::vector<std::string> write;
  const std::vector<std::string> words = absl::StrSplit(std::string(text), ' ');
  for (const std::string_view word : words) {
    const bool writes = word.starts_with(kWrite);
    if (!writes && !word.starts_with(kRead)) return std::nullopt;
    const std::optional<std::string> prefix = unescape(word.substr(word.find(':') + 1));
    if (!prefix || prefix->empty() || prefix->size() > kMaxKeyBytes) return std::nullopt;
    const KeyRanges keys{{*prefix, end_of_prefix(*prefix)}};
    prefixes.readable_ = union_of(prefixes.readable_, keys);
    if (writes) prefixes.writable_ = union_of(prefixes.writable_, keys);
    (writes ? write : read).push_back(*prefix);
  }
  prefixes.text_ = text_of(read, write);
  return prefixes;
}

std::string Prefixes::explain_refusal(std::string_view deed) const {
  return fmt::format("{}{}; keep to their prefixes ({}), or use others.", kRefusal, deed, text_);
}

bool Prefixes::is_refusal(std::string_view message) { return message.starts_with(kRefusal); }

}  // namespace roamtree
