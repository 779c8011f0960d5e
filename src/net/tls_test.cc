#include "net/tls.h"

#include <gmock/gmock.h>

#include "base/clock.h"
#include "net/credentials.h"
#include "net/testing.h"

namespace roamtree::net {
namespace {

using ::testing::HasSubstr;

struct Tls : testing::Test {
  const TestAuthority authority;
  const std::shared_ptr<const TlsContext> server = authority.context(Role::kServer);
  const std::shared_ptr<const TlsContext> reader = authority.context(Role::kReadOnly);
};

TEST_F(Tls, EachSideLearnsWhoTheOtherIs) {
  const SessionPair link(*reader, *server);
  EXPECT_EQ(link.dialler.principal().value().role, Role::kServer);
  EXPECT_EQ(link.acceptor.principal().value().role, Role::kReadOnly);
  EXPECT_EQ(link.acceptor.principal().value().name, "ann");
}

TEST_F(Tls, OnlyAServerMayBeDialled) {
  const SessionPair link(*reader, *authority.context(Role::kOperator));
  EXPECT_FALSE(link.dialler.principal());
  EXPECT_THAT(link.dialler.fault(), HasSubstr("its certificate is not acceptable"));
}

TEST_F(Tls, RecordsMayComeInPiecesOfAnySize) {
  SessionPair link(*reader, *server);
  std::string sent;
  while (sent.size() < 3 * TlsSession::kRecordBytes) sent += std::to_string(sent.size());
  for (const size_t piece : {1, 7, 5000, 20'000}) {
    ASSERT_TRUE(link.dialler.encrypt(sent));
    EXPECT_THAT(std::string(link.dialler.output()), Not(HasSubstr(sent.substr(0, 16))));
    std::string received;
    std::string buffer(piece + TlsSession::kRecordBytes, '\0');
    while (!link.dialler.output().empty()) {
      const std::string_view input = link.dialler.output().substr(0, piece);
      received += link.acceptor.decrypt(input, buffer);
      link.dialler.consume_output(input.size());
    }
    EXPECT_EQ(received, sent);
  }
}

TEST_F(Tls, ALinkOutlivesItsKeys) {
  SessionPair link(*reader, *server);
  ASSERT_TRUE(link.dialler.encrypt("x"));
  const size_t record_bytes = link.dialler.output().size();
  carry(link.dialler, link.acceptor, link.buffer);
  int changes = 0;
  for (int i = 0; i < 140'000; i++) {
    ASSERT_TRUE(link.dialler.encrypt("x"));
    changes += link.dialler.output().size() > record_bytes;
    ASSERT_EQ(carry(link.dialler, link.acceptor, link.buffer), "x");
  }
  EXPECT_EQ(changes, 2);
}

TEST_F(Tls, AChangedOrRepeatedRecordEndsTheLink) {
  for (const bool repeats : {false, true}) {
    SessionPair link(*reader, *server);
    ASSERT_TRUE(link.dialler.encrypt("seat"));
    std::string record(link.dialler.output());
    if (repeats) {
      EXPECT_EQ(link.acceptor.decrypt(record, link.buffer), "seat");
    } else {
      record[6] ^= 1;
    }
    EXPECT_EQ(link.acceptor.decrypt(record, link.buffer), "");
    EXPECT_THAT(link.acceptor.fault(), HasSubstr("TLS failed"));
  }
}

TEST_F(Tls, UselessCredentialsAreNamedWhenTheyAreLoaded) {
  const auto problem = [](const std::filesystem::path& folder, Role needed = Role::kReadOnly) {
    return std::get<std::string>(TlsContext::load(folder, needed));
  };
  const Principal ann{Role::kReadWrite, "ann"};
  EXPECT_THAT(problem("/nowhere"), HasSubstr("/nowhere/ca.pem: No such file"));
  EXPECT_THAT(problem(authority.issue({.principal = ann, .life = -1s})), HasSubstr("has expired"));
  EXPECT_THAT(problem(authority.issue({ann}), Role::kServer), HasSubstr("the role read-write"));

  const TestAuthority other;
  const auto mixed = [&](const char* file) {
    std::filesystem::path folder = authority.issue({ann});
    std::filesystem::rename(other.issue({ann}) / file, folder / file);
    return folder;
  };
  EXPECT_THAT(problem(mixed(kKeyFile)), HasSubstr("the key of another certificate"));
  EXPECT_THAT(problem(mixed(kAuthorityFile)), HasSubstr("issuer"));
}

}  // namespace
}  // namespace roamtree::net
