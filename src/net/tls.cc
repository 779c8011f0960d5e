#include "net/tls.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <charconv>
#include <utility>

#include "base/check.h"
#include "base/ids.h"
#include "net/credentials.h"

namespace roamtree::net {
namespace {

// What a stranger can make a process keep before it has proved anything.
constexpr long kMostCertificateBytes = 16 << 10;
// What an idle link may keep, so that ordinary packets cost no allocation.
constexpr size_t kKeptBytes = 8 << 10;

// Called for each certificate of a chain, the holder's last.
int check_role(int is_trusted, X509_STORE_CTX* chain) {
  if (is_trusted == 0 || X509_STORE_CTX_get_error_depth(chain) > 0) return is_trusted;
  const auto* ssl =
      static_cast<SSL*>(X509_STORE_CTX_get_ex_data(chain, SSL_get_ex_data_X509_STORE_CTX_idx()));
  const std::optional<Role> role = role_of(*X509_STORE_CTX_get_current_cert(chain));
  if (SSL_is_server(ssl) != 0 ? role.has_value() : role == Role::kServer) return 1;
  X509_STORE_CTX_set_error(chain, X509_V_ERR_INVALID_PURPOSE);
  return 0;
}

Principal principal_of(const X509& certificate) {
  std::array<char, 256> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), NID_commonName, name.data(),
                            name.size());
  return {role_of(certificate).value(), name.data()};
}

std::string explain(std::string_view failure) {
  return fmt::format("TLS failed ({}); check that program and the network on the way", failure);
}

std::string explain_alert(int alert, TlsSession::Side side) {
  if (alert == SSL_AD_CLOSE_NOTIFY) return "it said goodbye";
  const std::string_view words = SSL_alert_desc_string_long(alert);
  if (side == TlsSession::Side::kAcceptor) return explain(words);
  return fmt::format("it refused these credentials ({}); use some from its own authority", words);
}

std::string explain_handshake(const SSL& ssl, TlsSession::Side side) {
  const int reason = ERR_GET_REASON(ERR_peek_error());
  const std::string words = take_openssl_error();
  if (const long verdict = SSL_get_verify_result(&ssl); verdict != X509_V_OK) {
    return fmt::format(
        "its certificate is not acceptable here ({}); check who issued each side's, "
        "for what role, and until when",
        X509_verify_cert_error_string(verdict));
  }
  if (reason == SSL_R_WRONG_VERSION_NUMBER) {
    return "it does not use TLS; give credentials to both sides, or to neither";
  }
  const int alert = reason - SSL_AD_REASON_OFFSET;
  return alert >= 0 && alert <= UINT8_MAX ? explain_alert(alert, side) : explain(words);
}

}  // namespace

// OpenSSL's part of a session. It reads from `input`, writes to `output`, and leaves the secrets.
struct TlsSession::Handshake {
  Handshake(SSL_CTX& context, std::string& to);
  Handshake(const Handshake&) = delete;
  ~Handshake() { OPENSSL_cleanse(secrets.data(), sizeof secrets); }

  static const BIO_METHOD* method();
  static void note_secret(const SSL* ssl, const char* line);

  std::string_view input;
  std::string& output;
  // The secrets that each side writes with, indexed by Side.
  std::array<std::optional<TrafficSecret>, 2> secrets;
  const std::unique_ptr<SSL, void (*)(SSL*)> ssl;
};

TlsContext::TlsContext() : context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  SSL_CTX* context = context_.get();
  RT_CHECK(context != nullptr);
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, kCipherSuite);
  SSL_CTX_set_keylog_callback(context, TlsSession::Handshake::note_secret);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, check_role);
  SSL_CTX_set_max_cert_list(context, kMostCertificateBytes);
  // Nothing is resumed, so every link has had its certificate checked.
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // The other side has the authority's certificate, and would only spend time parsing it.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_RELEASE_BUFFERS);
}

std::variant<std::shared_ptr<const TlsContext>, std::string> TlsContext::load(
    const std::filesystem::path& credentials, Role needed) {
  const std::shared_ptr<TlsContext> loaded(new TlsContext);
  if (auto problem = load_credentials(*loaded->context_, credentials)) return *problem;
  loaded->role_ = role_of(*SSL_CTX_get0_certificate(loaded->context_.get())).value();
  if (loaded->role_ >= needed) return loaded;
  return fmt::format("The credentials in {} have the role {}; use some with the role {}.",
                     credentials.string(), name_of(loaded->role_), name_of(needed));
}

