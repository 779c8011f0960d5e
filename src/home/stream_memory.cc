#include "home/stream_memory.h"

#include <algorithm>

#include "home/group_state_machine.h"

namespace roamtree::home {
namespace {

size_t bytes_of_stream(const replica::Replica* replica) {
  return group_of(*replica).stream().log().bytes();
}

}  // namespace

size_t bytes_of_streams(const replica::Host& replicas) {
  size_t bytes = 0;
  for (const replica::Replica* replica : replicas.replicas()) bytes += bytes_of_stream(replica);
  return bytes;
}

void trim_streams(replica::Host& replicas, size_t most_bytes) {
  while (bytes_of_streams(replicas) > most_bytes) {
    GroupStateMachine::of(*std::ranges::max(replicas.replicas(), {}, bytes_of_stream))
        .drop_oldest_changes();
  }
}

}  // namespace roamtree::home
