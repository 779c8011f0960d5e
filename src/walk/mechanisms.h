// What makes copies of leaves cheap. Each can be turned off, to measure what it adds.
#pragma once

namespace roamtree::walk {

struct Mechanisms {
  // A quiet leaf is read with no message at all. If this client then stops, others' writes to the
  // leaf wait for up to a fifth of a second.
  bool leases = true;
  // One message checks many leaves.
  bool shared_checks = true;
  // A check waits for the answer to the one before, and gathers more reads.
  bool paced_checks = true;
  // A changed leaf comes as the rows that changed.
  bool patches = true;
};

}  // namespace roamtree::walk
