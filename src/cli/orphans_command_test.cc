// backup-orphans, on real stores whose checkpoints are written by hand.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/era.h"
#include "cli/backup_file.h"
#include "cli/commands.h"
#include "cli/pinned_rows.h"
#include "group/owned_branches.h"
#include "replica/checkpoint.h"
#include "routing/routes.h"
#include "store/file.h"
#include "store/lmdb_layout.h"
#include "store/test_disks.h"

namespace roamtree::cli {
namespace {

using testing::HasSubstr;
using Rows = std::map<std::string, std::string>;

class Orphans : public testing::Test, public tree::NodeSource {
 protected:
  // Returns the path of its store.
  store::Path add(const KeyRange& range, uint64_t epoch, const Rows& rows,
                  const pb::IntentTable& intents = {}) {
    const GroupId id{++groups_};
    tree::Edit edit(*this, tree::Counters::first(id));
    tree::Branch branch = edit.create(range);
    for (const auto& [key, value] : rows) EXPECT_TRUE(edit.put(branch, {key, value, expiry}));
    pb::SavedGroup state = shared_state;
    state.mutable_config()->set_node_bytes(tree::kDefaultNodeLimitBytes);
    *state.mutable_intents() = intents;
    state.add_owned_branches()->set_epoch(epoch);
    group::save_branch(branch, *state.mutable_owned_branches(0)->mutable_branch());
    group::save_branch(edit.create({}), *state.mutable_request_id_table());
    const tree::Changes made = edit.finish();
    state.set_next_node(made.counters.next_node);
    state.set_next_version(made.counters.next_version);

    const replica::Checkpoint checkpoint{
        .raft = {.last = {raft::Term{1}, raft::Index{1}}, .membership = {.voters = {PeerId{1}}}},
        .node_totals = {.node_count = made.written.size(), .newest = made.written.back()->id()},
        .machine = state.SerializeAsString(),
        .cluster = 1,
        .group = id};
    store::Changes changes{.blob = checkpoint.blob()};
    for (const tree::NodeRef& node : made.written) changes.written.emplace_back(node->id(), node);
    std::unique_ptr<store::NodeStore> nodes;
    rig_.open(nodes, id);
    EXPECT_TRUE(rig_.checkpoint(*nodes, changes).ok());
    const store::Path path = rig_.path / "nodes" / std::to_string(groups_);
    std::filesystem::copy_file(path.string() + ".lmdb", path.string() + "-0.lmdb");
    std::ofstream(path.string() + "-0.entries").close();
    return path.string() + "-0.lmdb";
  }

  Rows back_up() {
    CLI::App app;
    add_orphans_command(app);
    testing::internal::CaptureStdout();
    testing::internal::CaptureStderr();
    EXPECT_NO_THROW(app.parse("backup-orphans " + (rig_.path / "nodes").string()));
    said = testing::internal::GetCapturedStderr();
    std::istringstream file(testing::internal::GetCapturedStdout());
    std::ofstream(backup_path()) << file.str();
    BackupReader reader(file, "The backup");
    file_header = reader.header();
    gaps = routing::to_ranges(reader.header().gaps());
    Rows rows;
    while (const pb::BackupBlock* block = reader.next()) {
      for (tree::RowReader packed(block->patch().rows()); const auto row = packed.next();) {
        rows.emplace(row->key, row->value);
        expiries.push_back(row->expiry);
      }
    }
    return rows;
  }

  std::string backup_path() const { return rig_.path / "backup"; }

  // For the orphans that are added.
  pb::SavedGroup shared_state;
  uint64_t expiry = tree::kNoExpiry;
  // Of the backup.
  pb::BackupHeader file_header;
  std::vector<uint64_t> expiries;
  std::string said;
  KeyRanges gaps;

 private:
  const tree::Node* get(NodeId /*id*/) override { return nullptr; }

