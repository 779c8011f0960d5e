#include "client/travel_call.h"

#include "base/probes.h"
#include "walk/travel.h"

namespace roamtree::client {

void TravelCall::describe(pb::Continuation& continuation) const {
  continuation.set_key(walk::key_at(travel_, place()));
  // A refusal does not say how far its attempt got, and `finish` must know if a caller's ID is
  // used.
  if (kind_ != pb::Write::DELETE_RANGE && (!given_id_ || place().visits() > 0)) {
    continuation.set_onward(walk::kMostOnwardVisits);
  }
  pb::Write& write = *continuation.mutable_write();
  write.set_kind(kind_);
  write.set_value(walk::travel_value(travel_, steps_));
  write.set_ttl_ms(walk::least_ttl_ms(travel_, steps_));
  identify(write);
}

void TravelCall::identify(pb::Write& write) const {
  const std::optional<RequestId>& id = wants_request_id() ? made_id_ : given_id_;
  if (!id) return;
  write.set_caller_id(id->bytes.data(), sizeof *id);
  walk::vary_caller_id(travel_.digest(), place().visits(), write);
}

// A caller's retry begins at the first place, so it can use only an ID that has a record there. A
// claim or a take begins again to make that so. A delete-range would clear its first part twice, so
// it goes on, and has no ID to return.
void TravelCall::set_request_id(const RequestId& id) {
  made_id_ = id;
  if (place().visits() > 0 && returns_request_id_ && kind_ != pb::Write::DELETE_RANGE) {
    restart();
  }
  result_.request_id = place().visits() == 0 ? made_id_ : std::nullopt;
}

bool TravelCall::go_to(const pb::Place& next) {
  walk::go_to(next, travel_);
  return !walk::key_at(travel_, next).empty();
}

Call::Next TravelCall::take(pb::Reply& reply) {
  pb::Visit visit;
  if (!visit.ParseFromString(reply.value())) return Next::kNothing;
  if (!visit.has_next()) {
    conclude(visit, reply);
    return Next::kFinish;
  }
  if (visit.next().visits() <= place().visits()) {
    RT_REACHED("travel: an attempt was overtaken");
    return Next::kNothing;
  }
  if (go_to(visit.next())) {
    // No attempt goes further than this by itself, so none is in doubt any longer.
    const bool ends_attempts = kind_ == pb::Write::DELETE_RANGE || place().at_border();
    return ends_attempts ? Next::kRequest : Next::kResume;
  }
  reply.set_status(kind_ == pb::Write::DELETE_RANGE ? pb::Reply::DONE : pb::Reply::NO);
  return Next::kFinish;
}

// A refusal and bad input say that the call has left nothing behind. But a later call with this
// request ID would follow the records of its visits, and skip what has been written since.
void TravelCall::finish(Outcome outcome, std::string message) {
  if (outcome != Outcome::kRefused && outcome != Outcome::kBadInput) {
    return report(outcome, std::move(message));
  }
  if (place().visits() > 0 && kind_ == pb::Write::DELETE_RANGE) {
    return report(Outcome::kUnknown,
                  "Only a part of the range was deleted; delete it again. " + message);
  }
  if (place().visits() > 0 && given_id_) {
    return report(
        Outcome::kUnknown,
        "The call stopped part-way through its keys; repeat it with its request ID. " + message);
  }
  result_.request_id.reset();
  report(outcome, std::move(message));
}

}  // namespace roamtree::client
