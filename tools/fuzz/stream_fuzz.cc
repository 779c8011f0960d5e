// Any bytes are safe to read as a list of changes, or as a token, and what is read can be written
// again.
#include <string>

#include "base/check.h"
#include "client/stream_place.h"
#include "walk/change_list.h"

namespace roamtree {
namespace {

void repack_changes(std::string_view list) {
  while (const std::optional<walk::Change> change = walk::take_change(list)) {
    std::string packed;
    walk::append_change(packed, *change);
    std::string_view again = packed;
    RT_CHECK(walk::take_change(again) == change && again.empty());
  }
}

void rewrite_token(std::string_view token) {
  const std::optional<client::ParsedToken> parsed = client::StreamPlace::parse(token);
  if (parsed) RT_CHECK(client::StreamPlace::parse(parsed->place.token(parsed->notes)).has_value());
}

}  // namespace
}  // namespace roamtree

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  roamtree::repack_changes(bytes);
  roamtree::rewrite_token(bytes);
  roamtree::rewrite_token(roamtree::client::token_of(bytes));
  return 0;
}