  store::RealTestDisk rig_;
  uint32_t groups_ = 0;
};

TEST_F(Orphans, ARangeThatARescueEmptiedHidesNoRows) {
  add({}, 1, {{"a", "old"}, {"m", "old"}, {"n", "old"}, {"z", "old"}});
  add({"m", "p"}, first_of(Era{5}), {{"n", "new"}});
  // Within one era, an absent key has been deleted.
  add({"x", ""}, 2, {});
  EXPECT_EQ(back_up(), (Rows{{"a", "old"}, {"m", "old"}, {"n", "new"}}));
  EXPECT_THAT(said, HasSubstr("1 rows are from before a rescue"));
  EXPECT_THAT(gaps, testing::IsEmpty());
}

TEST_F(Orphans, AStoreThatWasPartedFromItsNoteIsSaved) {
  store::Path note = add({"b", "c"}, 1, {{"b", "1"}}).replace_extension(".entries");
  add({"m", "p"}, 1, {{"n", "2"}});
  const store::Path elsewhere = note.parent_path() / "1-1.entries";
  rename(note, elsewhere);
  EXPECT_EQ(back_up(), (Rows{{"b", "1"}, {"n", "2"}}));
  remove(elsewhere);
  EXPECT_EQ(back_up(), (Rows{{"b", "1"}, {"n", "2"}}));
}

TEST_F(Orphans, TheBackupClaimsOnlyTheKeysThatTheyHold) {
  add({"b", "c"}, 1, {{"b", "1"}});
  add({"m", "p"}, 1, {{"n", "2"}});
  EXPECT_EQ(back_up(), (Rows{{"b", "1"}, {"n", "2"}}));
  EXPECT_EQ(gaps, (KeyRanges{{"", "b"}, {"c", "m"}, {"p", ""}}));
}

TEST_F(Orphans, APinIsAppliedIfItsCommitIsThereAndOtherwiseNamed) {
  pb::IntentTable pins;
  for (const uint64_t attempt : {1, 2}) {
    pb::Pin& pin = *pins.add_pins();
    pin.set_key("seat" + std::to_string(attempt));
    pin.set_intent(attempt);
    pin.set_is_exclusive(true);
    pin.set_change(pb::Pin::PUT);
    pin.set_value("sold");
    pin.mutable_attempt()->set_id(attempt);
    pin.mutable_attempt()->set_deciding_key("order" + std::to_string(attempt));
  }
  pb::IntentTable commits;
  commits.add_commits()->set_attempt(1);
  commits.mutable_commits(0)->set_deciding_key("order1");
  commits.mutable_commits(0)->add_intents()->set_name(1);
  add({"", "order2"}, 1, {{"order1", "paid"}}, commits);
  add({"s", ""}, 1, {}, pins);
  EXPECT_EQ(back_up(), (Rows{{"order1", "paid"}, {"seat1", "sold"}}));
  EXPECT_THAT(said, HasSubstr(R"(set "seat2" to "sold". It took effect if its step on "order2")"));
  ASSERT_EQ(file_header.pins_size(), 1);
  EXPECT_EQ(file_header.pins(0).key(), "seat2");
}

TEST_F(Orphans, ARestoreAddsOnlyThePinsThatHaveCommitted) {
  pb::IntentTable pins;
  for (const auto change : {pb::Pin::PUT, pb::Pin::ERASE, pb::Pin::RETIME, pb::Pin::PUT}) {
    pb::Pin& pin = *pins.add_pins();
    pin.set_intent(pins.pins_size());
    pin.set_key(std::to_string(pin.intent()));
    pin.set_is_exclusive(true);
    pin.set_change(change);
    if (change == pb::Pin::PUT) pin.set_value("sold");
    pin.mutable_attempt()->set_deciding_key("order");
  }
  add({}, 1, {{"2", "held"}, {"3", "held"}, {"4", "held"}}, pins);
  back_up();
  CheckedBackup backup(std::vector{backup_path()}, /*shows_progress=*/false);
  apply_committed_pins({1, 2, 3}, backup);
  Rows rows;
  for (const RowSource next = backup.rows({}); const auto row = next();)
    rows[row->key] = row->value;
  EXPECT_EQ(rows, (Rows{{"1", "sold"}, {"3", "held"}, {"4", "held"}}));
}

TEST_F(Orphans, AShiftOfHoldsThatWasUnderWayIsFinished) {
  expiry = 5000;
  shared_state.set_shift_ms(400);
  shared_state.set_shift_from_key("m");
  add({}, 1, {{"a", "held"}, {"m", "held"}, {"z", "held"}});
  back_up();
  EXPECT_THAT(expiries, testing::ElementsAre(5000, 5400, 5400));
}

// A file that is cut short loses LMDB's list of free pages and some of its index, which a commit
// writes last.
TEST_F(Orphans, SoundLeavesAreFoundWithoutTheIndexOrTheListOfFreePages) {
  Rows rows;
  for (int row = 10'000; row < 13'000; row++) rows[std::to_string(row)] = std::string(1000, 'v');
  const store::Path path = add({}, 1, rows);
  std::string bytes = store::contents_of(path);
  using store::lmdb::Meta;
  const Meta meta =
      std::ranges::max({tree::load<Meta>(bytes.data()), tree::load<Meta>(&bytes[tree::kPageBytes])},
                       {}, &Meta::transaction);
  size_t leaves = 0;
  for (size_t at = 0; at < bytes.size(); at += tree::kPageBytes) {
    const auto header = tree::load<store::lmdb::PageHeader>(&bytes[at]);
    const bool is_full_leaf = header.kind == store::lmdb::Kind::kLeaf && header.lower > 100;
    // The first names the checkpoint's record.
    if (header.number == meta.free.root || (is_full_leaf && leaves++ > 0)) {
      bytes.replace(at, tree::kPageBytes, tree::kPageBytes, '\0');
    }
  }
  ASSERT_GT(leaves, 2);
  store::overwrite(path, bytes);
  EXPECT_TRUE(back_up() == rows);
  EXPECT_THAT(said, HasSubstr("may lack rows or have old ones"));
}

}  // namespace
}  // namespace roamtree::cli
