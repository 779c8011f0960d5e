#include "monitor/http_server.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>

#include <algorithm>
#include <future>
#include <list>
#include <map>
#include <thread>

#include "monitor/connection.h"
#include "net/credentials.h"
#include "net/exposure.h"
#include "net/socket.h"

namespace roamtree::monitor {
namespace {

// A browser opens six connections at once.
constexpr size_t kMostConnections = 32;
// A connection that was closed to make room keeps its thread until its handler returns. Beyond
// these numbers of threads, a new connection is closed at once.
constexpr size_t kMostThreadsOfHost = kMostConnections + 8;
constexpr size_t kMostThreads = 4 * kMostConnections;
// Once half of the threads are taken. So a few hosts together cannot take them all.
constexpr size_t kMostThreadsOfHostInACrowd = 2;
constexpr Duration kLongestSilence = 20s;
// The pause after a failure to accept, which may be for lack of descriptors.
constexpr Duration kAcceptPause = 10ms;

// The page runs only its own files, so a key that got past the escaping still could not run as a
// script.
const httplib::Headers& default_headers() {
  static const httplib::Headers headers = {
      {"Content-Security-Policy", "default-src 'self'; base-uri 'none'; frame-ancestors 'none'"},
      {"X-Content-Type-Options", "nosniff"},
      {"Cache-Control", "no-store"}};
  return headers;
}

// A stranger's name server cannot make an IP address or "localhost" mean something else.
bool is_number_or_localhost(const std::string& host_header) {
  std::optional<net::Address> address = net::Address::parse(host_header);
  if (!address) address = net::Address::parse(host_header + ":80");
  return address && (address->host == "localhost" || net::Endpoint::from_number(*address));
}

// Starting a thread takes longer than a stranger needs to connect, so one host could keep the
// listener's queue full. While that queue is long, this picks out the hosts that keep arriving.
class FloodGuard {
 public:
  // Call it for each connection that is accepted.
  bool turns_away(const net::Descriptor& listener, const std::string& host) {
    if (queue_length_of(listener) <= kLongQueue) return false;
    if (arrivals_++ % kArrivalsInRound == 0) arrivals_by_host_.clear();
    return ++arrivals_by_host_[host] > kMostOfHostInRound;
  }

 private:
  static constexpr size_t kLongQueue = 256;
  static constexpr size_t kArrivalsInRound = 1024;
  static constexpr size_t kMostOfHostInRound = 8;

  static size_t queue_length_of(const net::Descriptor& listener) {
    tcp_info info{};
    socklen_t size = sizeof(info);
    getsockopt(listener.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
    // That is what Linux puts here for a listener.
    return info.tcpi_unacked;
  }

  size_t arrivals_ = 0;
  std::map<std::string, size_t> arrivals_by_host_;
};

int demand_role(int verified, X509_STORE_CTX* check) {
  return verified == 1 && net::role_of(*X509_STORE_CTX_get0_cert(check));
}

}  // namespace

// cpp-httplib parses requests and writes responses. The sockets and threads are ours.
class HttpServer::Core final : private httplib::Server {
 public:
  explicit Core(HttpServer::Handler handler);
  ~Core() override;

  std::optional<std::string> open(const std::string& address, const std::string& credentials);
  net::Address address() const { return net::local_address(listener_); }

 private:
  struct Worker {
    net::Descriptor socket;
    std::string host;
    // Whether its thread would outlast the closing of its socket.
    std::atomic<bool> is_busy = false;
    std::future<void> over;
    bool is_closed = false;

    ~Worker() {
      ::shutdown(socket.get(), SHUT_RDWR);
      if (over.valid()) over.wait();
    }
  };

  void accept_all(const std::stop_token& stop);
  static bool make_room(std::list<Worker>& workers, const std::string& host);
  void serve(Worker& worker);
  void respond(const httplib::Request& request, httplib::Response& response) const;
  Answer answer_to(const httplib::Request& request) const;
  std::string denial_of(const httplib::Request& request) const;

