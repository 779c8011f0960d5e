#include "home/atomic/requests.h"

#include <utility>

#include "walk/steps.h"

namespace roamtree::home {
namespace {

// A request may wait for a pin, which lasts for two commits, and then needs one of its own. A
// commit takes up to two syncs, and a request is given only a part of its timeout for each purpose.
constexpr int kSyncsAllowed = 12;
constexpr Duration kSamplingInterval = 10ms;
// The highest time of a sync is remembered for this long, and for two allowances more.
constexpr Duration kLeastMemory = 1s;

}  // namespace

Duration Requests::allowance_for_disks(GroupId group) {
  SyncTime& time = sync_times_[group];
  if (const Instant now = clock_.now(); now >= time.sampled_at + kSamplingInterval) {
    time.sampled_at = now;
    const Duration sample = walker_.sync_time_of(group);
    if (sample >= time.highest || now >= time.forget_at) time.highest = sample;
    if (2 * sample >= time.highest) {
      time.forget_at = now + kLeastMemory + 2 * kSyncsAllowed * time.highest;
    }
  }
  return kSyncsAllowed * time.highest;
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
  sending_.swap(unsent_);
  for (Unsent& unsent : sending_) {
    const GroupId group = likely_group_of(unsent.request.key());
    unsent.timeout_ms += allowance_for_disks(group) / 1ms;
    auto handler = [this, group, &walker = walker_, alive = std::weak_ptr(alive_),
                    key = unsent.request.key(),
                    senders_handler = std::move(unsent.handler)](const pb::Reply& reply) {
      if (!alive.expired()) {
        const flow::FurtherWork further_work(meter_, flow::Work::kWrite);
        // A disk that was idle shows how slow it is only now.
        if (reply.status() == pb::Reply::UNAVAILABLE) allowance_for_disks(group);
        senders_handler(reply);
      }
      // Only the key's home corrects a route, and a wrong route may never lead there.
      if (reply.status() == pb::Reply::UNAVAILABLE) walker.find_route_again(Position{key});
    };
    walker_.request(unsent.request, unsent.timeout_ms, std::move(handler));
  }
  sending_.clear();
}

}  // namespace roamtree::home
