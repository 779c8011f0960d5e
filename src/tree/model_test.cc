// Random edits of several branches, held against std::map. Each edit is made twice: once with all
// nodes in memory, and once with nodes missing at random and as many attempts as that takes.
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/random.h"
#include "tree/inspect.h"
#include "tree/repack.h"
#include "tree/testing.h"

namespace roamtree::tree {
namespace {

struct Record {
  std::string value;
  uint64_t expiry = kNoExpiry;
  bool operator==(const Record&) const = default;
};
using Records = std::map<std::string, Record>;

// Starts with some nodes missing. Those asked for are there for the next attempt.
class ForgetfulNodes : public NodeSource {
 public:
  ForgetfulNodes(NodeSource& all, uint64_t salt) : all_(all), salt_(salt | 1) {}

  const Node* get(NodeId id) override {
    if (loaded_.contains(id) || (raw(id) * salt_) >> 62 != 0) return all_.get(id);
    asked_.insert(id);
    return nullptr;
  }
  bool load_what_was_asked() {
    const bool any = !asked_.empty();
    loaded_.merge(asked_);
    return any;
  }

 private:
  NodeSource& all_;
  uint64_t salt_;
  std::set<NodeId> loaded_;
  std::set<NodeId> asked_;
};

struct Shape {
  const char* name;
  size_t node_limit;
  // How often a key or a value is very large.
  double large;
};

class Model : public testing::TestWithParam<Shape> {
 protected:
  using Branches = std::vector<Branch>;
  using Operation = std::function<bool(Edit&, Branches&)>;

  void run(uint64_t seed) {
    random_ = Random(seed);
    for (int step = 0; step < 1500 && !HasFailure(); ++step) {
      const bool growing = step / 250 % 2 == 0;
      const auto rows_before = std::ssize(records_) + dropped_rows_;
      std::vector<Operation> operations;
      do operations.push_back(draw_operation(growing));
      while (random_.chance(0.3));
      const int64_t row_change = apply(operations);
      ASSERT_EQ(row_change, std::ssize(records_) + dropped_rows_ - rows_before);
      if (repacks_ && step % 20 == 0) repack();
      if (step % 10 == 0) check_everything();
    }
  }

  void SetUp() override {
    ASSERT_EQ(apply({[](Edit& edit, Branches& branches) {
                branches = {edit.create({})};
                return true;
              }}),
              0);
  }

  bool repacks_ = false;

 private:
  void repack() {
    const std::string key = draw_key();
    const auto operation = [=](Edit& edit, Branches& branches) {
      Branch& branch = *owner(branches, key);
      const std::optional<KeyRange> run = run_from(edit, branch, key);
      return run && edit.repack(branch, *run);
    };
    EXPECT_EQ(apply({operation}), 0);
  }

  std::string draw_key() {
    std::string key;
    if (random_.chance(GetParam().large)) key.assign(random_.chance(0.5) ? 2100 : 300, 'b');
    for (uint64_t size = random_.below(7); size > 0; --size) key += "\0ab\xff"[random_.below(4)];
    return key;
  }
  std::string draw_present_key() {
    const auto found = records_.lower_bound(draw_key());
    return found == records_.end() ? draw_key() : found->first;
  }
  Record draw_record() {
    const size_t size = random_.below(random_.chance(GetParam().large) ? 17000 : 30);
    return {std::string(size, static_cast<char>(random_.next())),
            random_.chance(0.3) ? 1 + random_.below(1000) : kNoExpiry};
  }

  static Branches::iterator owner(Branches& branches, std::string_view key) {
    return std::ranges::find_if(branches, [&](auto& one) { return one.range.contains(key); });
  }
  // The keys of the branch that owns `key`, going by the model alone.
  KeyRange range_around(const std::string& key) const {
    const auto next = seams_.upper_bound(key);
    return {*std::prev(next), next == seams_.end() ? "" : *next};
  }

