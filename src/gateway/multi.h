// What a connection gathers for its next EXEC: the keys that it watches, and the commands that it
// has queued since MULTI.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "gateway/job.h"
#include "gateway/resp.h"

namespace roamtree::gateway {

class Multi {
 public:
  // Whether the connection is between MULTI and its EXEC or DISCARD.
  bool is_open() const { return is_open_; }
  // `is_pipelined` tells that the client did not wait for the reply to MULTI.
  void open(bool is_pipelined) {
    is_open_ = true;
    is_pipelined_ = is_pipelined;
  }
  bool is_pipelined() const { return is_pipelined_; }
  // `bytes` is the size of the job's command. Throws a Rejection if the job cannot be a part.
  void queue(Job job, size_t bytes);
  // A command could not be queued, so EXEC will run none. Its reply was this error if
  // `is_reported`, and otherwise QUEUED.
  void spoil(std::string_view error, bool is_reported);
  bool has_reported_error() const { return has_reported_error_; }
  // How many commands have had the reply QUEUED.
  size_t commands() const { return commands_; }

  // These two return the jobs of WATCH and of EXEC.
  Job watch(std::vector<std::string> keys);
  Job execute(Protocol protocol) &&;

  // Roughly the memory that it takes.
  size_t bytes() const;

 private:
  std::string run(View& view, Protocol protocol) const;

  bool is_open_ = false;
  bool is_pipelined_ = false;
  std::string first_error_;
  bool has_reported_error_ = false;
  size_t commands_ = 0;
  std::vector<Job> jobs_;
  size_t job_bytes_ = 0;
  std::vector<std::shared_ptr<WatchedKey>> watched_;
};

}  // namespace roamtree::gateway