const BIO_METHOD* TlsSession::Handshake::method() {
  static const BIO_METHOD* const made = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "roamtree");
    BIO_meth_set_read_ex(method, [](BIO* bio, char* into, size_t most, size_t* taken) {
      std::string_view& rest = static_cast<Handshake*>(BIO_get_data(bio))->input;
      *taken = rest.copy(into, most);
      rest.remove_prefix(*taken);
      BIO_clear_retry_flags(bio);
      if (*taken == 0) BIO_set_retry_read(bio);
      return *taken > 0 ? 1 : 0;
    });
    BIO_meth_set_write_ex(method, [](BIO* bio, const char* bytes, size_t size, size_t* taken) {
      static_cast<Handshake*>(BIO_get_data(bio))->output.append(bytes, size);
      *taken = size;
      return 1;
    });
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  return made;
}

// OpenSSL tells secrets only as lines for a debugger: a label, the client's random number and the
// secret, the last two in hexadecimal.
void TlsSession::Handshake::note_secret(const SSL* ssl, const char* line) {
  const std::string_view words = line;
  const bool is_diallers = words.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (!is_diallers && !words.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
  const std::string_view digits = words.substr(words.rfind(' ') + 1);
  auto& handshake = *static_cast<Handshake*>(BIO_get_data(SSL_get_rbio(ssl)));
  TrafficSecret& secret =
      handshake.secrets[raw(is_diallers ? Side::kDialler : Side::kAcceptor)].emplace();
  RT_CHECK(digits.size() == 2 * secret.size());
  for (size_t byte = 0; byte < secret.size(); byte++) {
    const std::string_view pair = digits.substr(2 * byte, 2);
    RT_CHECK(std::from_chars(pair.begin(), pair.end(), secret[byte], 16).ptr == pair.end());
  }
}

TlsSession::Handshake::Handshake(SSL_CTX& context, std::string& to)
    : output(to), ssl(SSL_new(&context), SSL_free) {
  BIO* bio = BIO_new(method());
  RT_CHECK(ssl != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl.get(), bio, bio);
}

TlsSession::TlsSession(const TlsContext& context, Side side)
    : side_(side), handshake_(std::make_unique<Handshake>(*context.context_, output_)) {
  if (side == Side::kAcceptor) {
    SSL_set_accept_state(handshake_->ssl.get());
  } else {
    SSL_set_connect_state(handshake_->ssl.get());
    shake_hands({});
  }
}

TlsSession::~TlsSession() = default;

std::string_view TlsSession::decrypt(std::string_view input, std::span<char> buffer) {
  if (handshake_ && fault_.empty()) input = shake_hands(input);
  if (!records_ || !fault_.empty()) return {};
  const std::string_view bytes = records_->decrypt(input, buffer);
  if (const std::optional<uint8_t> alert = records_->alert()) {
    fault_ = explain_alert(*alert, side_);
  } else if (!records_->fault().empty()) {
    fault_ = explain(records_->fault());
  }
  return bytes;
}

void TlsSession::consume_output(size_t bytes) {
  output_.erase(0, bytes);
  if (output_.empty() && output_.capacity() > kKeptBytes) output_.shrink_to_fit();
}

// Returns the input that follows the handshake. OpenSSL reads no further than it must.
std::string_view TlsSession::shake_hands(std::string_view input) {
  SSL* ssl = handshake_->ssl.get();
  handshake_->input = input;
  // Otherwise an error that the user's program left in OpenSSL's queue would be taken for this
  // link's.
  ERR_clear_error();
  const int result = SSL_do_handshake(ssl);
  input = std::exchange(handshake_->input, {});
  if (result != 1) {
    if (SSL_get_error(ssl, result) != SSL_ERROR_WANT_READ) fault_ = explain_handshake(*ssl, side_);
    return {};
  }
  principal_ = principal_of(*SSL_get0_peer_certificate(ssl));
  const auto& secrets = handshake_->secrets;
  records_ =
      std::make_unique<TlsRecords>(secrets[raw(side_)].value(), secrets[1 - raw(side_)].value());
  handshake_.reset();
  return input;
}

}  // namespace roamtree::net
