#include "monitor/http_server.h"

#include <poll.h>
#include <pthread.h>

#include <csignal>
#include <future>
#include <list>
#include <thread>

#include "monitor/connection.h"
#include "net/credentials.h"
#include "net/exposure.h"
#include "net/socket.h"

namespace roamtree::monitor {
namespace {

// A browser opens six connections at once.
constexpr size_t kMostConnections = 32;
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
    std::future<void> over;

    ~Worker() {
      ::shutdown(socket.get(), SHUT_RDWR);
      if (over.valid()) over.wait();
    }
  };

  void accept_all(const std::stop_token& stop);
  void serve(int socket);
  void respond(const httplib::Request& request, httplib::Response& response) const;
  Answer answer_to(const httplib::Request& request) const;
  std::string denial_of(const httplib::Request& request) const;

  const HttpServer::Handler handler_;
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> tls_{nullptr, SSL_CTX_free};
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
  // OpenSSL would raise SIGPIPE by writing to a peer that has gone. New threads inherit the mask.
  sigset_t broken_pipe;
  sigemptyset(&broken_pipe);
  sigaddset(&broken_pipe, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &broken_pipe, nullptr);

  std::list<Worker> workers;
  pollfd watched{.fd = listener_.get(), .events = POLLIN};
  while (poll(&watched, 1, -1), !stop.stop_requested()) {
    net::Endpoint from;
    net::Descriptor socket = net::accept_from(listener_, from, kLongestSilence);
    if (!socket || !net::can_be_spared(socket, net::Use::kUpkeep)) {
      std::this_thread::sleep_for(kAcceptPause);
      continue;
    }
    workers.remove_if(
        [](const Worker& worker) { return worker.over.wait_for(0s) == std::future_status::ready; });
    if (workers.size() == kMostConnections) workers.pop_front();
    Worker& worker = workers.emplace_back();
    worker.socket = std::move(socket);
    try {
      worker.over = std::async(std::launch::async, &Core::serve, this, worker.socket.get());
    } catch (const std::system_error&) {
      // No thread could be started. That drops the connection, but must not end the server.
      workers.pop_back();
    }
  }
}

void HttpServer::Core::serve(int socket) {
  {
    Connection connection(socket, tls_.get());
    bool closed = false;
    process_request(connection, /*close_connection=*/true, closed,
                    [&](httplib::Request& request) { request.ssl = connection.tls(); });
  }
  ::shutdown(socket, SHUT_RDWR);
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
