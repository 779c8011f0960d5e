#include "bench/target.h"

#ifdef ROAMTREE_PEERS
#include "bench/peers/etcd.h"
#include "bench/peers/redis.h"
#endif

namespace roamtree::bench {
namespace {

// How long a result may lie unnoticed while somebody waits for it.
constexpr Duration kWaitStep = 200us;

template <typename Options>
Options options_of(const Request& request) {
  Options options;
  options.timeout = request.timeout;
  options.make_request_id = request.has_request_id;
  if constexpr (requires { options.ttl; }) options.ttl = request.ttl;
  return options;
}

class Roamtree final : public Target {
 public:
  explicit Roamtree(const Settings& settings) : client_(settings.client) {}

  void start(Request&& request, Callback done) override {
    std::string& key = request.key;
    switch (request.verb) {
      case Verb::kLookup:
        return client_.get(std::move(key), {.timeout = request.timeout}, std::move(done));
      case Verb::kScan:
        return client_.scan({.from = std::move(key),
                             .to = std::move(request.to),
                             .limit = request.limit,
                             .reverse = request.reverse,
                             .timeout = request.timeout},
                            std::move(done));
      case Verb::kInsert:
        return client_.insert(std::move(key), std::move(request.value), request.write_options(),
                              std::move(done));
      case Verb::kDelete:
        return client_.erase(std::move(key), request.write_options(), std::move(done));
      case Verb::kPut:
        return client_.put(std::move(key), std::move(request.value), request.write_options(),
                           std::move(done));
      case Verb::kCount:
        return client_.count(std::move(key), std::move(request.to), {.timeout = request.timeout},
                             std::move(done));
      case Verb::kClaim:
        return client_.claim(std::move(request.spans), static_cast<uint32_t>(request.limit),
                             std::move(request.value), options_of<ClaimOptions>(request),
                             std::move(done));
      case Verb::kAtomic:
        return client_.atomic(std::move(request.steps), options_of<AtomicOptions>(request),
                              std::move(done));
      case Verb::kAdd:
        return client_.add(std::move(key), 1, options_of<AddOptions>(request), std::move(done));
    }
  }

  void start_load(std::vector<Row> rows, Duration timeout, Callback done) override {
    client_.load(std::move(rows), timeout, std::move(done));
  }

  void run_until(Instant deadline) override { client_.run_until(deadline); }
  void run_until_ready_to_send(Instant deadline) override {
    client_.run_until_ready_to_send(deadline);
  }

  ClientCounters counters() const override { return client_.counters(); }

  std::vector<CallTrace> take_traces() override { return client_.take_traces(); }

  Costs costs() const override {
    const ClientCounters counters = client_.counters();
    return {{"packets_sent", counters.packets_sent},
            {"packets_received", counters.packets_received},
            {"bytes_sent", counters.bytes_sent},
            {"bytes_received", counters.bytes_received},
            {"ships", counters.ships},
            {"fetches", counters.fetches},
            {"version_checks", counters.version_checks},
            {"mirrored_changes", counters.mirrored_changes},
            {"mirrored_reads", counters.mirrored_reads},
            {"retries", counters.retries}};
  }

 private:
  Client client_;
};

Result wait_for(Target& target, const auto& start) {
  std::optional<Result> result;
  start([&](Result answer) { result = std::move(answer); });
  while (!result) target.run_until(now() + kWaitStep);
  return std::move(*result);
}

}  // namespace

Result Target::call(Request request) {
  return wait_for(*this, [&](Callback done) { start(std::move(request), std::move(done)); });
}

Result Target::load(std::vector<Row> rows, Duration timeout) {
  return wait_for(*this,
                  [&](Callback done) { start_load(std::move(rows), timeout, std::move(done)); });
}

std::vector<std::string> system_names() {
#ifdef ROAMTREE_PEERS
  return {"roamtree", "etcd", "redis"};
#else
  return {"roamtree"};
#endif
}

std::unique_ptr<Target> connect(const Settings& settings) {
#ifdef ROAMTREE_PEERS
  if (settings.system == "etcd") return connect_to_etcd(settings);
  if (settings.system == "redis") return connect_to_redis(settings);
#endif
  return std::make_unique<Roamtree>(settings);
}

}  // namespace roamtree::bench
