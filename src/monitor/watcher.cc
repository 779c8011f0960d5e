#include "monitor/watcher.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <functional>
#include <set>

#include "admin/survey.h"
#include "balance/activity_recorder.h"
#include "monitor/overview.h"
#include "net/event_loop.h"

namespace roamtree::monitor {
namespace {

// The pause between surveys, and between closing the links and dialling again.
constexpr Duration kPause = 250ms;
// How long links stay open after the last request. The page asks every second.
constexpr Duration kLinger = 5s;
// What all the servers together are asked for: about 12 MB if keys have 16 bytes.
constexpr uint32_t kMostKeysPerSurvey = 700'000;
// Answers to a survey of minutes are large, and a server that is late with one is not down.
constexpr uint32_t kShortSurveySeconds = 10;
constexpr Duration kShortTimeout = 1s;
constexpr Duration kLongTimeout = 2s;
// The server's event loop comes first, on a machine that is short of cores.
constexpr int kNiceness = 10;

}  // namespace

// The links to all the servers, and one survey at a time over them.
class Watcher::Surveyor final : private Process {
 public:
  explicit Surveyor(admin::AdminSettings settings) : settings_(std::move(settings)) {}

  Overview survey_now(uint32_t seconds) {
    survey_.ask_for_activity(seconds, kMostKeysPerSurvey);
    settings_.answer_timeout = seconds <= kShortSurveySeconds ? kShortTimeout : kLongTimeout;
    loop_.post([this] { ask_at_ = Instant{}; });
    loop_.run_until(*this, loop_.clock().now() + settings_.answer_timeout + 1s);

    const std::optional<admin::ClusterStatus> status = std::exchange(status_, std::nullopt);
    if (!status) return nullptr;
    return std::make_shared<std::string>(
        overview_of(*status, settings_.cluster.front(), loop_.clock().wall()));
  }

  bool has_links() const { return !links_.empty(); }

  void close_links() {
    for (const LinkId link : std::exchange(links_, {})) {
      loop_.network().close(link);
      transport_.link_closed(link);
    }
    loop_.network().flush();
  }

 private:
  void receive(LinkId from, std::string_view bytes) override {
    const pb::Packet* packet = transport_.open(from, bytes);
    if (packet == nullptr) return;
    links_.insert(from);
    for (const pb::ControlMessage& message : packet->control()) {
      survey_.receive(PeerId{packet->sender()}, message);
    }
  }

  void link_closed(LinkId link, bool /*ever_connected*/) override {
    links_.erase(link);
    transport_.link_closed(link);
  }

  Instant turn() override {
    if (const Instant now = loop_.clock().now(); now >= ask_at_) {
      ask_at_ = now + settings_.answer_timeout / 2;
      survey_.ask();
    }
    status_ = survey_.found_no_cluster() ? admin::ClusterStatus() : survey_.conclude();
    transport_.flush();
    if (status_) loop_.stop();
    return ask_at_;
  }

  admin::AdminSettings settings_;
  net::EventLoop loop_{{.pace = 0ms, .links = {.spares_descriptors = true, .tls = settings_.tls}}};
  net::Transport transport_{loop_.network(), loop_.clock(),
                            PeerId{Random::from_entropy().nonzero()}};
  admin::Survey survey_{settings_, loop_.clock(), loop_.network(), transport_};
  // The links on which an answer has come.
  std::set<LinkId> links_;
  Instant ask_at_{};
  std::optional<admin::ClusterStatus> status_;
};

Watcher::Watcher(admin::AdminSettings settings)
    : surveyor_(std::make_unique<Surveyor>(std::move(settings))) {}

Watcher::~Watcher() = default;

Watcher::Overview Watcher::survey_now(uint32_t seconds) {
  std::unique_lock lock(mutex_);
  if (!thread_.joinable()) thread_ = std::jthread(std::bind_front(&Watcher::run, this));
  if (!pending_) pending_ = PendingSurvey();
  pending_->seconds = std::max(pending_->seconds, std::clamp(seconds, 1U, balance::kSecondsKept));
  const std::shared_future<Overview> result = pending_->result;
  lock.unlock();
  requested_.notify_one();
  return result.get();
}

void Watcher::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "watcher");
  setpriority(PRIO_PROCESS, gettid(), kNiceness);
  while (!stop.stop_requested()) {
    if (std::optional<PendingSurvey> survey = next_survey(stop)) {
      survey->promise.set_value(surveyor_->survey_now(survey->seconds));
    } else {
      surveyor_->close_links();
    }
    if (!stop.stop_requested()) std::this_thread::sleep_for(kPause);
  }
}

std::optional<Watcher::PendingSurvey> Watcher::next_survey(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  const auto is_requested = [this] { return pending_.has_value(); };
  if (surveyor_->has_links()) {
    requested_.wait_for(lock, stop, kLinger, is_requested);
  } else {
    requested_.wait(lock, stop, is_requested);
  }
  return std::exchange(pending_, std::nullopt);
}

}  // namespace roamtree::monitor
