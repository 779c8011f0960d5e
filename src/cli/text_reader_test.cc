#include "cli/text_reader.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <sstream>

#include "cli/failure.h"

namespace roamtree::cli {
namespace {

using namespace std::literals;
using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

std::vector<std::string> lines_of(const std::string& bytes) {
  std::istringstream input(bytes);
  TextReader reader(input, "the file", 100);
  std::vector<std::string> lines;
  while (const auto line = reader.next()) lines.emplace_back(*line);
  return lines;
}

std::string utf16(std::u16string_view text, bool is_big_endian) {
  std::string bytes;
  for (const char16_t unit : text) {
    bytes += static_cast<char>(is_big_endian ? unit >> 8 : unit);
    bytes += static_cast<char>(is_big_endian ? unit : unit >> 8);
  }
  return bytes;
}

TEST(TextReader, AFileAsPeopleSaveItReadsLikeACleanOne) {
  for (const std::string& file :
       {"a\né\n"s, "a\r\né\r\n"s, "a\ré\r"s, "a\r\r\né\n"s, "\na\n\t\t\n  \r\né\n\n"s,
        "\ufeffa\n\ufeffé"s, utf16(u"\ufeffa\r\né\r\n", false), utf16(u"\ufeffa\né\n", true)}) {
    EXPECT_THAT(lines_of(file), ElementsAre("a", "é")) << file;
  }
}

TEST(TextReader, ACharacterOrALineEndMayLieAcrossTwoBlocks) {
  constexpr size_t kLines = 20'000;
  for (size_t shift = 0; shift < 4; shift++) {
    std::u16string text = u"\ufeff" + std::u16string(shift, u'\n');
    for (size_t line = 0; line < kLines; line++) text += u"\U0001F3AB\r\n";
    EXPECT_EQ(lines_of(utf16(text, false)), std::vector(kLines, "\U0001F3AB"s));
  }
}

TEST(TextReader, NamesTheLineAndTheCause) {
  const std::pair<std::string, const char*> cases[] = {
      {"a\nZ\xfcrich\n", "UTF-8"},
      {"a\nb\0\n"s, "UTF-16"},
      {"a\nb\rc\n", "carriage return"},
      {"a\rb\n", "carriage return"},
      {"\n" + std::string(101, 'x'), "too long"},
      {utf16(u"\ufeffa\nb", false) + "x", "UTF-8"}};
  for (const auto& bad : cases) {
    EXPECT_THAT([&] { lines_of(bad.first); },
                ThrowsMessage<Failure>(AllOf(HasSubstr("line 2 "), HasSubstr(bad.second))));
  }
}

}  // namespace
}  // namespace roamtree::cli
