#include "home/atomic/requests.h"

#include <absl/container/flat_hash_map.h>

#include <utility>

#include "walk/steps.h"

namespace roamtree::home {
namespace {

// A request may wait for a pin, which lasts for two commits, and then needs one of its own. A commit
// takes up to two syncs, and a request is given only a part of its timeout for each purpose.
constexpr int kSyncsAllowed = 12;

}  // namespace

Duration Requests::allowance_for_disks(GroupId group) const {
  return kSyncsAllowed * walker_.sync_time_of(group);
}

pb::Continuation Requests::make_write(pb::Write::Kind kind, std::string steps,
                                      std::string coordination) {
  pb::Continuation request;
  request.mutable_key()->assign(walk::first_key_of(steps));
  pb::Write& write = *request.mutable_write();
  write.set_kind(kind);
  write.set_ttl_ms(walk::least_ttl_ms(steps));
  write.set_value(std::move(steps));
  write.set_coordination(std::move(coordination));
  if (session_ == 0) session_ = random_.nonzero();
  write.mutable_session_id()->set_session(session_);
  write.mutable_session_id()->set_sequence(++sequence_);
  return request;
}

void Requests::send(pb::Continuation request, uint32_t timeout_ms, Handler handler) {
  unsent_.push_back({std::move(request), timeout_ms, std::move(handler)});
}

void Requests::flush() {
  absl::flat_hash_map<GroupId, Duration> allowances;
  for (Unsent& unsent : std::exchange(unsent_, {})) {
    const auto [allowance, is_new] = allowances.try_emplace(likely_group_of(unsent.request.key()));
    if (is_new) allowance->second = allowance_for_disks(allowance->first);
    unsent.timeout_ms += allowance->second / 1ms;
    auto handler = [&walker = walker_, alive = std::weak_ptr(alive_), key = unsent.request.key(),
                    senders_handler = std::move(unsent.handler)](const pb::Reply& reply) {
      if (!alive.expired()) senders_handler(reply);
      // Only the key's home corrects a route, and a wrong route may never lead there.
      if (reply.status() == pb::Reply::UNAVAILABLE) walker.find_route_again(Position{key});
    };
    walker_.request(unsent.request, unsent.timeout_ms, std::move(handler));
  }
}

}  // namespace roamtree::home
