#pragma once

#include <functional>

#include "store/status.h"

namespace roamtree::replica {

// Told when a node store is damaged, or the disk has failed.
using Trouble = std::function<void(const store::Status&)>;

}  // namespace roamtree::replica
