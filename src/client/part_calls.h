// The calls by which a bulk job divides a range into parts, and reads one of them.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/keys.h"
#include "client/call.h"

namespace roamtree::client {

// The result's value is a copy of the node at this level above `key`, or of the root if that is
// lower. It is only a hint, and may be out of date.
std::unique_ptr<Call> node_call(bool is_top, uint32_t level, std::string key,
                                Client::Callback done);

// The first rows of a range: as many as a home sends at once. They stay packed (tree/rows.h), so
// that their memory has a bound however much of their keys they share.
struct Page {
  std::string packed_rows;
  // The key at which to go on, or the end of the range.
  std::string end;
};

// Fills `page` in, even if the call then fails.
std::unique_ptr<Call> page_call(KeyRange range, std::shared_ptr<Page> page, Client::Callback done);

}  // namespace roamtree::client
