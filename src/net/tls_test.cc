#include "net/tls.h"

#include <gmock/gmock.h>
#include <openssl/ssl.h>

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
  while (sent.size() < 3 * kRecordBytes) sent += std::to_string(sent.size());
  for (const size_t piece : {1, 7, 5000, 20'000}) {
    link.dialler.encrypt(sent);
    EXPECT_THAT(std::string(link.dialler.output()), Not(HasSubstr(sent.substr(0, 16))));
    std::string received;
    std::string buffer(piece + kRecordBytes, '\0');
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
  link.dialler.encrypt("x");
  const size_t record_bytes = link.dialler.output().size();
  carry(link.dialler, link.acceptor, link.buffer);
  int changes = 0;
  for (int i = 0; i < 140'000; i++) {
    link.dialler.encrypt("x");
    changes += link.dialler.output().size() > record_bytes;
    ASSERT_EQ(carry(link.dialler, link.acceptor, link.buffer), "x");
  }
  EXPECT_EQ(changes, 2);
}

// The other end of a session, with OpenSSL's own records.
class OpenSslPeer {
 public:
  OpenSslPeer(const std::filesystem::path& credentials, TlsSession& session, bool accepts)
      : session_(session) {
    EXPECT_EQ(load_credentials(*context_, credentials), std::nullopt);
    ssl.reset(SSL_new(context_.get()));
    SSL_set_bio(ssl.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    (accepts ? SSL_set_accept_state : SSL_set_connect_state)(ssl.get());
    for (int round = 0; round < 3; round++) {
      read();
      write("");
    }
  }

  // Returns what OpenSSL makes of the session's output.
  std::string read() {
    const std::string_view output = session_.output();
    BIO_write(SSL_get_rbio(ssl.get()), output.data(), static_cast<int>(output.size()));
    session_.consume_output(output.size());
    std::string all;
    std::string part(kRecordBytes, '\0');
    for (size_t size = 0; SSL_read_ex(ssl.get(), part.data(), part.size(), &size) == 1;) {
      all.append(part, 0, size);
    }
    return all;
  }

  // Returns what the session makes of OpenSSL's output.
  std::string write(std::string_view bytes) {
    if (!bytes.empty()) SSL_write(ssl.get(), bytes.data(), static_cast<int>(bytes.size()));
    std::string output(BIO_ctrl_pending(SSL_get_wbio(ssl.get())), '\0');
    BIO_read(SSL_get_wbio(ssl.get()), output.data(), static_cast<int>(output.size()));
    std::string buffer(output.size() + kRecordBytes, '\0');
    return std::string(session_.decrypt(output, buffer));
  }

  std::unique_ptr<SSL, void (*)(SSL*)> ssl{nullptr, SSL_free};

 private:
  TlsSession& session_;
  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context_{SSL_CTX_new(TLS_method()), SSL_CTX_free};
};

TEST_F(Tls, RecordsAgreeWithOpenSslsThroughPaddingAndChangesOfKey) {
  using enum TlsSession::Side;
  for (const TlsSession::Side side : {kDialler, kAcceptor}) {
    TlsSession session(*server, side);
    OpenSslPeer peer(authority.issue({{Role::kServer, "bob"}}), session, side == kDialler);
    ASSERT_EQ(session.principal().value().name, "bob");
    SSL_set_block_padding(peer.ssl.get(), 256);
    for (const size_t size : {size_t{1}, size_t{300}, kRecordBytes, 3 * kRecordBytes + 1}) {
      const std::string sent = std::string(size - 1, 's') + '\0';
      SSL_key_update(peer.ssl.get(), SSL_KEY_UPDATE_REQUESTED);
      EXPECT_EQ(peer.write(sent), sent);
      session.encrypt(sent);
      EXPECT_EQ(session.output()[4], 5 + 1 + 16)
          << "The key update that was asked for comes first.";
      EXPECT_EQ(peer.read(), sent);
    }
    // Enough for the second byte of a record's number to count.
    for (int count = 0; count < 300; count++) session.encrypt("x");
    EXPECT_EQ(peer.read(), std::string(300, 'x'));
    SSL_shutdown(peer.ssl.get());
    peer.write("");
    EXPECT_EQ(session.fault(), "it said goodbye");
  }
}

TEST_F(Tls, AChangeToAnyByteOfARecordLetsNothingThrough) {
  const TrafficSecret secret{1};
  std::string records;
  TlsRecords sender(secret, {});
  sender.encrypt("seat", records);
  const size_t first_bytes = records.size();
  sender.encrypt("row", records);
  std::string buffer(records.size() + kRecordBytes, '\0');
  EXPECT_EQ(TlsRecords({}, secret).decrypt(records, buffer), "seatrow");
  for (size_t byte = 0; byte < first_bytes; byte++) {
    std::string changed = records;
    changed[byte] ^= 1;
    EXPECT_EQ(TlsRecords({}, secret).decrypt(changed, buffer), "") << byte;
  }
}

TEST_F(Tls, AChangedOrRepeatedRecordEndsTheLink) {
  for (const bool repeats : {false, true}) {
    SessionPair link(*reader, *server);
    link.dialler.encrypt("seat");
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
