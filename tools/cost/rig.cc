#include "cost/rig.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "base/check.h"

namespace roamtree::cost {
namespace {

constexpr uint64_t kSeats = 2000;
constexpr Duration kSettlingTime = 20s;

std::string key_of(uint64_t seat) { return fmt::format("{:016}", seat); }

double median_of(std::vector<Rig::Cost>& costs, double Rig::Cost::*part) {
  std::ranges::sort(costs, {}, part);
  return costs[costs.size() / 2].*part;
}

}  // namespace

class Rig::GaugedHost final : public sim::Host {
 public:
  GaugedHost(Rig& rig, sim::Scheduler& scheduler, sim::Fabric& fabric, const std::string& address,
             uint64_t seed)
      : Host(scheduler, fabric, address, seed), rig_(rig) {}

  const Principal* principal_of(LinkId /*link*/) const override { return &sender_; }
  std::string_view owner_of(LinkId /*link*/) const override { return sender_.name; }

 private:
  Instant run() override {
    const uint64_t before = rig_.gauge_();
    const Instant again = Host::run();
    const uint64_t after = rig_.gauge_();
    rig_.spent_[this] += static_cast<double>(after - before);
    return again;
  }

  void accept(sim::Parcel parcel) override {
    post([this, parcel = std::move(parcel)] {
      const std::string& name = parcel.from->address();
      sender_ = {name == "caller" ? Role::kReadWrite : Role::kServer, name};
      hand_over(parcel);
    });
  }

  Rig& rig_;
  Principal sender_;
};

Rig::Rig(Gauge gauge)
    : gauge_(std::move(gauge)),
      cluster_({.servers = 6, .host_maker = [this](auto&&... arguments) {
                  return std::make_unique<GaugedHost>(*this, arguments...);
                }}) {
  RT_CHECK(cluster_.init().empty() && cluster_.wait_until_healthy().empty());
  std::vector<Row> rows;
  for (uint64_t seat = 0; seat < kSeats; seat++) rows.push_back({key_of(seat), "customer"});
  RT_CHECK(cluster_.add_client().load(rows).ok());
  cluster_.wait(kSettlingTime);
  cluster_.world().fabric.conditions().most_delay = 100us;
  group_ = cluster_.owner_of(key_of(0));
  home_ = &cluster_.leader_of(group_);
  for (sim::SimulatedServer& server : cluster_.servers()) {
    if (!server.status_of(group_)) relay_ = &server;
  }
  transport_.set_cluster(cluster_.directory().cluster());
  transport_.introduce(relay_->address());
  caller_.start(*this);
}

Rig::Cost Rig::median_cost(Mix mix, int batches, int operations) {
  std::vector<Cost> costs(batches);
  for (Cost& cost : costs) cost = run_batch(mix, operations);
  return {median_of(costs, &Cost::at_relay), median_of(costs, &Cost::at_home)};
}

Rig::Cost Rig::run_batch(Mix mix, int operations) {
  spent_.clear();
  unanswered_ = operations;
  caller_.post([=, this] {
    for (int sent = 0; sent < operations; sent++) {
      transport_.post(relay_->id(), flow::Urgency::kAtOnce, draw(mix));
    }
    acknowledged_ = calls_;
  });
  RT_CHECK(cluster_.wait_until([&] { return unanswered_ == 0; }));
  return {spent_[&relay_->host()] / operations, spent_[&home_->host()] / operations};
}

pb::Continuation Rig::draw(Mix mix) {
  if (mix == Mix::kOnSale) mix = static_cast<Mix>(random_.below(5) / 2);
  pb::Continuation continuation;
  continuation.set_call((uint64_t{1} << 60) + ++calls_);
  continuation.set_key(key_of(random_.below(kSeats)));
  continuation.set_group(raw(group_));
  continuation.set_epoch(1);
  continuation.set_timeout_ms(500);
  // Simulated work takes no time, so the adaptive policy would have no prices to go by.
  continuation.set_policy(raw(Policy::kRoute));
  continuation.set_relay_to(raw(home_->id()));
  if (mix == Mix::kScans) {
    continuation.mutable_scan()->set_bound(key_of(kSeats));
    continuation.mutable_scan()->set_limit(1 + random_.below(39));
  } else if (mix == Mix::kWrites) {
    draw_write(*continuation.mutable_write());
  }
  return continuation;
}

void Rig::draw_write(pb::Write& write) {
  write.set_kind(random_.chance(0.5) ? pb::Write::INSERT : pb::Write::DELETE);
  if (write.kind() == pb::Write::INSERT) write.set_value("customer");
  write.set_nonce(calls_);
  pb::SessionId& id = *write.mutable_session_id();
  id.set_session(1);
  id.set_sequence(calls_);
  id.set_acknowledged(acknowledged_);
  if (created_ms_ == 0) created_ms_ = to_unix_ms(cluster_.right_time());
  id.set_created_ms(created_ms_);
}

void Rig::receive(LinkId from, std::string_view packet) {
  RT_CHECK(transport_.open(from, packet) != nullptr);
  transport_.for_each_reply([&](const pb::Reply& reply) {
    RT_CHECK(reply.status() <= pb::Reply::NO);
    unanswered_--;
  });
}

}  // namespace roamtree::cost
