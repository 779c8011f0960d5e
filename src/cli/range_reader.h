// Reads all the rows of a range in order, with many pages on their way at once.
#pragma once

#include <functional>

#include "base/keys.h"
#include "roamtree/client.h"

namespace roamtree::cli {

// It promises what a scan does, and holds at most a window of pages (call_window.h) however slow
// `use` is. If some keys cannot be read, it gives the rows before them and then throws a Failure.
void read_range(Client& client, const KeyRange& range, const std::function<void(const Row&)>& use);

}  // namespace roamtree::cli
