// When the engine fetches a route again.
#include <gtest/gtest.h>

#include "client/engine.h"
#include "client/testing.h"

namespace roamtree::client {
namespace {

TEST(Doubt, ARefusalForOverloadDoesNotExplainALaterSilence) {
  routing::ManualClock clock;
  Random random(1);
  InflatingNetwork network;
  Engine engine({.options = {.cluster = {"a:1"}, .policy = Policy::kRoute}}, network, clock,
                random);
  const auto receive = [&](pb::Packet& packet) {
    packet.set_sender(raw(server_id("a:1")));
    engine.receive(LinkId{1}, packet.SerializeAsString());
    engine.turn();
  };
  const auto answer = [&](pb::Reply reply) {
    reply.set_call(network.take().at(0).continuation.call());
    pb::Packet packet;
    *packet.add_replies() = std::move(reply);
    receive(packet);
  };

  engine.get("k", {}, [](const Result&) {});
  engine.turn();
  pb::Packet greeting;
  pb::DirectoryAnswer& directory = *greeting.add_control()->mutable_directory_answer();
  directory.set_initialised(true);
  *directory.mutable_directory() = routing::directory_of({"a:1"});
  receive(greeting);
  pb::Reply route;
  route.set_node(std::string(routing::top_leaf_for({kFirstGroup, 1})->bytes()));
  answer(route);
  answer({});
  // A route that was checked within the last second is not checked again.
  clock.elapsed += 1s;
  engine.get("k", {}, [](const Result&) {});
  engine.turn();
  pb::Reply refusal;
  refusal.set_status(pb::Reply::OVERLOADED);
  answer(refusal);

  for (; clock.elapsed < 1300ms; clock.elapsed += 1ms) engine.turn();
  EXPECT_TRUE(std::ranges::any_of(
      network.sent, [](const auto& sent) { return sent.continuation.fetch().top(); }));
}

}  // namespace
}  // namespace roamtree::client
