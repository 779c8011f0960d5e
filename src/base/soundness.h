// What makes a replica *sound*: one that its group could rely on if another were lost now.
//
// `healthy`, `safe_to_stop`, `/readyz`, `verify`, a clean stop and the deletion of a former replica
// all go by this. Each part needs evidence, and is false while that is lacking. A replica judges
// itself in Replica::soundness, and others judge it from reports (admin/sound_replicas.h).
//
// A replica votes and serves before it has read its store, so that a start is no outage. Every node
// is checked as it is used.
#pragma once

namespace roamtree {

struct Soundness {
  // It has caught up since it was opened, and no damage to it is known.
  bool has_recovered = false;
  // Its group has a leader, which it has heard lately.
  bool is_led = false;
  // It is a voter in the committed membership.
  bool votes = false;
  // Its disk holds what was committed a moment ago.
  bool is_in_step = false;
  // It has read its whole node store since it was opened or refilled, and still can. No damage to
  // its log is known.
  bool has_read_store = false;

  bool holds() const { return has_recovered && is_led && votes && is_in_step && has_read_store; }
};

}  // namespace roamtree