  // Each of these changes the model, and returns what should do the same to the tree.
  Operation draw_operation(bool growing) {
    const uint64_t draw = random_.below(100);
    if (draw < 80) return random_.chance(growing ? 0.85 : 0.1) ? put() : erase();
    if (draw < 85) return growing ? put_sorted() : erase_expired();
    if (draw < 92) return cut();
    return draw < 99 || growing ? join() : drop_and_create();
  }

  Operation put() {
    const std::string key = draw_key();
    const Record record = records_[key] = draw_record();
    return [=](Edit& edit, Branches& branches) {
      return edit.put(*owner(branches, key), {key, record.value, record.expiry});
    };
  }

  Operation erase() {
    const std::string key = random_.chance(0.9) ? draw_present_key() : draw_key();
    records_.erase(key);
    return [=](Edit& edit, Branches& branches) { return edit.erase(*owner(branches, key), key); };
  }

  Operation put_sorted() {
    const std::string anchor = draw_key();
    const std::string stem = random_.chance(0.5) ? anchor : "";
    Records batch;
    for (uint64_t n = random_.below(100); n > 0; --n) {
      batch[(stem + draw_key()).substr(0, 2200)] = draw_record();
    }
    std::string packed;
    RowWriter writer(packed);
    for (const auto& [key, record] : batch) {
      writer.add({key, record.value, record.expiry});
      if (range_around(anchor).contains(key)) records_[key] = record;
    }
    return [=](Edit& edit, Branches& branches) {
      return edit.put_sorted(*owner(branches, anchor), packed);
    };
  }

  Operation erase_expired() {
    const KeyRange range = range_around(draw_key());
    const uint64_t now_ms = random_.below(1000);
    const size_t limit = random_.below(60);
    size_t erased = 0;
    for (auto row = records_.lower_bound(range.low);
         row != records_.end() && range.contains(row->first) && erased < limit;) {
      const bool due = row->second.expiry != 0 && row->second.expiry <= now_ms;
      erased += due ? 1 : 0;
      row = due ? records_.erase(row) : std::next(row);
    }
    return [=](Edit& edit, Branches& branches) {
      const auto count = edit.erase_expired(*owner(branches, range.low), now_ms, limit);
      EXPECT_EQ(count.value_or(erased), erased);
      return count.has_value();
    };
  }

  Operation cut() {
    const std::string key = random_.chance(0.5) ? draw_present_key() : draw_key();
    if (seams_.size() > 4 || !seams_.insert(key).second) return put();
    return [=](Edit& edit, Branches& branches) {
      const auto branch = owner(branches, key);
      const auto parts = edit.cut(*branch, key);
      if (!parts) return false;
      *branch = parts->second;
      branches.insert(branch, parts->first);
      return true;
    };
  }

  Operation join() {
    if (seams_.size() == 1) return cut();
    const auto index = static_cast<ptrdiff_t>(1 + random_.below(seams_.size() - 1));
    seams_.erase(std::next(seams_.begin(), index));
    return [=](Edit& edit, Branches& branches) {
      const auto joined = edit.join(branches[index - 1], branches[index]);
      if (!joined) return false;
      branches[index - 1] = *joined;
      branches.erase(branches.begin() + index);
      return true;
    };
  }

  Operation drop_and_create() {
    const KeyRange range = range_around(draw_key());
    dropped_rows_ += static_cast<int64_t>(
        std::erase_if(records_, [&](const auto& row) { return range.contains(row.first); }));
    return [=](Edit& edit, Branches& branches) {
      Branch& branch = *owner(branches, range.low);
      if (!edit.drop(branch)) return false;
      branch = edit.create(range);
      return true;
    };
  }

  struct Outcome {
    Branches branches;
    Changes changes;
  };
  std::optional<Outcome> attempt(NodeSource& source, const std::vector<Operation>& operations) {
    Edit edit(source, nodes_.counters(), GetParam().node_limit);
    Branches branches = branches_;
    for (const Operation& operation : operations) {
      if (!operation(edit, branches)) return std::nullopt;
    }
    return Outcome{std::move(branches), edit.finish()};
  }