  const HttpServer::Handler handler_;
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> tls_{nullptr, SSL_CTX_free};
  std::optional<net::HandshakeWorker> handshakes_;
  net::Descriptor listener_;
  bool trusts_locals_ = false;
  std::jthread acceptor_;
};

HttpServer::Core::Core(HttpServer::Handler handler) : handler_(std::move(handler)) {
  set_default_headers(default_headers());
  // Before routing, and so before any body is read.
  set_pre_routing_handler([this](const httplib::Request& request, httplib::Response& response) {
    respond(request, response);
    return HandlerResponse::Handled;
  });
}

HttpServer::Core::~Core() {
  acceptor_.request_stop();
  ::shutdown(listener_.get(), SHUT_RDWR);
  if (acceptor_.joinable()) acceptor_.join();
}

std::optional<std::string> HttpServer::Core::open(const std::string& address,
                                                  const std::string& credentials) {
  if (!credentials.empty()) {
    tls_.reset(SSL_CTX_new(TLS_server_method()));
    if (auto problem = net::load_credentials(*tls_, credentials)) return problem;
    SSL_CTX_set_min_proto_version(tls_.get(), TLS1_3_VERSION);
    // A certificate is optional, but one that is shown must be good.
    SSL_CTX_set_verify(tls_.get(), SSL_VERIFY_PEER, demand_role);
    // So every connection shows its certificate afresh, and nothing is kept between them.
    SSL_CTX_set_num_tickets(tls_.get(), 0);
    handshakes_.emplace();
  }
  auto listener = net::listen_on(address);
  if (const auto* problem = std::get_if<std::string>(&listener)) return *problem;
  listener_ = std::get<net::Descriptor>(std::move(listener));
  trusts_locals_ = tls_ == nullptr && !net::is_exposed(address);
  // The library writes a body only while this says that it is listening.
  svr_sock_ = listener_.get();
  acceptor_ = std::jthread([this](const std::stop_token& stop) { accept_all(stop); });
  return std::nullopt;
}

void HttpServer::Core::accept_all(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "http");
  std::list<Worker> workers;
  FloodGuard guard;
  pollfd watched{.fd = listener_.get(), .events = POLLIN};
  while (poll(&watched, 1, -1), !stop.stop_requested()) {
    net::Endpoint from;
    net::Descriptor socket = net::accept_from(listener_, from, kLongestSilence);
    if (!socket || !net::can_be_spared(socket, net::Use::kUpkeep)) {
      std::this_thread::sleep_for(kAcceptPause);
      continue;
    }
    const std::string host = from.address().host;
    if (guard.turns_away(listener_, host) || !make_room(workers, host)) continue;
    Worker& worker = workers.emplace_back();
    worker.socket = std::move(socket);
    worker.host = host;
    try {
      worker.over = std::async(std::launch::async, &Core::serve, this, std::ref(worker));
    } catch (const std::system_error&) {
      // No thread could be started. That drops the connection, but must not end the server.
      workers.pop_back();
    }
  }
}

// Returns whether there is room for one more connection from `host`.
bool HttpServer::Core::make_room(std::list<Worker>& workers, const std::string& host) {
  workers.remove_if(
      [](const Worker& worker) { return worker.over.wait_for(0s) == std::future_status::ready; });
  const size_t of_host = std::ranges::count(workers, host, &Worker::host);
  const size_t most_of_host =
      workers.size() < kMostThreads / 2 ? kMostThreadsOfHost : kMostThreadsOfHostInACrowd;
  if (of_host >= most_of_host || workers.size() >= kMostThreads) return false;
  if (std::ranges::count(workers, false, &Worker::is_closed) < std::ptrdiff_t{kMostConnections}) {
    return true;
  }
  std::map<std::string_view, size_t> open_by_host = {{host, 1}};
  for (const Worker& worker : workers) open_by_host[worker.host] += worker.is_closed ? 0 : 1;
  Worker& chosen = *std::ranges::max_element(workers, {}, [&](const Worker& worker) {
    return worker.is_closed ? 0 : open_by_host[worker.host];
  });
  chosen.is_closed = true;
  ::shutdown(chosen.socket.get(), SHUT_RDWR);
  // An idle thread ends at once, and then does not count against its host.
  while (!chosen.is_busy && chosen.over.wait_for(1ms) != std::future_status::ready) continue;
  return true;
}

void HttpServer::Core::serve(Worker& worker) {
  Connection connection(worker.socket.get(), worker.is_busy);
  if (tls_) connection.use_tls(*tls_, *handshakes_, worker.host);
  bool closed = false;
  process_request(connection, /*close_connection=*/true, closed, [&](httplib::Request& request) {
    request.ssl = connection.tls();
    worker.is_busy = true;
  });
  connection.say_goodbye();
  ::shutdown(worker.socket.get(), SHUT_RDWR);
}

void HttpServer::Core::respond(const httplib::Request& request, httplib::Response& response) const {
  if (request.method != "GET" && request.method != "HEAD") {
    response.status = 405;
    return response.set_header("Allow", "GET, HEAD");
  }
  const Answer answer = answer_to(request);
  response.status = answer.status;
  response.set_content_provider(
      answer.body->size(), answer.type,
      [body = answer.body](size_t offset, size_t size, httplib::DataSink& sink) {
        return sink.write(body->data() + offset, size);
      });
}

Answer HttpServer::Core::answer_to(const httplib::Request& request) const {
  if (request.ssl == nullptr || SSL_get0_peer_certificate(request.ssl) != nullptr) {
    return handler_({.path = request.path,
                     .seconds = request.get_param_value("seconds"),
                     .denial = denial_of(request)});
  }
  const std::string denial = "This needs a certificate.";
  if (request.path != "/healthz" && request.path != "/readyz") {
    return Answer::text(kForbidden, denial + '\n');
  }
  const int status = handler_({.path = request.path, .denial = denial}).status;
  return Answer::text(status, status == kOk ? "Yes.\n" : "No.\n");
}

std::string HttpServer::Core::denial_of(const httplib::Request& request) const {
  if (request.ssl != nullptr &&
      net::role_of(*SSL_get0_peer_certificate(request.ssl)) < Role::kOperator) {
    return "This needs an operator's certificate.";
  }
  // Any site that the operator visits could point its own name at this machine.
  if (trusts_locals_ && !is_number_or_localhost(request.get_header_value("Host"))) {
    return "Open this page as localhost, or by its IP address.";
  }
  return "";
}

HttpServer::HttpServer(Handler handler) : core_(std::make_unique<Core>(std::move(handler))) {}

HttpServer::~HttpServer() = default;

std::optional<std::string> HttpServer::listen(const std::string& address,
                                              const std::string& credentials) {
  return core_->open(address, credentials);
}

uint16_t HttpServer::port() const { return core_->address().port; }

}  // namespace roamtree::monitor
