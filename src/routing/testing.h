// A clock and a network that do only what a test tells them to.
#pragma once

#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/features.h"
#include "base/network.h"
#include "proto/packet.pb.h"
#include "routing/routes.h"
#include "tree/changes.h"

namespace roamtree::routing {

struct ManualClock : Clock {
  Instant now() const override { return Instant(1h + elapsed); }
  WallTime wall() const override { return from_unix_ms(1'000'000 + elapsed / 1ms); }
  Duration elapsed{};
};

// Keeps all that is sent. Links count from one, in the order in which they were dialled.
struct ScriptedNetwork : Network {
  struct Sent {
    LinkId link;
    pb::Continuation continuation;
  };

  LinkId dial(const std::string& address) override {
    dialled.push_back(address);
    return LinkId{dialled.size()};
  }
  void send(LinkId link, std::string_view bytes) override {
    pb::Packet packet;
    RT_CHECK(packet.ParseFromString(std::string(bytes)));
    for (const auto& continuation : packet.continuations()) sent.push_back({link, continuation});
    replies.insert(replies.end(), packet.replies().begin(), packet.replies().end());
  }
  size_t backlog(LinkId /*link*/) const override { return unsent_bytes; }
  void close(LinkId /*link*/) override {}

  const std::string& address_of(LinkId link) const { return dialled.at(raw(link) - 1); }
  std::vector<Sent> take() { return std::exchange(sent, {}); }

  std::vector<std::string> dialled;
  std::vector<Sent> sent;
  std::vector<pb::Reply> replies;
  size_t unsent_bytes = 0;
};

// Groups 0, 1 and 2, each on all the servers, which are to be tried in the order given.
inline pb::Directory directory_of(const std::vector<std::string>& addresses, uint64_t version = 1) {
  pb::Directory directory;
  directory.set_cluster(7);
  directory.set_version(version);
  directory.set_feature_level(raw(kNewestFeatureLevel));
  for (const std::string& address : addresses) directory.add_servers()->set_address(address);
  for (uint32_t id = 0; id <= 2; id++) {
    pb::Directory::Group& group = *directory.add_groups();
    group.set_id(id);
    for (const std::string& address : addresses) group.add_members(raw(server_id(address)));
  }
  return directory;
}

// A leaf in which each row's value is the same as its key.
inline tree::NodeRef leaf_of(const KeyRange& fences, const std::vector<std::string>& keys = {},
                             uint64_t version = 1, GroupId group = kFirstGroup) {
  std::vector<tree::Row> rows;
  for (const std::string& key : keys) rows.push_back({key, key});
  const NodeId id{tree::Counters::first(group).next_node};
  return tree::Node::lone_leaf(fences, rows, id, version);
}

// A whole top branch, in which one group owns every key.
inline tree::NodeRef top_leaf_for(Owner owner) {
  const std::string value = owner.encode();
  const tree::Row row{"", value};
  return tree::Node::lone_leaf({}, {&row, 1}, NodeId{1}, owner.epoch);
}

}  // namespace roamtree::routing
