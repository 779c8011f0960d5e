// Switches that the benchmark may set on a client, and that the public header does not offer.
#pragma once

#include "roamtree/client.h"
#include "walk/checks.h"

namespace roamtree::client {

struct Experiments {
  // A client that does without some of the mechanisms, to measure what they add.
  static Client make_client(ClientOptions options, walk::Mechanisms mechanisms);
};

}  // namespace roamtree::client
