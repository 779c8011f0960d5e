#include "home/losers.h"

#include "base/probes.h"
#include "group/perform.h"

namespace roamtree::home {

void Losers::note_arrival(pb::Continuation& write) const {
  const group::OwnedBranch* owned =
      leadership_.group().owned_branches().find(Position{write.key()});
  // A write whose key has left keeps its mark for the next home.
  if (owned != nullptr && !judge(write, *owned)) write.mutable_write()->clear_may_lose_unlogged();
}

std::optional<Losers::Loss> Losers::judge(const pb::Continuation& write,
                                          const group::OwnedBranch& owned,
                                          tree::Place place) const {
  const std::string_view key = write.key();
  if (!walk::can_lose_unlogged(write.write())) return std::nullopt;
  const group::Intents& intents = leadership_.group().intents();
  if (intents.has_pins() && intents.blocks(key, group::Access::kRead) &&
      !planted(Bug::kLosePastIntents)) {
    return std::nullopt;
  }
  if (place.leaf == nullptr) place = tree::locate(leadership_.nodes(), owned.branch, key);
  if (place.leaf == nullptr) return std::nullopt;
  const std::optional<tree::Row> row = place.leaf->row_at(place.index, key);
  if (group::condition_holds(group::LoggedWrite::of(key, write.write()), row)) return std::nullopt;
  const bool may_have_ended =
      row && row->expiry != tree::kNoExpiry &&
      (leadership_.is_shifting_holds() || tree::has_expired(row->expiry, expirer_.latest_ms()));
  if (may_have_ended) return std::nullopt;
  return Loss{row};
}

bool Losers::answer(pb::Continuation& write, const group::OwnedBranch& owned, tree::Place place) {
  const std::optional<Loss> loss = judge(write, owned, place);
  if (!loss) {
    if (!provisional_.has_begun())
      RT_REACHED("home: a write that would have lost on arrival was logged after all");
    write.mutable_write()->clear_may_lose_unlogged();
    return false;
  }
  if (loss->holder && provisional_.has_begun() &&
      !provisional_.may_rest_on(loss->holder->expiry, write.age_ms(), /*is_write=*/true)) {
    return false;
  }
  counters_.count_write(write.write().kind());
  counters_.unlogged_writes++;
  pb::Reply& reply = responder_.answer(leadership_, write, owned);
  reply.set_status(pb::Reply::NO);
  if (!loss->holder) return true;
  reply.mutable_value()->assign(loss->holder->value);
  if (loss->holder->expiry != tree::kNoExpiry) {
    reply.set_expiry_ms(loss->holder->expiry);
    leadership_.clocks().tell_rows_time(reply);
  }
  return true;
}

}  // namespace roamtree::home
