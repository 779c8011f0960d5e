#include "gateway/script_cache.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "gateway/arguments.h"
#include "gateway/script.h"

namespace roamtree::gateway {
namespace {

size_t bytes_of(const Script& script) {
  constexpr size_t kOverheadBytes = 320;
  return script.source.size() + kOverheadBytes;
}

}  // namespace

std::shared_ptr<const Script> ScriptCache::add(std::string source) {
  if (source.size() > kMaxScriptBytes) {
    throw unsupported(fmt::format("A script may be {} KiB long", kMaxScriptBytes >> 10));
  }
  const std::string sha1 = sha1_in_hex(source);
  if (auto known = find(sha1)) return known;
  check_syntax(source);
  auto script = std::make_shared<const Script>(Script{sha1, std::move(source)});
  by_sha1_[sha1] = scripts_.insert(scripts_.end(), script);
  bytes_ += bytes_of(*script);
  while (bytes_ > kMaxScriptCacheBytes) {
    bytes_ -= bytes_of(*scripts_.front());
    by_sha1_.erase(scripts_.front()->sha1);
    scripts_.pop_front();
  }
  return script;
}

std::shared_ptr<const Script> ScriptCache::find(std::string sha1) {
  absl::AsciiStrToLower(&sha1);
  const auto found = by_sha1_.find(sha1);
  if (found == by_sha1_.end()) return nullptr;
  scripts_.splice(scripts_.end(), scripts_, found->second);
  return scripts_.back();
}

}  // namespace roamtree::gateway
