// Turns the option structs of the C interface into those of the C++ library.
//
// A caller may have been built with an older or a newer header, so its struct may be shorter or
// longer than the library's. Missing fields are zero, and extra ones must be: to ignore a condition
// that the caller set would be worse than to fail. Linux's openat2 and clone3 have the same rule.
#pragma once

#include <span>
#include <string>
#include <variant>
#include <vector>

#include "roamtree/c.h"
#include "roamtree/client.h"

namespace roamtree::c {

// The options, or a constant sentence that says what is wrong with them.
template <typename Options>
using Converted = std::variant<Options, const char*>;

Converted<ClientOptions> convert(const roamtree_client_options* given);
Converted<ReadOptions> convert(const roamtree_call_options* given);
Converted<WriteOptions> convert(const roamtree_write_options* given);
Converted<ScanOptions> convert(const roamtree_scan_options* given);
Converted<ClaimOptions> convert(const roamtree_claim_options* given);
Converted<WatchOptions> convert(const roamtree_watch_options* given);

// Which of a write's options a call takes, beside its timeout and its request ID.
struct Takes {
  bool if_value = false;
  bool ttl = false;
};

// It is wrong to set any other.
Converted<WriteOptions> convert(const roamtree_write_options* given, Takes takes);

template <typename Options>
Options common_part(const WriteOptions& write) {
  Options options;
  options.request_id = write.request_id;
  options.make_request_id = write.make_request_id;
  options.timeout = write.timeout;
  return options;
}

Ttl ttl_of(int64_t ttl_ms);
Bounds bounds_of(const roamtree_bounds* given);
std::vector<AtomicStep> copy_of(std::span<const roamtree_step> steps);
std::vector<Span> copy_of(std::span<const roamtree_span> spans);
inline std::string copy_of(roamtree_bytes bytes) { return {bytes.data, bytes.data + bytes.size}; }

}  // namespace roamtree::c