  int64_t apply(const std::vector<Operation>& operations) {
    const Outcome outcome = attempt(nodes_, operations).value();
    ForgetfulNodes forgetful(nodes_, random_.next());
    std::optional<Outcome> retried;
    while (!(retried = attempt(forgetful, operations))) RT_CHECK(forgetful.load_what_was_asked());
    EXPECT_EQ(retried->branches, outcome.branches);
    EXPECT_EQ(retried->changes.freed, outcome.changes.freed);
    EXPECT_EQ(retried->changes.counters, outcome.changes.counters);
    EXPECT_TRUE(std::ranges::equal(retried->changes.written, outcome.changes.written, {},
                                   &Node::bytes, &Node::bytes));

    for (const NodeRef& node : outcome.changes.written) {
      EXPECT_GE(node->version(), nodes_.counters().next_version);
      EXPECT_LT(node->version(), outcome.changes.counters.next_version);
      EXPECT_FALSE(freed_.contains(node->id()));
    }
    freed_.insert(outcome.changes.freed.begin(), outcome.changes.freed.end());
    nodes_.commit(outcome.changes);
    branches_ = outcome.branches;
    return outcome.changes.row_change;
  }

  void check_everything() {
    Records found;
    uint64_t nodes = 0;
    uint64_t inspected_rows = 0;
    for (const Branch& branch : branches_) {
      ASSERT_EQ(branch.range, range_around(branch.range.low));
      std::string cursor = branch.range.low;
      do {
        const Inspection inspection = inspect(nodes_, branch, cursor).value();
        ASSERT_EQ(inspection.problem, "");
        inspected_rows += inspection.rows;
        cursor = inspection.next;
      } while (cursor != branch.range.high);
      collect(*nodes_.get(branch.root), true, found);
      nodes += branch.summary.nodes;
    }
    ASSERT_TRUE(found == records_);
    ASSERT_EQ(inspected_rows, records_.size());
    ASSERT_EQ(nodes, nodes_.size()) << "nodes have leaked";
  }

  void collect(const Node& node, bool is_root, Records& found) {
    if (node.bytes().size() > GetParam().node_limit) {
      EXPECT_LE(node.count(), node.is_leaf() ? 1U : 3U) << "a node should have split";
    }
    EXPECT_GE(node.count(), !node.is_leaf() ? 2U : is_root ? 0U : 1U) << "it should have merged";
    // Parsing works out the summary from scratch.
    EXPECT_EQ(node.summary(), Node::parse(node.bytes())->summary());
    for (size_t index = 0; index < node.count(); ++index) {
      if (node.is_leaf()) {
        found[node.key_at(index)] = {std::string(node.value_at(index)), node.expiry_at(index)};
      } else {
        collect(*nodes_.get(node.child_id(index)), false, found);
      }
    }
  }

  Random random_{0};
  MemoryNodes nodes_;
  Branches branches_;
  std::set<NodeId> freed_;
  Records records_;
  // Where each branch begins.
  std::set<std::string> seams_ = {""};
  int64_t dropped_rows_ = 0;
};

// --gtest_shuffle --gtest_repeat=N tries other seeds.
TEST_P(Model, RepackingChangesNoRow) {
  repacks_ = true;
  run(7);
}

TEST_P(Model, AgreesWithAMap) {
  const bool shuffled = GTEST_FLAG_GET(shuffle);
  run(shuffled ? testing::UnitTest::GetInstance()->random_seed() : 1);
}

INSTANTIATE_TEST_SUITE_P(Shapes, Model,
                         testing::Values(Shape{"TinyNodes", 150, 0}, Shape{"SmallNodes", 500, 0},
                                         Shape{"TinyNodesLargeRecords", 150, 0.03},
                                         Shape{"RealNodes", kDefaultNodeLimitBytes, 0.01},
                                         Shape{"RealNodesLargeRecords", kDefaultNodeLimitBytes,
                                               0.3}),
                         [](const auto& shape) { return shape.param.name; });

}  // namespace
}  // namespace roamtree::tree
