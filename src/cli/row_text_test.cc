#include "cli/row_text.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <sstream>

#include "base/keys.h"
#include "cli/failure.h"

namespace roamtree::cli {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

std::vector<Row> read_rows(const std::string& text) {
  std::istringstream input(text);
  RowReader reader(input, "the file");
  std::vector<Row> rows;
  while (std::optional<Row> row = reader.next()) rows.push_back(std::move(*row));
  return rows;
}

TEST(RowText, EveryByteAndTheLargestRowSurvive) {
  std::string every_byte;
  for (int byte = 0; byte < 256; byte++) every_byte += static_cast<char>(byte);
  const Row mixed{every_byte, every_byte};
  const Row largest{std::string(kMaxKeyBytes, '\0'), std::string(kMaxValueBytes, '\xff')};
  EXPECT_THAT(read_rows(format_row(mixed) + format_row(largest)), ElementsAre(mixed, largest));
}

TEST(RowText, TakesWhatPeopleWriteByHand) {
  EXPECT_THAT(read_rows("caf\xc3\xa9\t\nlast\t\\xFF\n"),
              ElementsAre(Row{"caf\xc3\xa9", ""}, Row{"last", "\xff"}));
}

TEST(RowText, ALineThatIsCutShortAnywhereIsRefused) {
  const std::string line = "seat\tanne\texpires=1800000000000\n";
  for (size_t length = 1; length < line.size(); length++) {
    EXPECT_THAT([&] { read_rows(line + line.substr(0, length)); },
                ThrowsMessage<Failure>(HasSubstr("cut short")))
        << length;
  }
}

TEST(RowText, NamesTheBadLineAndItsFault) {
  const std::pair<std::string, const char*> cases[] = {
      {"a,b", "no tab"},
      {"a\tb\tc", "second tab"},
      {"a\tb\rc", "carriage return"},
      {"a\\n\tb", "backslash"},
      {"a\tb\\x4", "backslash"},
      {"a\t\\x4g", "backslash"},
      {"\tb", "key of 0 bytes"},
      {std::string(kMaxKeyBytes + 1, 'k') + "\tb", "key of 1025 bytes"},
      {"a\t" + std::string(kMaxValueBytes + 1, 'v'), "value of 16385 bytes"},
      {std::string(1 << 20, 'x'), "too long"}};
  for (const auto& bad : cases) {
    EXPECT_THAT([&] { read_rows("good\trow\n" + bad.first + "\n"); },
                ThrowsMessage<Failure>(AllOf(HasSubstr("line 2 "), HasSubstr(bad.second))));
  }
}

}  // namespace
}  // namespace roamtree::cli
