#include "admin/admin.h"

#include <algorithm>
#include <set>

#include "admin/task.h"
#include "base/check.h"
#include "client/engine.h"
#include "net/event_loop.h"

namespace roamtree::admin {
namespace {

// A view of a Network for one user. It knows which links that user opened, and closes them when it
// is destroyed.
class Links final : public Network {
 public:
  explicit Links(Network& network) : network_(network) {}
  ~Links() override {
    for (const LinkId link : open_) network_.close(link);
  }

  bool owns(LinkId link) const { return open_.contains(link); }
  // Forgets a link that has closed. Returns whether it was this user's.
  bool closed(LinkId link) { return open_.erase(link) != 0; }

  LinkId dial(const std::string& address) override {
    return *open_.insert(network_.dial(address)).first;
  }
  void send(LinkId link, std::string_view packet) override { network_.send(link, packet); }
  size_t backlog(LinkId link) const override { return network_.backlog(link); }
  Duration time_since_transfer(LinkId link) const override {
    return network_.time_since_transfer(link);
  }
  void close(LinkId link) override {
    if (closed(link)) network_.close(link);
  }
  std::string last_refusal() const override { return network_.last_refusal(); }

 private:
  Network& network_;
  std::set<LinkId> open_;
};

template <typename Start>
AdminResult run_blocking(const AdminSettings& settings, Start start) {
  net::EventLoop loop({.pace = 0ms, .links = {.tls = settings.tls}});
  Random random = Random::from_entropy();
  Admin admin(settings, loop.network(), loop.clock(), random);
  AdminResult result;
  start(admin, [&](AdminResult ended) {
    result = std::move(ended);
    loop.stop();
  });
  loop.run(admin);
  return result;
}

}  // namespace

// Each task has connections of its own, so an answer to one is never taken by the next.
struct Admin::Job {
  Job(Admin& admin, Done when_done)
      : links(admin.network_),
        engine_links(admin.network_),
        transport(links, admin.clock_, PeerId{admin.random_.nonzero()}),
        survey(admin.settings_, admin.clock_, admin.network_, transport),
        context{admin.settings_, admin.clock_, admin.random_, transport, survey},
        done(std::move(when_done)) {}

