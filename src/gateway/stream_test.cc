#include "gateway/stream.h"

#include <gtest/gtest.h>
#include <openssl/kdf.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>
#include <vector>

#include "net/testing.h"

namespace roamtree::gateway {
namespace {

using Bytes = std::vector<unsigned char>;

// Makes a client's requests to renegotiate, under TLS 1.2 with AES-128-GCM. OpenSSL itself would
// wait for the answer to the first.
class Renegotiations {
 public:
  explicit Renegotiations(const SSL& client) {
    const std::string_view label = "key expansion";
    Bytes seed(label.begin(), label.end());
    for (const auto get_random : {SSL_get_server_random, SSL_get_client_random}) {
      seed.resize(seed.size() + SSL3_RANDOM_SIZE);
      get_random(&client, &seed[seed.size() - SSL3_RANDOM_SIZE], SSL3_RANDOM_SIZE);
    }
    Bytes secret(SSL3_MASTER_SECRET_SIZE);
    SSL_SESSION_get_master_key(SSL_get_session(&client), secret.data(), secret.size());
    const std::shared_ptr<EVP_PKEY_CTX> derivation(EVP_PKEY_CTX_new_id(EVP_PKEY_TLS1_PRF, nullptr),
                                                   EVP_PKEY_CTX_free);
    EVP_PKEY_derive_init(derivation.get());
    EVP_PKEY_CTX_set_tls1_prf_md(derivation.get(), EVP_sha256());
    EVP_PKEY_CTX_set1_tls1_prf_secret(derivation.get(), secret.data(), SSL3_MASTER_SECRET_SIZE);
    EVP_PKEY_CTX_add1_tls1_prf_seed(derivation.get(), seed.data(), static_cast<int>(seed.size()));
    size_t size = keys_.size();
    EVP_PKEY_derive(derivation.get(), keys_.data(), &size);
  }

  Bytes next() {
    sequence_++;
    const auto high = static_cast<unsigned char>(sequence_ >> 8);
    const auto low = static_cast<unsigned char>(sequence_);
    const Bytes hello = {SSL3_MT_CLIENT_HELLO, 0, 0, 0};
    const Bytes nonce = {keys_[32], keys_[33], keys_[34], keys_[35], 0, 0, 0, 0, 0, 0, high, low};
    const Bytes covered = {0, 0, 0, 0, 0, 0, high, low, SSL3_RT_HANDSHAKE, 3, 3, 0, 4};
    // The header and the sequence number, and then room for the hello and a tag of 16 bytes.
    Bytes record = {SSL3_RT_HANDSHAKE, 3, 3, 0, 28, 0, 0, 0, 0, 0, 0, high, low};
    record.resize(33);
    int size = 0;
    EVP_EncryptInit(cipher_.get(), EVP_aes_128_gcm(), keys_.data(), nonce.data());
    EVP_EncryptUpdate(cipher_.get(), nullptr, &size, covered.data(), 13);
    EVP_EncryptUpdate(cipher_.get(), &record[13], &size, hello.data(), 4);
    EVP_EncryptFinal_ex(cipher_.get(), &record[17], &size);
    EVP_CIPHER_CTX_ctrl(cipher_.get(), EVP_CTRL_GCM_GET_TAG, 16, &record[17]);
    return record;
  }

 private:
  // The client's key, the server's, and the first four bytes of each one's nonces.
  std::array<unsigned char, 40> keys_{};
  uint16_t sequence_ = 0;
  std::shared_ptr<EVP_CIPHER_CTX> cipher_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
};

TEST(Stream, BreaksWhenAlertsPileUpUnsent) {
  const net::TestAuthority authority;
  Settings settings;
  settings.tls =
      authority.issue({.principal = {Role::kReadWrite, "gateway"}, .hosts = {"localhost"}});
  const TlsContext context = std::get<TlsContext>(make_tls_context(settings));
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
  net::HandshakeWorker worker([] {});
  Stream stream(net::Descriptor(ends[0]), *context, worker, "host", 1);
  std::vector<char> buffer(64 << 10);
  const auto read = [&] {
    stream.note_event(EPOLLIN, Instant{});
    stream.read(buffer, 4096);
  };

  const net::Descriptor socket(ends[1]);
  const TlsContext clients(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  SSL_CTX_set_max_proto_version(clients.get(), TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(clients.get(), "ECDHE-ECDSA-AES128-GCM-SHA256");
  const std::shared_ptr<SSL> client(SSL_new(clients.get()), SSL_free);
  SSL_set_fd(client.get(), socket.get());
  while (SSL_connect(client.get()) != 1) {
    read();
    stream.write("");
    ASSERT_FALSE(stream.is_broken());
  }

  // Each is refused with an alert of 31 bytes. Nothing is written, as if the socket were full.
  Renegotiations renegotiations(*client);
  int asked = 0;
  for (; asked < 4000 && !stream.is_broken(); asked++) {
    const Bytes record = renegotiations.next();
    ASSERT_EQ(send(socket.get(), record.data(), record.size(), 0), std::ssize(record));
    read();
  }
  EXPECT_GT(asked, 1000);
  EXPECT_TRUE(stream.is_broken());
}

TEST(Delivery, AResetThatClearsTheCountsWhileTheyAreReadIsNoAcknowledgement) {
  for (const uint8_t later_state : {TCP_ESTABLISHED, TCP_CLOSE}) {
    uint8_t state = TCP_ESTABLISHED;
    const Delivery delivery = delivery_of(-1, [&](int) {
      tcp_info info{};
      info.tcpi_state = std::exchange(state, later_state);
      return info;
    });
    EXPECT_EQ(delivery.has_unacknowledged, later_state == TCP_CLOSE);
  }
}

TEST(Arrival, AConnectionIsDatedFromBeforeAHandshakeWhoseEndWasLost) {
  const Instant now(10s);
  EXPECT_EQ((Arrival{.age = 210ms, .round_trip = 200ms}.connected_at(now, now - 1ms)), now - 210ms);
  EXPECT_EQ((Arrival{.age = 11ms, .round_trip = 1ms}.connected_at(now, now - 3ms)), now - 3ms);
  EXPECT_EQ((Arrival{.age = 80ms, .round_trip = 70ms}.connected_at(now, now - 3ms)), now - 3ms);
}

}  // namespace
}  // namespace roamtree::gateway
