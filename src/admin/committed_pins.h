// A write that spans groups is confirmed while its changes are still pins (group/intents.h). So the
// rows of an orphan may lack it.
#pragma once

#include <set>

#include "proto/salvage.pb.h"

namespace roamtree::admin {

// Makes the changes of those pins in the rows' range whose intents are `committed`.
void apply_pins(const google::protobuf::RepeatedPtrField<pb::Pin>& pins,
                const std::set<uint64_t>& committed, pb::SalvagedRows& rows);

}  // namespace roamtree::admin
