#include "server/prefix_view.h"

#include <algorithm>

#include "base/serialize.h"
#include "tree/node_builder.h"

namespace roamtree::server {
namespace {

class View {
 public:
  explicit View(const Prefixes& prefixes) : readable_(prefixes.readable()) {}

  // Makes a place in a gap the real place whose owner the holder is shown for that gap.
  template <typename Place>
  void translate(Place& place) const {
    const Position at{place.key(), place.before()};
    const auto next = first_not_before(at);
    if (next != readable_.end() && next->contains(at)) return;
    place.set_before(next != readable_.begin());
    place.set_key(next == readable_.begin() || next == readable_.end() ? "" : next->low);
  }

  // The first readable key from this one on, or "" if there is none.
  std::string next_readable(const std::string& key) const {
    const auto next = first_not_before({key});
    return next != readable_.end() ? std::max(key, next->low) : "";
  }

  void hide_in_packet(std::string& bytes) const {
    pb::Packet packet;
    // Replies of other servers have been passed on unread.
    if (!packet.ParseFromString(bytes)) packet.Clear();
    for (pb::Reply& reply : *packet.mutable_replies()) hide_in(reply);
    for (pb::ControlMessage& message : *packet.mutable_control()) hide_in(message);
    for (pb::ProvisionalReplies& each : *packet.mutable_provisional()) {
      hide_in_packet(*each.mutable_replies());
    }
    serialize(packet, bytes);
  }

 private:
  KeyRanges::const_iterator first_not_before(Position at) const {
    return std::ranges::partition_point(
        readable_, [&](const KeyRange& range) { return !at.within("", range.high); });
  }

  std::string shown(std::string_view boundary) const {
    if (boundary.empty() || contains_key(readable_, boundary)) return std::string(boundary);
    const auto next = first_not_before({boundary});
    return next == readable_.begin() ? next->low : std::prev(next)->high;
  }

  template <typename Range>
  void hide_bounds(Range& range) const {
    range.set_low(shown(range.low()));
    range.set_high(shown(range.high()));
  }

  template <typename Range>
  void hide_bounds(google::protobuf::RepeatedPtrField<Range>& ranges) const {
    for (Range& range : ranges) hide_bounds(range);
  }

  void hide_in(pb::Reply& reply) const {
    reply.clear_offer();
    if (reply.has_route()) hide_bounds(*reply.mutable_route());
    if (reply.has_outage()) hide_bounds(*reply.mutable_outage()->mutable_ranges());
    if (!reply.node().empty()) reply.set_node(shown_node(reply.node()));
    if (!reply.has_used_dates()) return;
    if (!reply.value().empty()) reply.set_value(next_readable(reply.value()));
    pb::DateSet& dates = *reply.mutable_used_dates();
    if (dates.has_unfinished()) hide_bounds(*dates.mutable_unfinished()->mutable_restores());
    if (dates.has_restore_fences()) hide_bounds(*dates.mutable_restore_fences()->mutable_ranges());
  }

  void hide_in(pb::ControlMessage& message) const {
    if (message.has_route_answer()) hide_bounds(*message.mutable_route_answer()->mutable_routes());
    if (!message.has_mark_answer()) return;
    pb::MarkRecord& record = *message.mutable_mark_answer()->mutable_record();
    if (record.has_standby()) hide_bounds(*record.mutable_standby());
    if (!record.has_restores()) return;
    hide_bounds(*record.mutable_restores()->mutable_jobs());
    hide_bounds(*record.mutable_restores()->mutable_ended());
    for (pb::RestoreJob& job : *record.mutable_restores()->mutable_jobs()) {
      job.set_first_low(shown(job.first_low()));
      job.set_first_high(shown(job.first_high()));
    }
  }

  // It is of the top branch, so each key is a boundary. Of those that fall together, the last
  // stays.
  std::string shown_node(std::string_view bytes) const {
    const tree::NodeRef node = tree::Node::parse(bytes);
    if (!node) return "";
    const std::string low = shown(node->low());
    const std::string high = shown(node->high());
    tree::Draft draft;
    for (size_t index = 0; index < node->count(); index++) {
      const std::string key = shown(node->key_at(index));
      const std::string next = index + 1 < node->count() ? shown(node->key_at(index + 1)) : high;
      if (is_below(key, next)) draft.add({key, node->value_at(index)});
    }
    if (draft.count() == 0) return "";
    tree::Frame frame = tree::Frame::of(*node);
    frame.low = low;
    frame.high = high;
    return std::string(tree::NodeBuilder::build(frame, draft, 0, draft.count())->bytes());
  }

  const KeyRanges& readable_;
};

}  // namespace

void translate_places(const Prefixes& prefixes, pb::Continuation& continuation) {
  if (continuation.fetch().top()) View(prefixes).translate(continuation);
  if (!continuation.has_dates_query()) return;
  continuation.clear_before();
  if (contains_key(prefixes.readable(), continuation.key())) return;
  continuation.set_key(View(prefixes).next_readable(continuation.key()));
  // The holder's hints are for the other key.
  continuation.clear_group();
  continuation.clear_epoch();
  continuation.clear_relay_to();
}

void translate_places(const Prefixes& prefixes, pb::ControlMessage& message) {
  if (!message.has_route_query()) return;
  for (auto& place : *message.mutable_route_query()->mutable_places()) {
    View(prefixes).translate(place);
  }
}

void hide_boundaries(const Prefixes& prefixes, std::string& packet) {
  View(prefixes).hide_in_packet(packet);
}

}  // namespace roamtree::server
