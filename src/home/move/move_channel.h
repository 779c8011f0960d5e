// Carries move messages from one group's home to another's, which may be on the same server.
// Any of them may be lost; whoever asked asks again.
//
// No move depends on the link between the two homes. A question that is repeated goes to each
// member of the other group in turn, which passes it on, and its answer returns through the same
// member.
#pragma once

#include <utility>
#include <vector>

#include "net/transport.h"
#include "proto/move.pb.h"
#include "replica/host.h"
#include "routing/directory.h"

namespace roamtree::home {

// The home that asked a question, and the server that the question came from.
struct ReturnPath {
  pb::Leader asker;
  PeerId via = kNobody;
};

class MoveChannel {
 public:
  MoveChannel(net::Transport& transport, routing::Directory& directory,
              const replica::Host& replicas)
      : transport_(transport), directory_(directory), replicas_(replicas) {}

  // This server's replica, unless it has left the group.
  const replica::Replica* member_of(GroupId group) const;
  // The group's leader, which may be this server, or kNobody. This server's replica is asked if
  // there is one, since a member knows better than the directory.
  PeerId leader_of(GroupId group) const;

  // These two return an addressed message, which the caller must fill in at once. `repeats` is how
  // often the question has been asked before.
  pb::MoveMessage& ask(const replica::Replica& from, GroupId to, size_t repeats);
  pb::MoveMessage& answer(const replica::Replica& from, const ReturnPath& path);
  // Notes in the directory that the message's sender leads its group.
  void received(const pb::MoveMessage& message);
  // Passes on a message that came to a server which does not lead its group. That is done only
  // once.
  void forward(pb::MoveMessage& message);
  // Tells the relays of a new route, and they tell their clients. Otherwise each client would find
  // the slices of a surge one by one, while its calls queued for their old home.
  void announce(const pb::Route& route);

  bool is_retired(GroupId group) const { return directory_.is_retired(group); }
  const pb::Directory& directory() const { return directory_.get(); }

  bool has_local() const { return !local_.empty(); }
  std::vector<pb::MoveMessage> take_local() { return std::exchange(local_, {}); }

 private:
  pb::MoveMessage& post(const replica::Replica& from, GroupId to, PeerId server);

  net::Transport& transport_;
  routing::Directory& directory_;
  const replica::Host& replicas_;
  std::vector<pb::MoveMessage> local_;
};

// Says that this server leads the replica's group.
void describe_leader(const replica::Replica& replica, pb::Leader& leader);

}  // namespace roamtree::home
