#include "home/stream/stream_memory.h"

#include <algorithm>

#include "home/group_state_machine.h"

namespace roamtree::home {
namespace {

size_t bytes_of_stream(const replica::Replica* replica) {
  return group_of(*replica).stream().log().bytes();
}

uint64_t age_rank(const replica::Replica* replica) {
  return group_of(*replica).stream().log().age_rank();
}

size_t bytes_attached(const replica::Replica* replica) {
  return group_of(*replica).stream().log().attached_bytes();
}

size_t total(const replica::Host& replicas, size_t (*bytes_of)(const replica::Replica*)) {
  size_t bytes = 0;
  for (const replica::Replica* replica : replicas.replicas()) bytes += bytes_of(replica);
  return bytes;
}

}  // namespace

size_t bytes_of_streams(const replica::Host& replicas) {
  return total(replicas, bytes_of_stream) + total(replicas, bytes_attached);
}

void trim_streams(replica::Host& replicas, size_t most_bytes) {
  while (total(replicas, bytes_of_stream) > most_bytes) {
    GroupStateMachine::of(*std::ranges::min(replicas.replicas(), {}, age_rank))
        .drop_oldest_changes();
  }
  while (total(replicas, bytes_attached) > most_bytes / 4) {
    GroupStateMachine::of(*std::ranges::max(replicas.replicas(), {}, bytes_attached))
        .drop_oldest_attachment();
  }
}

}  // namespace roamtree::home
