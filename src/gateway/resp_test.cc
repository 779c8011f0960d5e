#include "gateway/resp.h"

#include <gmock/gmock.h>

namespace roamtree::gateway {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

constexpr size_t kLimit = 100;

std::string fault_of(std::string_view stream) {
  RequestReader reader;
  reader.feed(stream);
  EXPECT_FALSE(reader.next(kLimit));
  return reader.fault();
}

std::vector<Words> commands_of(std::string_view stream, size_t piece) {
  RequestReader reader;
  std::vector<Words> commands;
  for (size_t at = 0; at < stream.size(); at += piece) {
    reader.feed(stream.substr(at, piece));
    do {
      if (reader.is_beyond_limits()) reader.skip_command();
      while (const auto words = reader.next(kLimit)) commands.push_back(*words);
    } while (reader.is_beyond_limits());
  }
  return commands;
}

TEST(RequestReader, ReadsTheSameCommandsHoweverTheStreamIsCut) {
  const std::string stream =
      "*3\r\n$3\r\nSET\r\n$4\r\n\r\n\0$\r\n$0\r\n\r\n*0\r\n\r\n GET \tk\r\nPING\n"s;
  const std::vector<Words> expected = {{"SET", "\r\n\0$"s, ""}, {"GET", "k"}, {"PING"}};
  for (size_t piece = 1; piece <= stream.size(); piece++) {
    EXPECT_EQ(commands_of(stream, piece), expected) << piece;
  }
}

TEST(RequestReader, RefusesALongCommandBeforeItsBytesHaveCome) {
  EXPECT_THAT(fault_of("*1\r\n$101\r\n"), HasSubstr("over 100 bytes"));
  EXPECT_THAT(fault_of("*2\r\n$50\r\n" + std::string(50, 'x') + "\r\n$50\r\n"), HasSubstr("over"));
  EXPECT_THAT(fault_of("*1000000\r\n$4\r\nMGET\r\n"), HasSubstr("arguments"));
  EXPECT_THAT(fault_of(std::string(kLimit, 'x')), HasSubstr("a line of over"));
}

TEST(RequestReader, KeepsItsPlaceAfterASkippedCommand) {
  const std::string stream = "*3\r\n" + reply::bulk("SET") + reply::bulk(std::string(kLimit, '*')) +
                             reply::bulk("DEL k\r\n") + "SET k 'v'\n*1\r\n" + reply::bulk("PING");
  for (size_t piece = 1; piece <= stream.size(); piece++) {
    EXPECT_EQ(commands_of(stream, piece), std::vector<Words>(1, {"PING"})) << piece;
  }
}

TEST(RequestReader, RefusesWhatIsNotTheProtocol) {
  for (const char* stream :
       {"*-1\r\n", "*\r\n", "*1x\r\n", "*1\r\n$-1\r\n", "*1\r\n:1\r\n", "*1\r\n$1\r\nab\r\n",
        "*1\r\n$18446744073709551615\r\n", "SET k \"a b\"\r\n"}) {
    EXPECT_NE(fault_of(stream + "PING\r\n"s), "") << stream;
  }
}

}  // namespace
}  // namespace roamtree::gateway