  Links links;
  Links engine_links;
  net::Transport transport;
  Survey survey;
  const AdminTask::Context context;
  std::unique_ptr<AdminTask> task;
  // Only for verify.
  std::optional<client::Engine> engine;
  Done done;
  ClusterStatus status;
  Instant ask_at{};
};

Admin::Admin(const AdminSettings& settings, Network& network, const Clock& clock, Random& random)
    : settings_(settings), network_(network), clock_(clock), random_(random) {}

Admin::~Admin() = default;

Admin::Job& Admin::begin(Done done) {
  RT_CHECK(job_ == nullptr);
  job_ = std::make_unique<Job>(*this, std::move(done));
  return *job_;
}

void Admin::init_with(std::optional<int> replicas, Done done) {
  Job& job = begin(std::move(done));
  job.task = init_task(job.context, replicas);
}

void Admin::status(Done done) {
  Job& job = begin(std::move(done));
  job.task = status_task(job.context);
}

void Admin::drain_all(DrainRequest request, Progress progress, Done done) {
  Job& job = begin(std::move(done));
  job.task = drain_task(job.context, std::move(request), std::move(progress));
}

void Admin::verify(Progress progress, Done done) {
  Job& job = begin(std::move(done));
  client::EngineSettings engine;
  engine.options.cluster = settings_.cluster;
  engine.options.timeout = std::chrono::ceil<std::chrono::milliseconds>(settings_.timeout);
  job.engine.emplace(std::move(engine), job.engine_links, clock_, random_);
  job.task = verify_task(job.context, *job.engine, std::move(progress));
}

void Admin::rescue(RescueRequest request, Done done) {
  Job& job = begin(std::move(done));
  job.task = rescue_task(job.context, std::move(request));
}

void Admin::reset_time(Done done) {
  Job& job = begin(std::move(done));
  job.task = reset_time_task(job.context);
}

void Admin::set_topology(pb::TopologySetting setting, Done done) {
  Job& job = begin(std::move(done));
  job.task = topology_task(job.context, std::move(setting));
}

void Admin::set_replicas(int replicas, Progress progress, Done done) {
  Job& job = begin(std::move(done));
  job.task = replicas_task(job.context, replicas, std::move(progress));
}

void Admin::receive(LinkId from, std::string_view bytes) {
  if (job_ == nullptr) return;
  if (job_->engine_links.owns(from)) return job_->engine->receive(from, bytes);
  const pb::Packet* packet = job_->links.owns(from) ? job_->transport.open(from, bytes) : nullptr;
  if (packet == nullptr) return;
  for (const pb::ControlMessage& message : packet->control()) {
    job_->survey.receive(PeerId{packet->sender()}, message);
    job_->task->receive(PeerId{packet->sender()}, message);
  }
}

void Admin::link_closed(LinkId link, bool ever_connected) {
  if (job_ == nullptr) return;
  if (job_->engine_links.closed(link)) job_->engine->link_closed(link, ever_connected);
  if (job_->links.closed(link)) job_->transport.link_closed(link);
}

Instant Admin::turn() {
  if (job_ == nullptr) return kNever;
  Job& job = *job_;
  const Instant now = clock_.now();
  if (auto status = job.survey.conclude()) {
    job.status = std::move(*status);
    job.status.compare_clocks(clock_.wall());
    job.task->surveyed(job.status);
  }
  if (now >= job.ask_at) {
    job.ask_at = now + settings_.retry_period;
    job.survey.ask();
    job.task->ask();
  }
  const Instant engine_due = job.engine ? job.engine->turn() : kNever;

  std::optional<AdminResult> result = job.task->result();
  const bool hopeless = job.task->needs_cluster() && job.survey.found_no_cluster();
  if (!result && (hopeless || now >= job.task->deadline())) result = job.task->give_up();
  if (!result) {
    job.transport.flush();
    return std::min({job.ask_at, engine_due, job.task->deadline()});
  }
  result->status = std::move(job.status);
  const Done done = std::move(job.done);
  job_.reset();
  done(std::move(*result));
  return job_ == nullptr ? kNever : now;
}

AdminResult init_cluster(const AdminSettings& settings, std::optional<int> replicas) {
  return run_blocking(settings, [&](Admin& admin, auto done) { admin.init_with(replicas, done); });
}

AdminResult cluster_status(const AdminSettings& settings) {
  return run_blocking(settings, [](Admin& admin, auto done) { admin.status(done); });
}

AdminResult drain_servers(const AdminSettings& settings, const DrainRequest& request,
                          Admin::Progress progress) {
  return run_blocking(settings,
                      [&](Admin& admin, auto done) { admin.drain_all(request, progress, done); });
}

AdminResult verify_cluster(const AdminSettings& settings, Admin::Progress progress) {
  return run_blocking(settings, [&](Admin& admin, auto done) { admin.verify(progress, done); });
}

AdminResult rescue_cluster(const AdminSettings& settings, const RescueRequest& request) {
  return run_blocking(settings, [&](Admin& admin, auto done) { admin.rescue(request, done); });
}

AdminResult reset_cluster_time(const AdminSettings& settings) {
  return run_blocking(settings, [](Admin& admin, auto done) { admin.reset_time(done); });
}

AdminResult set_cluster_topology(const AdminSettings& settings,
                                 const pb::TopologySetting& setting) {
  return run_blocking(settings,
                      [&](Admin& admin, auto done) { admin.set_topology(setting, done); });
}

AdminResult set_cluster_replicas(const AdminSettings& settings, int replicas,
                                 Admin::Progress progress) {
  return run_blocking(
      settings, [&](Admin& admin, auto done) { admin.set_replicas(replicas, progress, done); });
}

}  // namespace roamtree::admin
