#include "gateway/stream.h"

#include <fmt/format.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/x509v3.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <utility>

namespace roamtree::gateway {
namespace {

// More than a handshake or a record of replies, which is all that waits in a session.
constexpr size_t kMostUnsentBytes = 4 * net::TlsSession::kRecordBytes;
// The kernel counts a connection's age in ticks of at most this.
constexpr Duration kKernelTick = 10ms;
constexpr char kStartOfRecord = SSL3_RT_APPLICATION_DATA;

tcp_info info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

bool has_unsent(int socket) {
  int unsent = 0;
  return ioctl(socket, SIOCOUTQNSD, &unsent) == 0 && unsent > 0;
}

}  // namespace

std::variant<TlsContext, std::string> make_tls_context(const Settings& settings) {
  if (settings.tls.empty()) return TlsContext();
  const TlsContext context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  if (auto problem = net::load_credentials(*context, settings.tls)) return *problem;
  if (X509_check_purpose(SSL_CTX_get0_certificate(context.get()), X509_PURPOSE_SSL_SERVER, 0) !=
      1) {
    return fmt::format(
        "The certificate in {} names no host, so no client would accept it; make "
        "one with `roamtree certs --host`.",
        settings.tls);
  }
  // The cluster's own links can ask for more, but these clients are other people's.
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context.get(), 0);
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  const int demand = SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT;
  SSL_CTX_set_verify(context.get(), settings.client_certificates ? demand : SSL_VERIFY_NONE,
                     nullptr);
  return context;
}

Arrival arrival_of(const net::Descriptor& socket) {
  const tcp_info info = info_of(socket.get());
  // Nothing has been sent, so this counts from the end of TCP's handshake. The client's end came
  // first: by up to the round trip, and by the seconds for which the handshake had to be repeated.
  const std::chrono::milliseconds queued(info.tcpi_last_data_sent);
  const std::chrono::microseconds round_trip(info.tcpi_rtt);
  const std::chrono::seconds repeated(info.tcpi_total_retrans);
  return {.age = queued + kKernelTick + round_trip + repeated, .round_trip = round_trip};
}

Instant Arrival::connected_at(Instant now, Instant none_waited_at) const {
  // The kernel's ticks would date a near script's connection before the end of its last one. But
  // the listener hears nothing during a handshake, which lasts as long as its last packet is lost,
  // and a client may give up in a long one.
  const bool is_prompt = age < kTimeForDeparted && round_trip < kLateAfter;
  return is_prompt ? std::max(now - age, none_waited_at) : now - age;
}

Delivery delivery_of(int socket, absl::FunctionRef<tcp_info(int)> ask) {
  const tcp_info info = ask(socket);
  Delivery delivery{.has_unacknowledged = info.tcpi_unacked != 0 || info.tcpi_probes != 0,
                    .since_input = 1ms * info.tcpi_last_data_recv};
  if (has_unsent(socket)) delivery.silent_while_full = 1ms * info.tcpi_last_ack_recv + kKernelTick;
  // A reset clears the counts. Linux reads the state before it locks the socket to read those, so
  // only a later answer shows that there was none.
  if (!delivery.has_unacknowledged)
    delivery.has_unacknowledged = ask(socket).tcpi_state == TCP_CLOSE;
  return delivery;
}

Stream::Stream(net::Descriptor socket, SSL_CTX& tls, net::HandshakeWorker& worker, std::string host,
               uint64_t tag)
    : socket_(std::move(socket)),
      tls_(std::make_unique<net::TlsSession>(tls, net::TlsSession::Side::kAcceptor)),
      worker_(&worker),
      host_(std::move(host)),
      tag_(tag) {}

void Stream::note_event(uint32_t epoll_events, Instant came_after) {
  unread_came_after_ = std::min(unread_came_after_, came_after);
  hung_up_ |= (epoll_events & (EPOLLRDHUP | EPOLLHUP)) != 0;
  broken_ |= (epoll_events & EPOLLERR) != 0;
  // A client that left before its hello was answered has no use for a handshake.
  broken_ |= hung_up_ && !has_sent_ && !is_established();
  may_read_ = !input_ended_;
}

std::string_view Stream::read(std::span<char> buffer, size_t most_bytes) {
  if (broken_ || !may_read()) return {};
  if (worker_ != nullptr && !output_ended_) return read_tls(buffer, most_bytes);
  return receive(buffer.first(most_bytes));
}

// The input may end without TLS's goodbye. A command states its length, so one that was cut short
// is noticed all the same.
std::string_view Stream::receive(std::span<char> buffer) {
  const ssize_t bytes = recv(socket_.get(), buffer.data(), buffer.size(), 0);
  input_ended_ = bytes == 0;
  broken_ = bytes < 0 && errno != EAGAIN;
  // A short read has emptied the socket, which saves asking again to be told so.
  may_read_ = bytes > 0 && (hung_up_ || static_cast<size_t>(bytes) == buffer.size());
  if (bytes > 0) input_came_after_ = unread_came_after_;
  if (!may_read_) unread_came_after_ = kNever;
  return {buffer.data(), static_cast<size_t>(std::max<ssize_t>(bytes, 0))};
}

