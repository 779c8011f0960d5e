// Groups move keys at random, and are then revived from random copies of their logs. Whatever those
// copies are, the settlement must give each key to one that has its newest value.
#include "control/rescue.h"

#include <deque>

#include "balance/settlement.h"
#include "group/testing.h"

namespace roamtree::control {
namespace {

constexpr uint32_t kGroups = 4;
constexpr int kKeys = 6;

using Log = std::vector<pb::Command>;

struct LoggedGroup {
  explicit LoggedGroup(GroupId id) : group(id) {}

  // As its home would log it.
  pb::Command completed(pb::Command command) const {
    if (!command.has_adopt() && !command.has_end_move()) return command;
    command.set_committed_move_clock(group->move_clock().now());
    return command;
  }
  void commit(const pb::Command& command) {
    log.push_back(completed(command));
    group.apply(log.back());
    copies.push_back(log);
  }
  // A home that is cut off logs these, and its group goes on without them.
  void lose(const Log& commands) {
    Log& copy = copies.emplace_back(log);
    for (const pb::Command& command : commands) copy.push_back(completed(command));
  }

  group::TestGroup group;
  Log log;
  std::vector<Log> copies = {{}};
};

class RandomMoves {
 public:
  explicit RandomMoves(uint64_t seed) : random_(seed) {
    for (uint32_t id = 1; id <= kGroups; id++) groups_.emplace_back(GroupId{id});
    for (int step = 0; step < 60; step++) {
      write_all(std::to_string(1000 + step));
      LoggedGroup& source = groups_[random_.below(kGroups)];
      LoggedGroup& target = groups_[random_.below(kGroups)];
      if (&source != &target) advance_move(source, target);
    }
  }

  void expect_newest_rows_after_a_rescue() {
    std::map<GroupId, group::TestGroup> survivors;
    std::map<GroupId, pb::RescueAnswer> frozen;
    for (const LoggedGroup& each : groups_) {
      const GroupId id = each.group->id();
      const bool is_sound = random_.chance(0.3);
      // It has been retired.
      if (is_sound && each.group->branch_count() == 0) continue;
      group::TestGroup& survivor = survivors.try_emplace(id, id).first->second;
      for (const auto& command : is_sound ? each.log : random_.pick(each.copies)) {
        survivor.apply(command);
      }
      frozen[id] = rescue_answer_of(*survivor.operator->(), /*with_claims=*/true);
      frozen[id].mutable_state()->set_revived(!is_sound);
    }
    routing::Routes owners;
    const auto settlements = balance::settle(frozen, {});
    for (pb::Route route : settlements.at(kTopGroup).routes()) {
      route.set_epoch(1);
      owners.learn(route);
    }
    for (int index = 0; index < kKeys; index++) {
      const std::string key = key_at(index);
      const auto value_in = [&](group::TestGroup& group) {
        return group->owned_branches().find({key}) != nullptr ? group.get(key) : std::nullopt;
      };
      std::optional<std::string> newest;
      for (auto& [id, survivor] : survivors) newest = std::max(newest, value_in(survivor));
      const GroupId owner = owners.find({key}).value_or(routing::Owner{}).group;
      EXPECT_EQ(value_in(survivors.at(owner)), newest) << key;
    }
  }

 private:
  static std::string key_at(uint64_t index) { return {static_cast<char>('a' + index)}; }

  void write_all(const std::string& value) {
    for (LoggedGroup& each : groups_) {
      for (int index = 0; index < kKeys; index++) {
        if (!each.group.serves(key_at(index))) continue;
        pb::Command command;
        command.mutable_write()->set_key(key_at(index));
        writes_++;
        *command.mutable_write()->mutable_write() =
            group::session_write(pb::Write::PUT, value, writes_, writes_ - 1);
        each.commit(command);
      }
    }
  }

  void advance_move(LoggedGroup& source, LoggedGroup& target) {
    const GroupId to = target.group->id();
    pb::Command command;
    if (!source.group->owned_branches().partner(to).sealed) {
      const uint64_t first = random_.below(kKeys);
      command.mutable_seal()->set_target(raw(to));
      command.mutable_seal()->set_max_pages(1000);
      for (uint64_t step = 0; step < kKeys; step++) {
        const uint64_t index = (first + step) % kKeys;
        if (!source.group.serves(key_at(index))) continue;
        command.mutable_seal()->set_low(key_at(index));
        command.mutable_seal()->set_high(key_at(index + 1 + random_.below(2)));
      }
      source.commit(command);
      if (!source.group->owned_branches().partner(to).sealed) return;
    }
    pb::Command offer = source.group.offer(to);
    for (int copy = 0; copy < 10; copy++) target.lose({offer});
    if (random_.chance(0.3)) return;
    if (random_.chance(0.2)) offer.mutable_adopt()->set_time_limit_ms(1);
    target.commit(offer);
    if (random_.chance(0.7)) source.commit(target.group.adopt(offer));
  }

  Random random_;
  std::deque<LoggedGroup> groups_;
  uint64_t writes_ = 0;
};

TEST(Rescue, GivesEachKeyToTheCopyWithItsNewestValue) {
  for (uint64_t seed = 1; seed <= 40; seed++) {
    SCOPED_TRACE(seed);
    RandomMoves moves(seed);
    for (int rescue = 0; rescue < 30; rescue++) moves.expect_newest_rows_after_a_rescue();
  }
}

}  // namespace
}  // namespace roamtree::control
