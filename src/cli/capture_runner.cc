#include "cli/capture_runner.h"

#include <utility>

#include "cli/failure.h"
#include "client/request_dates.h"

namespace roamtree::cli {
namespace {

constexpr Duration kTurn = 5ms;
// A backup that is slower than the changes would fill its disk, and never end.
constexpr int kMostSecondsBehind = 60;

ClientOptions without_thread(ClientOptions options) {
  options.own_thread = false;
  return options;
}

}  // namespace

CaptureRunner::CaptureRunner(ClientOptions options)
    : timeout_(options.timeout), client_(without_thread(std::move(options))) {
  const Result ping = RequestDates::on_engine(client_, [this](client::Engine& engine, auto done) {
    engine_ = &engine;
    engine.ping({}, std::move(done));
  });
  if (!ping.ok()) throw Failure(ping.outcome, ping.message);
}

pb::BackupHeader CaptureRunner::new_header(const KeyRange& range) const {
  pb::BackupHeader header;
  header.set_cluster(cluster());
  header.set_low(range.low);
  header.set_high(range.high);
  header.set_series(engine_->settings().entropy());
  header.set_number(1);
  return header;
}

void CaptureRunner::start(client::StreamPlace from, std::optional<Duration> period) {
  RequestDates::on_engine(client_, [&](client::Engine& engine, const Client::Callback& done) {
    capture_ = std::make_unique<backup::Capture>(engine, std::move(from), period);
    done({});
  });
  follows_ = period.has_value();
  ran_at_ = engine_->timers().now();
}

std::vector<pb::BackupBlock> CaptureRunner::run() {
  const Instant now = engine_->timers().now();
  // The output has held the calls up, so the cluster is not to blame if they time out.
  if (now - ran_at_ > timeout_ / 2) quiet_until_ = now + timeout_ / 2;
  client_.run_until(std::chrono::steady_clock::now() +
                    (capture_->is_scanning() ? kTurn : 4 * kTurn));
  ran_at_ = engine_->timers().now();

  if (const std::optional<Result> failure = capture_->take_failure()) report(*failure, now);
  if (std::exchange(setbacks_, progress().setbacks) != progress().setbacks &&
      now >= behind_until_) {
    behind_until_ = now + 1s;
    line_.reset();
    print_aside(
        "Some keys are being copied again, since the servers no longer have their changes.\n");
    if (!follows_ && ++seconds_behind_ == kMostSecondsBehind) {
      throw Failure(Outcome::kRefused,
                    "The rows change faster than this backup can store them; give it a faster "
                    "disk or link, or a smaller range.");
    }
  }
  if (capture_->is_scanning()) {
    if (line_ == nullptr) line_ = std::make_unique<ProgressLine>();
    if (progress().scanned_rows != 0)
      line_->show(fmt::format("Copied {} rows", progress().scanned_rows));
  } else {
    line_.reset();
  }
  return capture_->take_blocks();
}

void CaptureRunner::report(const Result& failure, Instant now) {
  if (now < quiet_until_) return;
  if (!follows_ || failure.outcome == Outcome::kBadInput) {
    throw Failure(failure.outcome, failure.message);
  }
  line_.reset();
  print_aside(failure.message + " Still trying.\n");
  quiet_until_ = now + timeout_;
}

}  // namespace roamtree::cli