std::string_view Stream::read_tls(std::span<char> buffer, size_t most_bytes) {
  std::string_view data;
  if (step_) {
    data = std::exchange(step_, nullptr)->finish(tls_, buffer);
  } else if (tls_->is_established()) {
    data = tls_->decrypt(receive(buffer.first(most_bytes)), buffer.subspan(most_bytes));
  } else {
    const std::string_view input =
        receive(buffer.first(std::min(most_bytes, net::HandshakeWorker::kStepBytes)));
    broken_ |= input_ended_;
    if (input.empty()) return {};
    step_ =
        std::make_unique<net::HandshakeWorker::Step>(*worker_, host_, tag_, std::move(tls_), input);
    return {};
  }
  // A client can provoke alerts, and need not read them.
  broken_ |= tls_->output().size() > kMostUnsentBytes;
  if (tls_->fault().empty()) return data;
  may_read_ = false;
  input_ended_ = tls_->is_established() && tls_->has_heard_goodbye();
  if (!input_ended_) {
    // The alert tells the client why.
    transmit_encrypted();
    broken_ = true;
  }
  return data;
}

size_t Stream::write(std::string_view bytes) {
  broken_ |= !bytes.empty() && !is_established();
  if (broken_ || step_) return 0;
  return tls_ ? write_tls(bytes) : transmit(bytes);
}

size_t Stream::transmit(std::string_view bytes) {
  if (bytes.empty()) return 0;
  const ssize_t sent = send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  broken_ |= sent < 0 && errno != EAGAIN;
  has_sent_ |= sent > 0;
  may_have_unsent_ = true;
  return sent > 0 ? sent : 0;
}

// Returns whether nothing is left.
bool Stream::transmit_encrypted() {
  if (!tls_->output().empty() && std::exchange(is_one_byte_ahead_, false)) {
    // Anything else is an alert, after which the connection ends.
    tls_->consume_output(tls_->output().front() == kStartOfRecord ? 1 : tls_->output().size());
  }
  tls_->consume_output(transmit(tls_->output()));
  return tls_->output().empty();
}

size_t Stream::write_tls(std::string_view bytes) {
  size_t sent = 0;
  while (!broken_ && transmit_encrypted()) {
    sent += std::exchange(encrypted_bytes_, 0);
    const std::string_view record = bytes.substr(sent, net::TlsSession::kRecordBytes);
    if (record.empty()) break;
    encrypted_bytes_ = record.size();
    broken_ = !tls_->encrypt(record);
  }
  return sent;
}

void Stream::end_output() {
  output_ended_ = true;
  if (!is_established()) {
    broken_ = true;
  } else if (tls_) {
    tls_->say_goodbye();
    transmit_encrypted();
  }
  shutdown(socket_.get(), SHUT_WR);
}

void Stream::send_byte_ahead() {
  if (!tls_ || !is_established() || broken_ || output_ended_) return;
  if (is_one_byte_ahead_ || !tls_->output().empty()) return;
  is_one_byte_ahead_ = transmit({&kStartOfRecord, 1}) == 1;
}

void Stream::probe() {
  if (is_established() && !std::exchange(has_probed_, true)) send_byte_ahead();
}

void Stream::acknowledge_now() const {
  const int on = 1;
  setsockopt(socket_.get(), IPPROTO_TCP, TCP_QUICKACK, &on, sizeof on);
}

bool Stream::has_waited_since_sending() const {
  const tcp_info info = info_of(socket_.get());
  return std::chrono::milliseconds(info.tcpi_last_data_recv) >
         std::chrono::milliseconds(info.tcpi_last_ack_recv) + kKernelTick;
}

bool Stream::wait_for_room(Duration silence) {
  if (!may_have_unsent_) return false;
  may_have_unsent_ = has_unsent(socket_.get());
  if (std::exchange(waits_for_room_, may_have_unsent_) != may_have_unsent_) {
    const int timeout_ms = waits_for_room_ ? 0 : static_cast<int>(silence / 1ms);
    setsockopt(socket_.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, sizeof timeout_ms);
  }
  return waits_for_room_;
}

std::function<bool()> Stream::close_detector() const {
  return [socket = socket_.get()] {
    pollfd interest{.fd = socket, .events = POLLRDHUP};
    return poll(&interest, 1, 0) > 0;
  };
}

std::function<Delivery()> Stream::acknowledgement_detector() const {
  return [socket = socket_.get()] { return delivery_of(socket, info_of); };
}

std::string Stream::holder() const {
  if (!tls_) return "";
  const std::optional<Principal>& principal = tls_->principal();
  return principal ? fmt::format("{} {}", name_of(principal->role), principal->name) : "";
}

bool Stream::is_read_only() const {
  const X509* certificate = tls_ ? SSL_get0_peer_certificate(&tls_->ssl()) : nullptr;
  if (certificate == nullptr) return false;
  return net::role_of(*certificate).value_or(Role::kReadOnly) == Role::kReadOnly;
}

}  // namespace roamtree::gateway
