// How the parts of a replica report a damaged node store or a failed disk to their owner.
#pragma once

#include <functional>

#include "store/status.h"

namespace roamtree::replica {

using ErrorHandler = std::function<void(const store::Status&)>;

}  // namespace roamtree::replica
