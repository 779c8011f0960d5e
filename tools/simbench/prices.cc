#include "simbench/prices.h"

#include <algorithm>

namespace roamtree::sim {
namespace {

struct Item {
  Work work;
  std::string_view name;
  double on_fleet;
  double on_one_machine;
};

// clang-format off
constexpr auto kItems = std::to_array<Item>({
    {Work::kCall,               "call",                4.0,    2.0},
    {Work::kRowDelivered,       "row_delivered",       0.2,    0.12},
    {Work::kContinuationIn,     "continuation_in",     0.9,    0.45},
    {Work::kContinuationOut,    "continuation_out",    0.8,    0.4},
    {Work::kReplyIn,            "reply_in",            0.7,    0.4},
    {Work::kReplyOut,           "reply_out",           0.7,    0.3},
    {Work::kAtHome,             "at_home",             1.9,    0.9},
    {Work::kLeafRead,           "leaf_read",           0.6,    0.4},
    {Work::kRowRead,            "row_read",            0.03,   0.02},
    {Work::kProposal,           "proposal",            1.2,    0.8},
    {Work::kApplication,        "application",         1.6,    0.8},
    {Work::kLeafChange,         "leaf_change",         0.8,    0.55},
    {Work::kChangeReplayed,     "change_replayed",     0.4,    0.27},
    {Work::kCheckMessage,       "check_message",       1.0,    0.6},
    {Work::kCheckAtHome,        "check_at_home",       3.0,    2.0},
    {Work::kNodeParse,          "node_parse",          3.0,    2.0},
    {Work::kNodeBuild,          "node_build",          20,     15},
    {Work::kSync,               "sync",                90,     30},
    {Work::kNodeStored,         "node_stored",         15,     13},
    {Work::kPacketSent,         "packet_sent",         9,      5},
    {Work::kPacketReceived,     "packet_received",     4.5,    2},
    {Work::kByte,               "byte",                0.0007, 0.0004},
    {Work::kReplicationMessage, "replication_message", 2.0,    1.3},
    {Work::kPacketCarried,      "packet_carried",      30,     0},
    {Work::kByteCarried,        "byte_carried",        0.003,  0},
    {Work::kWakeUp,             "wake_up",             12,     8},
    {Work::kClientTurn,         "client_turn",         5,      4},
    {Work::kServerTurn,         "server_turn",         36,     12},
});
// clang-format on

constexpr bool lists_every_kind_in_order() {
  for (size_t index = 0; index < kItems.size(); index++) {
    if (raw(kItems[index].work) != index) return false;
  }
  return kItems.size() == ByWork::kKinds;
}
static_assert(lists_every_kind_in_order(), "Each kind of work in base/work.h needs a line here.");

Prices prices_from(double Item::*column) {
  Prices prices;
  for (const Item& item : kItems) prices[item.work] = item.*column;
  return prices;
}

}  // namespace

Prices fleet_prices() { return prices_from(&Item::on_fleet); }
Prices one_machine_prices() { return prices_from(&Item::on_one_machine); }

std::string_view name_of(Work work) { return kItems[raw(work)].name; }

std::optional<Work> work_named(std::string_view name) {
  const auto* item = std::ranges::find(kItems, name, &Item::name);
  return item == kItems.end() ? std::nullopt : std::optional(item->work);
}

}  // namespace roamtree::sim
