// Asks every server for its status, round after round. A survey needs one address that answers, and
// no leader.
//
// A server's silence is measured only while this process is free to listen. With TLS and many
// servers, a slow machine can spend seconds on its own side of the handshakes.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "admin/admin.h"
#include "net/transport.h"
#include "routing/cluster_choice.h"

namespace roamtree::admin {

class Survey {
 public:
  Survey(const AdminSettings& settings, const Clock& clock, const Network& network,
         net::Transport& transport);

  void receive(PeerId from, const pb::ControlMessage& message);
  // From now on, also asks for the activity of the last `seconds`, with at most `most_keys` sampled
  // keys from all servers together.
  void ask_for_activity(uint32_t seconds, uint32_t most_keys);
  // Repeats the questions that are unanswered, or begins the next round.
  void ask();
  // Ends the round, if it is complete, and returns what it found.
  std::optional<ClusterStatus> conclude();

  const pb::Directory& directory() const { return directory_; }
  // What the servers said in the last round that was concluded.
  const std::map<PeerId, pb::ServerStatus>& last_answers() const { return last_answers_; }
  bool found_cluster() const { return directory_.version() != 0; }
  // Whether servers answer, and either none that does belongs to a cluster, or they belong to two.
  bool found_no_cluster() const;
  // A sentence on why no cluster is found though servers answer; otherwise "".
  std::string obstacle() const { return found_cluster() ? "" : choice_.obstacle(); }
  const routing::ClusterChoice& choice() const { return choice_; }
  // Whether this process has been so slow in this round that it may have caused links to fail.
  bool is_held_up() const;

 private:
  // How long this process has been at work, or has been late to wake, since it began.
  Duration own_time() const;
  void ask_for_directory(PeerId server);
  void ask_for_statuses();

  const AdminSettings& settings_;
  const Clock& clock_;
  const Network& network_;
  net::Transport& transport_;
  routing::ClusterChoice choice_{settings_.cluster, clock_};
  uint32_t activity_seconds_ = 0;
  uint32_t most_keys_per_second_ = 0;
  pb::Directory directory_;
  std::map<PeerId, pb::ServerStatus> last_answers_;
  const Instant began_;
  // The first round ends by this time, so that its answers are reported however short the
  // operator's timeout is, unless it is held up.
  Instant first_due_ = began_ + settings_.timeout;

  // Empty between rounds.
  std::optional<Instant> asked_at_;
  Duration own_time_when_asked_{};
  std::map<PeerId, pb::ServerStatus> answers_;
  std::set<PeerId> unreachable_;
  uint64_t newest_version_ = 0;
};

}  // namespace roamtree::admin
