// A client's first contact with the cluster, and its later queries for the directory, which lists
// the servers and groups. routing/cluster_choice.h decides which cluster that is.
//
// Each answer also tells the cluster's time. Request IDs are dated by that time, so a wrong wall
// clock on the client changes no result. The wall clock is a second opinion: while the two differ,
// the client asks for the time often, and treats it as disputed until a home has confirmed the
// difference.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/random.h"
#include "net/transport.h"
#include "routing/cluster_choice.h"
#include "routing/directory.h"
#include "routing/relays.h"

namespace roamtree::client {

class Discovery {
 public:
  Discovery(const std::vector<std::string>& addresses, const Clock& clock, Random& random,
            net::Transport& transport, routing::Directory& directory);

  // Asks again soon, because something suggests that the directory or the time is out of date.
  void refresh() { wanted_ = true; }
  // Like `refresh`, because a call has failed. Now and then it asks for the whole directory, whose
  // version goes back when all servers are restored from copies of their disks.
  void doubt();
  // Asks often until an answer comes, because a call waits for it.
  void hurry() { wanted_ = is_awaited_ = true; }
  // Asks them all once, and waits for none.
  void ask_every_server();
  // Asks this server and a few others, to learn whether anything gets through to this client.
  void probe(PeerId silent);
  // Notes that the client is in use. It must then hear of new servers before the old ones go, even
  // if no call fails.
  void keep_fresh() { in_use_ = true; }
  // Asks `server` if `version`, which it holds, is newer than the client's.
  void catch_up(PeerId server, uint64_t version);
  // Call this before `turn`. A client with relays puts its routine query to the first, which counts
  // its clients by that. It keeps a link to the second too, and closes those that it no longer
  // uses.
  void keep_in_touch_with(const routing::Relays& relays, Instant now);
  void receive(pb::DirectoryAnswer& answer, PeerId from = kNobody);
  Instant turn();

  WallTime cluster_time() const;
  // The later of the cluster's time and the wall clock, if they roughly agree, because the time
  // that a server told is always a little old.
  WallTime likely_time() const;
  // The time of a group whose home read `told` at some moment since `asked_at`. It is the likely
  // time if that fits, and otherwise the latest that does: groups and clients do not all follow a
  // jump of the clocks at the same moment.
  WallTime likely_time_after(WallTime told, Instant asked_at) const;
  // Returns false, and asks again, if the cluster's time is neither recent nor confirmed by the
  // wall clock.
  bool is_sure_of_time();
  // Whether the cluster's time differs from the wall clock, and no home has confirmed the
  // difference. A server goes by old readings of its peers' clocks, so even a fresh answer may be
  // wrong.
  bool is_time_disputed() const;
  void note_home_time(WallTime time) { home_ahead_by_ = time - clock_.wall(); }
  // Whether a server of the client's cluster has answered within the last second.
  bool is_in_contact() const;
  bool has_heard_since(Instant then) const { return answered_at_ >= then; }
  // Whether another cluster has answered since the client's own last did. The client never goes
  // over to it, since that cluster has none of the writes that were acknowledged to the client.
  bool finds_other_cluster() const;
  // Whether the given addresses lead to two clusters, so that the client has taken neither.
  bool finds_two_clusters() const { return !directory_.known() && choice_.is_disputed(); }
  // A sentence for the user on why the cluster does not answer.
  std::string failure_message() const;

 private:
  bool is_of_chosen_cluster(const pb::DirectoryAnswer& answer);
  Instant poll_addresses(Instant now);
  bool has_gone_back_to(const pb::Directory& offered);
  void take_time(WallTime told, PeerId from);
  void hang_up_if_silent(Instant now);
  PeerId choose_server();
  void ask(PeerId server, Instant now);
  void remember_former_servers(const std::vector<PeerId>& servers);

  const std::vector<std::string> addresses_;
  const Clock& clock_;
  Random& random_;
  net::Transport& transport_;
  routing::Directory& directory_;
  routing::ClusterChoice choice_{addresses_, clock_};

  bool wanted_ = true;
  bool in_use_ = false;
  bool heard_uninitialised_ = false;
  bool is_awaited_ = false;
  bool wants_whole_ = false;
  Instant may_doubt_at_{};
  Instant may_probe_at_{};
  // The version of this client's directory when the last whole one to come was older.
  uint64_t contradicted_version_ = 0;
  // Counts through the given addresses, from a random start.
  size_t next_address_;
  size_t unanswered_ = 0;
  // Servers that have left the directory, oldest first. One may be back when all the rest are gone.
  std::vector<PeerId> former_servers_;
  // The client's first relay, and when that is next told so.
  PeerId attached_to_ = kNobody;
  Instant attach_at_{};
  // The newest directory that `catch_up` has asked for.
  uint64_t sought_version_ = 0;
  PeerId last_asked_ = kNobody;
  Instant asked_at_{};
  // When each server was last asked, and when one last answered promptly.
  std::map<PeerId, Instant> asked_at_of_;
  Instant promptly_answered_at_{};
  // Until the first directory comes.
  Instant poll_at_{};
  bool had_chosen_ = false;
  Instant hang_up_at_ = kNever;
  Duration silence_allowed_{};
  WallTime time_when_answered_{};
  Instant answered_at_{};
  // The last turn that awaited an answer, and what that was when the last answer was read. An
  // answer may lie in its socket for any time, but it came after that turn.
  Instant listened_at_{};
  Instant answer_came_after_{};
  // How far a home was ahead of this wall clock, when one told its time in the present dispute.
  WallTime::duration home_ahead_by_{};
};

}  // namespace roamtree::client
