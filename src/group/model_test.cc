// Three groups pass ranges about while they are written, and any command may come again at any
// later time. One map says what each write should come to.
#include <deque>
#include <map>

#include "group/testing.h"

namespace roamtree::group {
namespace {

class Story {
 public:
  explicit Story(uint64_t seed) : random_(seed) {
    for (uint32_t id = 1; id <= 3; id++) groups_.emplace_back(GroupId{id}, seed);
  }

  void step() {
    now_ms_ += random_.below(kRetentionMs / 100);
    TestGroup& group = random_.pick(groups_);
    group.clock_ms = now_ms_ - random_.below(kRetentionMs / 4);
    const uint64_t draw = random_.below(20);
    if (draw < 7) return send(invent_request());
    if (draw < 11 && !requests_.empty()) return send(random_.pick(requests_));
    if (draw < 13) return begin_move(group);
    if (draw < 19 && !mail_.empty()) return deliver_mail();
    group.purge();
  }

  // Ends every move, and compares all that the groups hold.
  void check() {
    for (size_t index = 0; index < mail_.size(); index++) deliver(mail_[index]);
    uint64_t rows = 0;
    for (TestGroup& group : groups_) {
      uint64_t found = 0;
      for (const auto& [low, owned] : group->owned_branches().all()) {
        EXPECT_FALSE(owned.sealed_for);
        found += group.inspect(owned.branch);
      }
      EXPECT_EQ(group->rows(), found);
      for (const tree::Branch& ids : group->request_id_table().branches()) group.inspect(ids);
      rows += found;
    }
    EXPECT_EQ(rows, model_.size());
    for (const auto& [key, value] : model_) EXPECT_EQ(owner_of(key)->get(key), value);
  }

 private:
  struct Request {
    std::string key;
    pb::Write write;
    uint64_t created_ms;
    std::optional<pb::WriteResult> result;
  };
  struct Mail {
    TestGroup* to;
    pb::Command command;
  };

  // Zeros and ones are what the request ID table's keys escape.
  std::string any_key() {
    static constexpr std::string_view kBytes("\0\1a\xff", 4);
    std::string key(1 + random_.below(3), '\0');
    for (char& byte : key) byte = random_.pick(kBytes);
    return key;
  }

  TestGroup* owner_of(const std::string& key) {
    TestGroup* owner = nullptr;
    for (TestGroup& group : groups_) {
      if (group.serves(key)) {
        EXPECT_EQ(std::exchange(owner, &group), nullptr);
      }
    }
    return owner;
  }

  Request& invent_request() {
    const auto kind = static_cast<pb::Write::Kind>(random_.below(pb::Write::LOAD));
    const uint64_t serial = requests_.size() + 1;
    const std::string value = "value " + std::to_string(serial);
    if (random_.chance(0.05)) acknowledged_ = serial;
    Request request{any_key(),
                    random_.chance(0.5)
                        ? caller_write(kind, value, serial, now_ms_)
                        : session_write(kind, value, serial, acknowledged_, now_ms_),
                    now_ms_};
    if (kind != pb::Write::INSERT && model_.contains(request.key) && random_.chance(0.3)) {
      request.write.set_if_value(random_.chance(0.5) ? model_[request.key] : "");
    }
    return requests_.emplace_back(std::move(request));
  }

  void send(Request& request) {
    TestGroup* owner = owner_of(request.key);
    TestGroup& group = owner != nullptr && random_.chance(0.8) ? *owner : random_.pick(groups_);
    group.clock_ms = std::max(group.clock_ms, now_ms_ - kRetentionMs / 2);
    const ApplyResult apply_result = group.write(request.key, request.write);
    ASSERT_EQ(apply_result.owned, &group == owner);
    if (!apply_result.owned) return;
    if (apply_result.status == pb::Reply::ID_TOO_OLD) {
      const bool is_reclaimed =
          request.write.has_session_id() && request.write.session_id().sequence() < acknowledged_;
      ASSERT_TRUE(is_reclaimed || request.created_ms + kRetentionMs <= now_ms_);
    } else {
      if (!request.result) request.result = perform(request);
      ASSERT_EQ(apply_result.status, request.result->done() ? pb::Reply::DONE : pb::Reply::NO);
      ASSERT_EQ(apply_result.result.SerializeAsString(), request.result->SerializeAsString());
    }
    const auto row = model_.find(request.key);
    ASSERT_EQ(group.get(request.key),
              row == model_.end() ? std::nullopt : std::optional(row->second));
  }

  pb::WriteResult perform(const Request& request) {
    const pb::Write& write = request.write;
    const auto row = model_.find(request.key);
    pb::WriteResult result;
    if (row == model_.end()) {
      result.set_done(write.kind() != pb::Write::DELETE && !write.has_if_value());
    } else if (write.kind() == pb::Write::INSERT ||
               (write.has_if_value() && write.if_value() != row->second)) {
      result.set_value(row->second);
    } else {
      result.set_done(true);
    }
    if (result.done()) model_[request.key] = write.value();
    if (result.done() && write.kind() == pb::Write::DELETE) model_.erase(request.key);
    return result;
  }

  void begin_move(TestGroup& source) {
    TestGroup& target = random_.pick(groups_);
    const std::string low = random_.chance(0.1) ? "" : any_key();
    const OwnedBranch* owned = source->owned_branches().find({low});
    if (&target == &source || owned == nullptr) return;
    const std::string high(lower_high(any_key(), owned->branch.range.high));
    if (source.seal({low, random_.chance(0.3) ? owned->branch.range.high : high}, target->id())) {
      mail_.push_back({&target, source.offer(target->id())});
    }
  }

  // Mostly what was sent lately, so that moves get on.
  void deliver_mail() {
    const size_t choice = random_.chance(0.8) ? std::min<size_t>(mail_.size(), 4) : mail_.size();
    deliver(mail_[mail_.size() - 1 - random_.below(choice)]);
  }

  void deliver(const Mail& mail) {
    if (!mail.command.has_adopt()) {
      mail.to->apply(mail.command);
    } else if (pb::Command end = mail.to->adopt(mail.command); end.end_move().has_outcome()) {
      mail_.push_back({&groups_[mail.command.adopt().source() - 1], std::move(end)});
    }
  }

  Random random_;
  uint64_t now_ms_ = kStartMs;
  uint64_t acknowledged_ = 0;
  std::deque<TestGroup> groups_;
  std::deque<Request> requests_;
  std::deque<Mail> mail_;
  std::map<std::string, std::string> model_;
};

TEST(GroupModel, EachKeyHasOneOwnerAndEachWriteTakesEffectOnce) {
  for (uint64_t seed = 0; seed < 40 && !HasFailure(); seed++) {
    SCOPED_TRACE(seed);
    Story story(seed);
    for (int step = 0; step < 1000 && !HasFailure(); step++) story.step();
    story.check();
  }
}

}  // namespace
}  // namespace roamtree::group
