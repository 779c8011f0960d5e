// What the benchmark may ask of a client, and a user may not.
#pragma once

#include "roamtree/client.h"
#include "walk/mechanisms.h"

namespace roamtree::client {

struct Experiments {
  // A client that does without some of the mechanisms, to measure what they add.
  static Client make_client(ClientOptions options, walk::Mechanisms mechanisms);
};

}  // namespace roamtree::client
