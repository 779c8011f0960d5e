#include "control/mending.h"

#include <algorithm>

#include "routing/routes.h"
#include "store/copy_stream.h"
#include "tree/rows.h"

namespace roamtree::control {
namespace {

using Question = pb::MendingQuestion;

// Both copies read this many nodes for one reply.
constexpr int kVersionsPerReply = 8192;

// The first question at or after `place`.
Question next_from(Question place, const SalvagedGroup& group) {
  place.set_next_version(group.next_version_at_checkpoint());
  if (place.topic() == Question::VERSIONS) return place;
  const std::vector<KeyRanges>& holes = group.holes_at_checkpoint();
  for (; place.tree() < holes.size(); place.set_tree(place.tree() + 1), place.clear_range()) {
    const KeyRanges rest = intersection_of(holes[place.tree()], {{place.range().low(), ""}});
    if (rest.empty()) continue;
    *place.mutable_range() = routing::to_routes({rest.front()})[0];
    return place;
  }
  place.set_is_settled(true);
  return place;
}

Question place_after(const pb::MendingReply& reply) {
  Question place = reply.question();
  if (place.topic() == Question::VERSIONS) {
    place.set_first_node(reply.next_node());
    place.set_is_settled(reply.next_node() == 0);
    return place;
  }
  place.mutable_range()->set_low(reply.rows().range().high());
  if (place.range().low().empty()) place.set_tree(place.tree() + 1);
  return place;
}

Question first_place(Question::Topic topic) {
  Question place;
  place.set_topic(topic);
  return place;
}

uint64_t fingerprint_of(const tree::Node& node) {
  return store::Fingerprint::of(node.id(), node.bytes()).checksum;
}

}  // namespace

bool Mending::adds_up_with_later_versions(const store::DamagedStore& store) const {
  if (later_versions_.empty() || !store.checkpoint) return false;
  uint64_t digest = 0;
  for (const NodeId id : store.ids()) {
    if (const auto later = later_versions_.find(id); later != later_versions_.end()) {
      digest += later->second.fingerprint();
    } else if (const tree::NodeRef node = store.read(id)) {
      digest += fingerprint_of(*node);
    }
  }
  return digest == store.checkpoint->digest;
}

std::vector<Question> Mending::questions(const SalvagedGroup& group) const {
  std::vector<Question> questions;
  for (const auto& [name, place] : places_) questions.push_back(next_from(place, group));
  for (const Question::Topic topic : {Question::VERSIONS, Question::ROWS}) {
    questions.push_back(next_from(first_place(topic), group));
  }
  return questions;
}

bool Mending::take(const pb::MendingReply& reply, const SalvagedGroup& group,
                   const store::DamagedStore& store) {
  const Question& asked = reply.question();
  const std::pair name(asked.topic(), asked.donor());
  const auto place = places_.find(name);
  const Question due =
      next_from(place == places_.end() ? first_place(asked.topic()) : place->second, group);
  if (due.is_settled() || asked.next_version() != due.next_version() ||
      asked.first_node() != due.first_node() || asked.tree() != due.tree() ||
      asked.range().low() != due.range().low()) {
    return false;
  }
  asked.topic() == Question::VERSIONS ? take_versions(reply, store) : take_rows(reply);
  places_[name] = place_after(reply);
  if (asked.topic() == Question::VERSIONS && places_[name].is_settled() &&
      store.may_hold_old_nodes && !has_found_every_old_node_) {
    has_found_every_old_node_ = adds_up_with_later_versions(store);
  }
  return next_from(places_[name], group).is_settled() &&
         std::exchange(has_unused_corrections_, false);
}

void Mending::take_versions(const pb::MendingReply& reply, const store::DamagedStore& store) {
  if (reply.outcomes().count() != 0) {
    has_unused_corrections_ |=
        corrections_.outcomes.try_emplace(reply.outcomes().count(), reply.outcomes()).second;
  }
  for (const pb::MendingReply::NodeVersion& other : reply.versions()) {
    if (other.version() >= reply.question().next_version()) continue;
    const tree::NodeRef own = store.read(NodeId{other.node()});
    if (!own || own->version() >= other.version()) continue;
    if (auto& later = later_versions_[own->id()]; later.version() < other.version()) later = other;
    if (!corrections_.old_nodes.insert(own->id()).second) continue;
    has_unused_corrections_ = true;
    // Every donor must be asked about the new hole.
    std::erase_if(places_, [](const auto& each) { return each.second.topic() == Question::ROWS; });
  }
}

void Mending::take_rows(const pb::MendingReply& reply) {
  const KeyRange range{reply.rows().range().low(), reply.rows().range().high()};
  if (!is_below(range.low, range.high) || !tree::count_sorted_rows(reply.rows().rows())) return;
  const KeyRanges known = difference_of({range}, routing::to_ranges(reply.unknown()));
  if (known.empty()) return;
  corrections_.trees[reply.question().tree()].add(known, reply.rows().rows());
  corrections_.doubtful =
      union_of(corrections_.doubtful, intersection_of(known, routing::to_ranges(reply.doubtful())));
  corrections_.may_hold_old_nodes |= reply.may_hold_old_nodes();
  has_unused_corrections_ = true;
}

pb::MendingReply list_versions(const Question& question, const store::DamagedStore& store,
                               const SalvagedGroup* replayed) {
  // A replay that has drawn more or fewer versions than the group did has gone astray.
  if (replayed != nullptr && replayed->state().next_version() != question.next_version()) {
    replayed = nullptr;
  }
  pb::MendingReply reply;
  *reply.mutable_question() = question;
  for (const NodeId id : store.ids()) {
    if (raw(id) < question.first_node()) continue;
    if (reply.versions_size() == kVersionsPerReply) {
      reply.set_next_node(raw(id));
      break;
    }
    tree::NodeRef node = replayed != nullptr ? replayed->replayed_node(id) : tree::NodeRef();
    if (!node) node = store.read(id);
    if (node) {
      pb::MendingReply::NodeVersion& listed = *reply.add_versions();
      listed.set_node(raw(id));
      listed.set_version(node->version());
      listed.set_fingerprint(fingerprint_of(*node));
    }
  }
  return reply;
}

pb::MendingReply lend_nothing(const Question& question) {
  pb::MendingReply reply;
  *reply.mutable_question() = question;
  *reply.mutable_rows()->mutable_range() = *reply.add_unknown() = question.range();
  return reply;
}

std::optional<pb::MendingReply> lend_rows(const Question& question, SalvagedGroup& group,
                                          bool is_later, size_t bytes) {
  const KeyRange asked{question.range().low(), question.range().high()};
  // A later checkpoint may number the generations of its request ID table otherwise.
  if (!is_below(asked.low, asked.high) || (is_later && question.tree() != 0)) {
    return lend_nothing(question);
  }
  KeyRanges known = intersection_of({asked}, group.known_in(question.tree()));
  if (known.empty()) return lend_nothing(question);

  const auto leave_out_if_changed = [&](const tree::Node& leaf) {
    if (!is_later || leaf.version() < question.next_version()) return;
    known = difference_of(known, {{std::string(leaf.low()), std::string(leaf.high())}});
  };
  std::optional<pb::SalvagedRows> rows =
      group.rows_in(question.tree(), {known.front().low, asked.high}, bytes, leave_out_if_changed);
  if (!rows) return std::nullopt;
  rows->mutable_range()->set_low(asked.low);

  pb::MendingReply reply;
  *reply.mutable_question() = question;
  *reply.mutable_unknown() =
      routing::to_routes(difference_of({{asked.low, rows->range().high()}}, known));
  if (question.tree() == 0) {
    *reply.mutable_doubtful() = routing::to_routes(intersection_of(group.doubtful(), known));
  }
  *reply.mutable_rows() = std::move(*rows);
  return reply;
}

}  // namespace roamtree::control
