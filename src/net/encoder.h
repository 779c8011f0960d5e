// Encodes continuations and replies into the same bytes as the library does, but sooner.
//
// The fields that most operations have are written here. If they do not come to the message's size,
// it has others, and the library encodes it instead. So a new field needs no change here unless it
// is a common one.
#pragma once

#include <cstdint>

#include "proto/walk.pb.h"

namespace roamtree::net {

// ByteSizeLong must just have been called, and `to` must have room for what it returned.
void encode(const pb::Continuation& continuation, uint8_t* to);
void encode(const pb::Reply& reply, uint8_t* to);

}  // namespace roamtree::net
