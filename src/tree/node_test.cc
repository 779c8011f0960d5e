#include "tree/node.h"

#include <gmock/gmock.h>
#include <xxhash.h>

#include <thread>

#include "tree/node_builder.h"
#include "tree/rows.h"
#include "tree/testing.h"

namespace roamtree::tree {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

NodeRef seats() {
  const Row rows[] = {{"seat-b", "1"}, {"seat-d", "", 300}, {"seat-dd", "3", 200}};
  return Node::lone_leaf({"s", "t"}, rows, NodeId{7}, 9);
}

std::string with_checksum_renewed(std::string bytes) {
  put_fixed(&bytes[bytes.size() - 8], XXH3_64bits(bytes.data(), bytes.size() - 8));
  return bytes;
}

std::string_view why_refused(std::string_view bytes) {
  std::string_view why = "accepted";
  Node::parse(bytes, &why);
  return why;
}

TEST(Node, WithAnExpiryTimeOfZeroGivesSoundRows) {
  const Row rows[] = {{"a", "1"}, {"b", "2", 'x'}, {"c", "3"}};
  std::string bytes(Node::lone_leaf({}, rows)->bytes());
  bytes[bytes.find("bx2") + 1] = 0;
  const NodeRef leaf = Node::parse(with_checksum_renewed(bytes));
  std::string packed;
  RowWriter(packed).add_leaf(*leaf, "", "", Direction::kForwards);
  EXPECT_EQ(count_sorted_rows(packed), 3);
}

// Disks hold these bytes. To change them, change the format's number and its document.
TEST(Node, WithoutSomeRowsIsWhatBuildingTheRestGives) {
  const Row rows[] = {{"ka", "1"},    {"kb", "22", 5}, {"kc", "", 6},
                      {"kd", "4", 9}, {"ke", "5", 7},  {"kf", "6"}};
  const Row rest[] = {rows[0], rows[3], rows[5]};
  const uint16_t erased[] = {1, 2, 4};
  const NodeRef made = NodeBuilder::without(*Node::lone_leaf({"a", "z"}, rows), erased, 8);
  const NodeRef built = Node::lone_leaf({"a", "z"}, rest, kNoNode, 8);
  EXPECT_EQ(made->bytes(), built->bytes());
  EXPECT_EQ(made->summary(), built->summary());
}

TEST(Node, HasTheDocumentedBytes) {
  const std::string expected =
      "\x01\x00\x03\x00\x01\x00\x01\x00"
      "\x07\0\0\0\0\0\0\0\x09\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x05\x00"
      "stseat-"
      "\x00\x00\x03\x00\x07\x00\x0d\x00"
      "\x0c"
      "b1"
      "\x0d"
      "d\xac\x02"
      "\x0f"
      "dd\xc8\x01"
      "3"
      "checksum"s;
  EXPECT_EQ(seats()->bytes(), with_checksum_renewed(expected));
}

TEST(Node, FindsRowsAndTheGapsBetweenThem) {
  const NodeRef leaf = Node::parse(seats()->bytes());
  EXPECT_EQ(leaf->find("seat-d"), (Row{"seat-d", "", 300}));
  for (const char* absent : {"", "s", "seat-", "seat-c", "seat-e", "z"}) {
    EXPECT_FALSE(leaf->find(absent)) << absent;
  }
  EXPECT_EQ(leaf->floor({"s"}), std::nullopt);
  EXPECT_EQ(leaf->floor({"seat-b", true}), std::nullopt);
  EXPECT_EQ(leaf->floor({"seat-d"}), 1U);
  EXPECT_EQ(leaf->floor({"seat-d", true}), 0U);
  EXPECT_EQ(leaf->floor({"sz"}), 2U);
  EXPECT_EQ(leaf->floor({"", true}), 2U);
  EXPECT_EQ(leaf->summary(), (Summary{1, 1, 200}));
}

TEST(Node, TheEmptyKeyIsARow) {
  const Row rows[] = {{"", "first"}, {"a", "second"}};
  const NodeRef leaf = Node::parse(Node::lone_leaf({}, rows)->bytes());
  EXPECT_EQ(leaf->find("")->value, "first");
  EXPECT_EQ(leaf->floor({"a", true}), 0U);
}

TEST(Node, ALoneLeafRefusesWhatItCannotHold) {
  const std::string large(kMaxRowValueBytes, 'v');
  const std::vector<std::vector<Row>> cases = {
      {{"c"}, {"b"}}, {{"b"}, {"b"}}, {{"a"}}, {{"d"}}, {{"b", large}, {"c", large}}};
  for (const auto& rows : cases) EXPECT_FALSE(Node::lone_leaf({"b", "d"}, rows));
}

NodeRef read_back_from(std::string_view bytes, bool is_vouched_for = true) {
  return Node::read_back(bytes.size(), [&](std::span<char> into) {
    std::ranges::copy(bytes, into.begin());
    return is_vouched_for;
  });
}

TEST(Node, IsReadBackOnlyIfItsStoreVouchesForIt) {
  const NodeRef stored = seats();
  const NodeRef read = read_back_from(stored->bytes());
  ASSERT_TRUE(read);
  EXPECT_EQ(read->bytes(), stored->bytes());
  EXPECT_EQ(read->summary(), stored->summary());
  EXPECT_FALSE(read_back_from(stored->bytes(), /*is_vouched_for=*/false));
}

TEST(Node, RefusesEveryFlippedBitAndEveryTruncation) {
  const std::string bytes(seats()->bytes());
  for (size_t bit = 0; bit < bytes.size() * 8; ++bit) {
    std::string damaged = bytes;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
    EXPECT_FALSE(Node::parse(damaged)) << bit;
    EXPECT_FALSE(Node::parse(bytes.substr(0, bit / 8))) << bit;
    EXPECT_FALSE(read_back_from(damaged)) << bit;
    EXPECT_FALSE(read_back_from(bytes.substr(0, bit / 8))) << bit;
  }
}

TEST(Node, RefusesLiesWithARightChecksum) {
  const auto lie = [](std::string_view from, std::string_view to) {
    std::string bytes(seats()->bytes());
    return why_refused(with_checksum_renewed(bytes.replace(bytes.find(from), from.size(), to)));
  };
  EXPECT_THAT(lie("\x01", "\x02"), HasSubstr("newer"));
  EXPECT_THAT(lie("\x03", "\x7f"), HasSubstr("past its end"));
  EXPECT_THAT(lie("\x07\x00\x0d"s, "\x02\x00\x0d"s), HasSubstr("offsets"));
  EXPECT_THAT(lie("\x0c", "\x02"), HasSubstr("size is wrong"));
  EXPECT_THAT(lie("\x0c", "\x7c"), HasSubstr("cut short"));
  EXPECT_THAT(lie("\xac\x02", "\xac\x82"), HasSubstr("expiry"));
  EXPECT_THAT(lie("b1", "d1"), HasSubstr("keys are out of order"));
  EXPECT_THAT(lie("st", "ts"), HasSubstr("fences are out of order"));
  EXPECT_THAT(lie("st", "rs"), HasSubstr("outside"));
  EXPECT_THAT(lie("st", "tu"), HasSubstr("outside"));
  EXPECT_THAT(lie("\x01\x00"s, "\x01\x01"), HasSubstr("child"));
}

TEST(Node, AChildComesWithItsFences) {
  TestTree tree;
  tree.load(pack_held_seats(0, 1000));
  const Node& root = *tree.nodes.get(tree.branch.root);
  for (const Node* leaf : tree.level(0)) {
    for (const Position at : {Position{leaf->low()}, Position{leaf->high(), true}}) {
      const Child child = root.child_for(at);
      EXPECT_EQ(child.id, leaf->id());
      EXPECT_EQ(child.range, (KeyRange{std::string(leaf->low()), std::string(leaf->high())}));
    }
  }
}

// For the thread and leak sanitizers.
TEST(Node, MayBeReleasedByAnyThread) {
  NodeRef leaf = seats();
  const auto share = [](const NodeRef& own) {
    for (int n = 0; n < 10'000; ++n) ASSERT_EQ(NodeRef(own)->version(), 9U);
  };
  const std::jthread first(share, leaf);
  const std::jthread second(share, std::move(leaf));
}

}  // namespace
}  // namespace roamtree::tree
