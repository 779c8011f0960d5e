#include "roamtree/rows.h"

#include <gtest/gtest.h>

#include <type_traits>
#include <utility>

namespace roamtree {
namespace {

TEST(Rows, HoldWhatWasAddedWhateverWasReserved) {
  const std::vector<Row> added = {
      {"a", ""}, {std::string(100, 'b'), "held", WallTime{}}, {"c", std::string(1000, 'v')}};
  for (const size_t bytes : {0, 50, 5000}) {
    Rows rows;
    for (const Row& row : added) {
      rows.reserve(2, bytes);
      rows.push_back({row.key, row.value, row.expires_at});
    }
    EXPECT_EQ(std::vector<Row>(rows.begin(), rows.end()), added);
    EXPECT_EQ(rows, Rows(added));
    EXPECT_NE(rows, Rows({added[0], added[1]}));
  }
}

TEST(Rows, AViewSurvivesAMoveHoweverShortItIs) {
  Rows rows = {{"a", "1"}};
  const RowView row = rows.front();
  const Rows moved = std::exchange(rows, {{"b", "2"}});
  EXPECT_EQ(row, (RowView{"a", "1"}));
}

template <typename Sequence>
constexpr bool kGivesARow = requires {
  std::declval<Sequence>()[0];
}
|| requires { std::declval<Sequence>().front(); }
|| requires { std::declval<Sequence>().back(); };

// Each of these was correct while a scan returned a vector of Row.
TEST(Rows, CodeThatWouldReadFreedMemoryDoesNotCompile) {
  const auto key_of = [](const Row& row) { return std::string_view(row.key); };
  EXPECT_FALSE((std::is_invocable_v<decltype(key_of), RowView>));
  const auto first_of = [](const std::vector<Row>& rows) -> const Row& { return rows.front(); };
  EXPECT_FALSE((std::is_invocable_v<decltype(first_of), Rows&>));
  // As in: auto key = client.scan({}).rows[0].key;
  EXPECT_FALSE(kGivesARow<Rows>);
  EXPECT_TRUE(kGivesARow<Rows&>);
}

}  // namespace
}  // namespace roamtree
