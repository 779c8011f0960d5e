// Surveys the whole cluster for whoever is looking at the status page.
//
// The watcher is an operator's client, with a thread, an event loop and links of its own, so it
// asks nothing of its own server that it does not ask of every other. Viewers share its surveys, of
// which there are a few a second at most. Soon after the last viewer has left, it closes its links
// and sleeps.
#pragma once

#include <condition_variable>
#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "admin/admin.h"

namespace roamtree::monitor {

class Watcher {
 public:
  using Overview = std::shared_ptr<const std::string>;

  // The settings name only the watcher's own server.
  explicit Watcher(admin::AdminSettings settings);
  ~Watcher();

  // From any thread. Waits for a survey that begins after the call and covers at least `seconds`,
  // and returns it as monitor/overview.h says. Null if its own server does not answer.
  Overview survey_now(uint32_t seconds);

 private:
  class Surveyor;
  struct PendingSurvey {
    uint32_t seconds = 0;
    std::promise<Overview> promise;
    std::shared_future<Overview> result = promise.get_future().share();
  };

  void run(const std::stop_token& stop);
  std::optional<PendingSurvey> next_survey(const std::stop_token& stop);

  // Made at the start, since an event loop cannot be had once the descriptors have run out.
  const std::unique_ptr<Surveyor> surveyor_;
  std::mutex mutex_;
  std::condition_variable_any requested_;
  std::optional<PendingSurvey> pending_;
  // Started for the first viewer.
  std::jthread thread_;
};

}  // namespace roamtree::monitor
