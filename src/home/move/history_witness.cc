#include "home/move/history_witness.h"

#include <algorithm>

#include "home/eras.h"
#include "routing/routes.h"

namespace roamtree::home {

void HistoryWitness::testify(const pb::HistoryQuestion& question, pb::HistoryAnswer& answer) {
  const GroupId asker{question.group()};
  if (group_.id() == asker) return answer.set_is_warm(replica_.is_warm());
  if (group_.id() == kTopGroup || question.only_if_warm()) return;

  const group::OwnedBranches& owned_branches = group_.owned_branches();
  for (const auto& [low, owned] : owned_branches.all()) {
    compare(routing::make_route(owned.branch.range, {group_.id(), owned.epoch}), question, answer);
  }
  // These keys may have moved on since.
  for (const auto& [source, partner] : owned_branches.partners()) {
    if (partner.last_received.has_route()) compare(partner.last_received.route(), question, answer);
  }
  uint64_t last_received = owned_branches.partner(asker).last_received.number();
  read_unapplied_entries();
  for (const Offer& offer : unapplied_) {
    if (GroupId{offer.route.group()} == asker)
      last_received = std::max(last_received, offer.number);
    compare(offer.route, question, answer);
  }

  pb::HistoryAnswer::Replica& said = *answer.add_replicas();
  said.set_group(raw(group_.id()));
  said.set_last_received(last_received);
  said.set_leads(replica_.is_followed());
  // An old disk looks established too, until its replica has recovered.
  said.set_established(replica_.status().established &&
                       (replica_.is_healthy() || replica_.is_warm()));
  said.set_last_term(raw(replica_.last_term()));
  said.set_last_index(raw(replica_.last_index()));
  for (const PeerId voter : replica_.members()) said.add_voters(raw(voter));
}

void HistoryWitness::read_unapplied_entries() {
  const replica::LogIndex applied = replica_.applied_index();
  replica::LogIndex index = read_through_.index;
  if (index <= applied || index > replica_.last_index() ||
      replica_.entry(index).term != read_through_.term) {
    unapplied_.clear();
    index = applied;
  }
  std::erase_if(unapplied_, [&](const Offer& offer) { return offer.index <= applied; });
  pb::Command command;
  while (index < replica_.last_index()) {
    const raft::Entry& entry = replica_.entry(++index);
    read_through_ = {entry.term, index};
    if (!raft::is_command(entry.kind) || group::is_batch(entry.data)) continue;
    if (!group::Group::parse(entry.data, command) || !command.has_adopt()) continue;
    // The target may refuse the slice, and the source then keeps it at the epoch that it had.
    const pb::Slice& slice = command.adopt().slice();
    const routing::Owner source{GroupId{command.adopt().source()}, slice.epoch() - 1};
    unapplied_.push_back(
        {index, slice.number(), routing::make_route({slice.low(), slice.high()}, source)});
  }
}

// A copy that a rescue has revived may have committed an adoption which its group had discarded,
// and has then raised the epoch of keys that are not its own.
void HistoryWitness::compare(const pb::Route& held, const pb::HistoryQuestion& question,
                             pb::HistoryAnswer& answer) const {
  if (era_of(raw(replica_.term())) > era_of(held.epoch())) return;
  const auto& asked = question.branches();
  auto next = std::ranges::partition_point(
      asked, [&](const pb::Route& branch) { return !is_below(held.low(), branch.high()); });
  for (; next != asked.end() && is_below(next->low(), held.high()); ++next) {
    if (is_later_epoch(held.epoch(), next->epoch())) *answer.mutable_held_later() = held;
  }
}

}  // namespace roamtree::home
