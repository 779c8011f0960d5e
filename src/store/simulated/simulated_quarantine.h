// The Quarantine of a simulated disk.
#pragma once

#include <memory>

#include "store/quarantine.h"
#include "store/simulated/device.h"

namespace roamtree::store {

std::unique_ptr<Quarantine> make_simulated_quarantine(Device& device);

}  // namespace roamtree::store
