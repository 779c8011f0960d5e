#include "sim/simulated_backup.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <array>
#include <map>
#include <utility>

namespace roamtree::sim {
namespace {

constexpr Duration kTick = 10ms;
constexpr Duration kLongestRest = 3s;

std::string failure_of(const std::string& problem) {
  return problem.empty() ? "" : "backup: " + problem;
}

}  // namespace

SimulatedBackup::SimulatedBackup(Cluster& cluster, uint64_t seed)
    : cluster_(cluster), random_(Random(seed).next()) {}

void SimulatedBackup::start(const std::vector<std::string>& keys) {
  is_running_ = random_.chance(0.5);
  if (!is_running_) return;
  if (random_.chance(0.3)) {
    const size_t first = random_.below(keys.size());
    const size_t end = first + 1 + random_.below(keys.size());
    range_ = {keys[first], end < keys.size() ? keys[end] : ""};
  }
  period_ = random_.between(0s, 1500ms);
  restlessness_ = random_.chance(0.5) ? 0 : random_.fraction() / 300;
  // Otherwise all the cuts of a mark are within milliseconds, and few writes fall between two.
  if (random_.chance(0.4)) {
    cluster_.intercept([this](const Message& message) {
      const pb::MarkMessage& mark = message.move().mark();
      return mark.has_answer() && mark.answer().question().term() == 0 && random_.chance(0.5);
    });
  }
  cluster_.world().scheduler.after(random_.between(0s, kLongestRest), [this] { tick(); });
}

void SimulatedBackup::tick() {
  if (!is_running_) return;
  Duration pause = kTick;
  if (capture_ != nullptr) take_blocks();
  ticked_at_ = cluster_.now();
  if (client_life_.expired()) {
    resume();
  } else if (capture_ != nullptr && random_.chance(restlessness_)) {
    capture_.reset();
    client_life_.reset();
    // All is then scanned again, as in a first backup.
    if (random_.chance(0.4)) token_.clear();
    pause = random_.between(kTick, kLongestRest / 3);
  }
  cluster_.world().scheduler.after(pause, [this] { tick(); });
}

void SimulatedBackup::resume() {
  capture_.reset();
  attempts_ = 0;
  unsaved_.clear();
  for (const pb::Patch& patch : later_patches_) *unsaved_.emplace_back().mutable_patch() = patch;
  const auto life = std::make_shared<bool>();
  client_life_ = life;
  SimulatedClient& client = random_.pick(cluster_.clients());
  client.host().post([this, &client, life] {
    client.engine().timers().at(kNever, [life] {});
    const auto token = client::StreamPlace::parse(token_);
    capture_ = std::make_unique<backup::Capture>(
        client.engine(), token ? token->place : client::StreamPlace(range_), period_);
  });
}

void SimulatedBackup::take_blocks() {
  for (pb::BackupBlock& block : capture_->take_blocks()) {
    block.has_instant() ? save(block.instant()) : unsaved_.push_back(std::move(block));
  }
  if (const std::optional<Result> failure = capture_->take_failure())
    last_failure_ = failure->message;
  const uint64_t attempts = capture_->progress().attempts;
  if (std::exchange(attempts_, attempts) != attempts) attempt_began_after_ = ticked_at_;
}

void SimulatedBackup::save(const pb::BackupInstant& instant) {
  spdlog::debug("The backup has an instant");
  token_ = instant.token();
  later_patches_.clear();
  for (const pb::BackupBlock& block : std::exchange(unsaved_, {})) {
    if (block.has_later_patch()) {
      later_patches_.push_back(block.later_patch());
      continue;
    }
    RT_CHECK(backup::is_well_formed(block.patch()));
    overlay_.add(block.patch());
    saved_rows_.push_back(block.patch().rows());
  }
  instants_.push_back({.range = range_, .start = attempt_began_after_, .end = cluster_.now()});
  backup::Overlay::Reading reading(overlay_, {},
                                   [this](size_t place) { return saved_rows_[place]; });
  while (const std::optional<tree::Row> row = reading.next()) {
    if (row->expiry == backup::kErased) continue;
    instants_.back().rows.push_back(backup::copy_of(*row));
  }
}

std::string SimulatedBackup::check() const {
  return failure_of(check_backups(instants_, cluster_.history()));
}

std::string SimulatedBackup::finish(Duration limit) {
  if (!is_running_) return "";
  restlessness_ = 0;
  // By key: its values before the instant, in it, and after it. Holds may end at any time.
  std::map<std::string, std::array<std::optional<std::string>, 3>> values;
  const auto note = [&](size_t when, const auto& rows) {
    for (const auto& row : rows) {
      if (!row.expires_at) values[std::string(row.key)].at(when) = row.value;
    }
  };
  const auto scan = [&](size_t when) {
    const Result result = cluster_.clients().front().call(
        {.kind = check::Kind::kScan,
         .scan = {.from = range_.low, .to = range_.high, .timeout = limit}},
        limit);
    cluster_.history().calls.pop_back();
    note(when, result.rows);
    return result.ok();
  };
  const bool has_scanned = scan(0);
  const Instant scanned_at = cluster_.now();
  if (!cluster_.wait_until(
          [&] { return !instants_.empty() && instants_.back().start > scanned_at; }, limit)) {
    return "The backup got no last instant. " + last_failure_;
  }
  note(1, instants_.back().rows);
  is_running_ = false;
  capture_.reset();
  if (!has_scanned || !scan(2)) return "A healthy cluster did not answer a scan.";
  for (const auto& [key, each] : values) {
    if (each[0] != each[2] || each[0] == each[1]) continue;
    return failure_of(fmt::format("its last instant has {} at {}, and the index has {}\n",
                                  each[1].value_or("nothing"), key, each[0].value_or("nothing")));
  }
  return "";
}

}  // namespace roamtree::sim
