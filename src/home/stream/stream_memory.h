// The memory that the streams of changes of one server's replicas take together.
#pragma once

#include <cstddef>

#include "replica/host.h"

namespace roamtree::home {

size_t bytes_of_streams(const replica::Host& replicas);
// Drops the oldest changes, in whichever stream, until all fit. Their attachments may take a
// quarter as much again.
void trim_streams(replica::Host& replicas, size_t most_bytes);

}  // namespace roamtree::home
