// The part of a Transport that receives. It decides whether to believe a packet, notes what the
// packet says of its sender and of the cluster, and hands over its messages.
//
// A stale host name may lead to another server than the one that was dialled. Such a link is
// closed, so that the name is looked up again. That holds for the addresses in the directory. Any
// other address may be an alias, and is good for whoever answers.
//
// A continuation arrives at most once, even if a link repeats its packet. Otherwise one copy could
// be rejected, and its caller told so, while the other took effect. All other messages are safe to
// repeat.
#pragma once

#include <algorithm>
#include <optional>
#include <string>

#include "base/era.h"
#include "flow/meter.h"
#include "net/parse_packet.h"
#include "net/peers.h"
#include "net/section.h"
#include "net/tracer.h"

namespace roamtree::net {

struct Traffic {
  uint64_t packets_sent = 0;
  uint64_t packets_received = 0;
  uint64_t bytes_sent = 0;
  uint64_t bytes_received = 0;
};

class PacketOpener : public Peers {
 public:
  // From now on, packets from any other cluster are rejected, all but their greetings.
  void set_cluster(uint64_t cluster) { cluster_ = cluster; }
  uint64_t cluster() const { return cluster_; }
  std::optional<Instant> other_cluster_heard_at() const { return other_cluster_heard_at_; }
  // The address that was dialled to reach it.
  const std::string& other_cluster_address() const { return other_cluster_address_; }
  // From now on, packets from servers whose programs do not know this level are rejected.
  void require_feature_level(FeatureLevel level) { least_level_ = std::max(least_level_, level); }
  FeatureLevel required_feature_level() const { return least_level_; }
  // The latest era that this process knows to be established (home/eras.h). It learns from the
  // packets of its cluster's servers, and a server states it in its own.
  Era era() const { return Era{lineage_.era()}; }
  void note_era(Era era) { lineage_.set_era(std::max(lineage_.era(), raw(era))); }
  // The rescues that a server knows of (net/lineage.h), which travel likewise.
  const pb::Lineage& lineage() const { return lineage_; }
  pb::Lineage& lineage() { return lineage_; }
  // The lineage in the packet that was opened last. It is merged only if this server knows its
  // cluster.
  const pb::Lineage& senders_lineage() { return incoming_.packet().lineage(); }
  // The address that was dialled to reach the sender of that packet, which may be an alias of its
  // own. It is "" if the sender dialled.
  const std::string& dialled_address() const;

  // Parses a packet, all but its continuations and replies, and notes where its sender can be
  // reached. The result lasts until the next call. Null, with the link closed, if it is malformed,
  // from another cluster, or forbidden to the sender's role.
  pb::Packet* open(LinkId from, std::string_view bytes, Instant now);
  pb::Packet* open(LinkId from, std::string_view bytes) { return open(from, bytes, clock_.now()); }
  // The rest of the packet that was last opened, whose bytes must still be there. `take` may move
  // from its argument. At a malformed message these close the link, and return false.
  bool for_each_reply(TakeReply take, std::optional<PassReply> pass = {});
  bool for_each_continuation(absl::FunctionRef<void(pb::Continuation&)> take);
  bool for_each_call_section(absl::FunctionRef<void(CallSection&)> take);
  // The same for replies that were diverted, here or at their home. It closes no link.
  bool for_each_reply_in(std::string_view replies, TakeReply take,
                         std::optional<PassReply> pass = {}) {
    return incoming_.for_each_reply_in(replies, take, pass);
  }
  bool has_continuations() const { return incoming_.has_continuations(); }
  bool has_call_sections() const { return !incoming_.call_sections().empty(); }
  // The fields in which `for_each_answer_section` finds that packet's answers.
  std::string_view answer_sections() const { return incoming_.answer_sections(); }

  const Traffic& traffic() const { return traffic_; }

  // Measures this process's signal, which its packets state. `flush` ends the meter's turn.
  flow::Meter& meter() { return meter_; }
  const flow::Meter& meter() const { return meter_; }
  Tracer& tracer() { return tracer_; }
  const Tracer& tracer() const { return tracer_; }

 protected:
  using Peers::Peers;

  uint64_t cluster_ = 0;
  pb::Lineage lineage_;
  Traffic traffic_;
  flow::Meter meter_{clock_};
  Tracer tracer_{clock_, self_, /*is_client=*/address_.empty()};

 private:
  bool is_permitted(LinkId from, const Principal& principal, std::string_view bytes);
  bool is_from_outdated_server(Instant now);
  bool is_misdirected(LinkState& state, Instant now);
  void reject(LinkId from, std::string_view what);
  void hear_signal(Peer& peer);

  std::optional<Instant> other_cluster_heard_at_;
  std::string other_cluster_address_;
  FeatureLevel least_level_ = kOldestFeatureLevel;
  Instant may_warn_of_level_at_{};
  // The packet that was last opened, and its link.
  PacketParser incoming_;
  LinkId incoming_from_ = kNoLink;
};

}  // namespace roamtree::net
