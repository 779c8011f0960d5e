// Runs a capture (backup/capture.h) on the command's own thread, in turns with the writing of its
// blocks. So an output that is slow also slows the reading, and memory stays bounded.
#pragma once

#include <memory>
#include <optional>

#include "backup/capture.h"
#include "cli/terminal.h"

namespace roamtree::cli {

class CaptureRunner {
 public:
  // Throws a Failure if no server answers.
  explicit CaptureRunner(ClientOptions options);

  Client& client() { return client_; }
  Duration timeout() const { return timeout_; }
  // A header for the first instant of a new series.
  pb::BackupHeader new_header(const KeyRange& range) const;
  uint64_t cluster() const { return engine_->directory().get().cluster(); }

  void start(client::StreamPlace from, std::optional<Duration> period);
  // Runs for a few milliseconds, and returns the blocks that were made. If the cluster has not
  // served some keys for the whole timeout, it throws a Failure, or with a period only says so.
  std::vector<pb::BackupBlock> run();
  const backup::Capture::Progress& progress() const { return capture_->progress(); }

 private:
  void report(const Result& failure, Instant now);

  const Duration timeout_;
  Client client_;
  client::Engine* engine_ = nullptr;
  std::unique_ptr<backup::Capture> capture_;
  bool follows_ = false;
  std::unique_ptr<ProgressLine> line_;
  Instant ran_at_{};
  // Calls that fail before this are not reported.
  Instant quiet_until_{};
  // The seconds in which keys have fallen behind, and the end of the last of those.
  uint64_t setbacks_ = 0;
  int seconds_behind_ = 0;
  Instant behind_until_{};
};

}  // namespace roamtree::cli
