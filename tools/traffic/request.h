// One call, as the system that is measured is given it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "roamtree/client.h"
#include "traffic/workload.h"

namespace roamtree::traffic {

struct Request {
  Verb verb = Verb::kLookup;
  std::string key;
  // For an insert, a put or a claim.
  std::string value;
  // A scan asks for the first `limit` rows in [key, to), or for the last if it is in reverse. An
  // empty bound is open. A count has the same range. A claim asks for `limit` keys. An add adds 1.
  std::string to;
  uint64_t limit = 0;
  bool reverse = false;
  Duration timeout{};
  // For a write.
  std::optional<std::chrono::milliseconds> ttl;
  bool has_request_id = false;
  std::vector<Span> spans;
  std::vector<AtomicStep> steps;

  WriteOptions write_options() const {
    return {.timeout = timeout, .make_request_id = has_request_id, .ttl = ttl};
  }
};

}  // namespace roamtree::traffic
