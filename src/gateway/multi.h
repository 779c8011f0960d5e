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
  void open() { is_open_ = true; }
  // `bytes` is the size of the job's command. Throws a Rejection if the job cannot be a part.
  void queue(Job job, size_t bytes);
  // A command could not be queued, so EXEC will run none.
  void spoil() { is_spoilt_ = true; }
  bool is_spoilt() const { return is_spoilt_; }

  // These two return the jobs of WATCH and of EXEC.
  Job watch(std::vector<std::string> keys);
  Job execute(Protocol protocol) &&;

  // Roughly the memory that it takes.
  size_t bytes() const;

 private:
  // One WATCH. Its job fills in the records, which may be after EXEC has been planned.
  struct Watch {
    std::vector<std::string> keys;
    std::vector<Record> records;
    size_t bytes = 0;
  };

  std::string run(View& view, Protocol protocol) const;

  bool is_open_ = false;
  bool is_spoilt_ = false;
  std::vector<Job> jobs_;
  size_t job_bytes_ = 0;
  std::vector<std::shared_ptr<Watch>> watches_;
  size_t watched_keys_ = 0;
};

}  // namespace roamtree::gateway
