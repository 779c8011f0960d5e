#include "options.h"

#include <algorithm>
#include <cstring>
#include <sstream>

namespace roamtree::c {
namespace {

using std::chrono::milliseconds;

// Where a field ends.
#define END_OF(type, field) (offsetof(type, field) + sizeof(type::field))

// `first_size` is the size that the struct had when it was first published. It never changes.
template <typename Struct>
const char* read_struct(const Struct* given, size_t first_size, Struct& known) {
  if (given == nullptr) return nullptr;
  if (given->size < first_size) return "The options' size is too small; set it to their sizeof.";
  const size_t common = std::min(given->size, sizeof known);
  const char* bytes = reinterpret_cast<const char*>(given);
  if (std::any_of(bytes + common, bytes + given->size, [](char byte) { return byte != 0; })) {
    return "An option is set that this library does not know; use a newer library.";
  }
  std::memcpy(&known, given, common);
  if constexpr (requires { known.timeout_ms; }) {
    if (known.timeout_ms < 0) return "The timeout is negative; use a positive one.";
  }
  return nullptr;
}

constexpr const char* kUnknownFlag = "A flag is set that this call does not know; clear it.";

Timeout timeout_of(int64_t timeout_ms) {
  if (timeout_ms == 0) return std::nullopt;
  // Any longer would overflow in nanoseconds.
  return std::min(milliseconds(timeout_ms), kMaxTtl);
}

// The kinds are in the same order, but C's begin at one, so that a step without any is bad input.
AtomicStep::Kind kind_of(const roamtree_step& step) {
  static_assert(static_cast<int>(AtomicStep::Kind::kGet) == ROAMTREE_STEP_GET - 1);
  const bool is_known = step.kind >= ROAMTREE_STEP_INSERT && step.kind <= ROAMTREE_STEP_GET;
  return static_cast<AtomicStep::Kind>(is_known ? step.kind - 1 : UINT8_MAX);
}

// With no bounds, its span is too long, which is bad input.
AtomicStep insert_any_of(const roamtree_step& step) {
  const roamtree_bounds bounds = step.bounds != nullptr ? *step.bounds : roamtree_bounds{0, -1};
  Span span{copy_of(step.key), static_cast<uint64_t>(bounds.min), static_cast<uint64_t>(bounds.max),
            /*width=*/1, step.kind == ROAMTREE_STEP_INSERT_ANY_BINARY};
  const uint64_t base = span.big_endian ? 256 : 10;
  for (uint64_t rest = span.last / base; rest != 0; rest /= base) span.width++;
  const auto count = static_cast<uint32_t>(std::clamp<int64_t>(step.delta, 0, UINT32_MAX));
  return AtomicStep::insert_any(std::move(span), count, copy_of(step.value), ttl_of(step.ttl_ms));
}

}  // namespace

Converted<ClientOptions> convert(const roamtree_client_options* given) {
  roamtree_client_options known{};
  const size_t first_size = END_OF(roamtree_client_options, cache_bytes);
  if (const char* problem = read_struct(given, first_size, known)) return problem;

  ClientOptions options;
  std::istringstream addresses(known.cluster != nullptr ? known.cluster : "");
  for (std::string address; std::getline(addresses, address, ',');) {
    if (!address.empty()) options.cluster.push_back(address);
  }
  if (options.cluster.empty()) return "No cluster is named; give HOST:PORT of a server.";
  if (known.policy != nullptr) {
    const std::optional<Policy> policy = parse_policy(known.policy);
    if (!policy) return "There is no policy of that name; leave it out for the default.";
    options.policy = *policy;
  }
  if (known.credentials != nullptr) options.credentials = known.credentials;
  if (known.cache_bytes != 0) options.cache_bytes = known.cache_bytes;
  options.timeout = timeout_of(known.timeout_ms).value_or(options.timeout);
  return options;
}

Converted<ReadOptions> convert(const roamtree_call_options* given) {
  roamtree_call_options known{};
  const size_t first_size = END_OF(roamtree_call_options, timeout_ms);
  if (const char* problem = read_struct(given, first_size, known)) return problem;
  return ReadOptions{.timeout = timeout_of(known.timeout_ms)};
}

Converted<WriteOptions> convert(const roamtree_write_options* given) {
  constexpr uint64_t kFlags =
      ROAMTREE_IF_PRESENT | ROAMTREE_RETURN_PREVIOUS | ROAMTREE_MAKE_REQUEST_ID;
  roamtree_write_options known{};
  const size_t first_size = END_OF(roamtree_write_options, request_id);
  if (const char* problem = read_struct(given, first_size, known)) return problem;
  if ((known.flags & ~kFlags) != 0) return kUnknownFlag;

  WriteOptions options{.timeout = timeout_of(known.timeout_ms),
                       .make_request_id = (known.flags & ROAMTREE_MAKE_REQUEST_ID) != 0,
                       .if_present = (known.flags & ROAMTREE_IF_PRESENT) != 0,
                       .return_previous = (known.flags & ROAMTREE_RETURN_PREVIOUS) != 0};
  if (known.if_value != nullptr) options.if_value = copy_of(*known.if_value);
  options.ttl = ttl_of(known.ttl_ms);
  if (known.request_id != nullptr) {
    options.request_id = RequestId::parse(known.request_id);
    if (!options.request_id) return "The request ID is not a UUID of version 7; make a new one.";
  }
  return options;
}

Converted<ScanOptions> convert(const roamtree_scan_options* given) {
  roamtree_scan_options known{};
  const size_t first_size = END_OF(roamtree_scan_options, limit);
  if (const char* problem = read_struct(given, first_size, known)) return problem;
  if ((known.flags & ~uint64_t{ROAMTREE_REVERSE}) != 0) return kUnknownFlag;
  return ScanOptions{.limit = known.limit,
                     .reverse = (known.flags & ROAMTREE_REVERSE) != 0,
                     .timeout = timeout_of(known.timeout_ms)};
}

Converted<WriteOptions> convert(const roamtree_write_options* given, Takes takes) {
  Converted<WriteOptions> converted = convert(given);
  const auto* options = std::get_if<WriteOptions>(&converted);
  if (options == nullptr) return converted;
  if (options->if_present || options->return_previous) return kUnknownFlag;
  if (options->if_value && !takes.if_value) return "This call takes no if_value; clear it.";
  if (options->ttl && !takes.ttl) return "This call takes no ttl_ms in its options; clear it.";
  return converted;
}

Converted<ClaimOptions> convert(const roamtree_claim_options* given) {
  roamtree_claim_options known{};
  const size_t first_size = END_OF(roamtree_claim_options, with_count);
  if (const char* problem = read_struct(given, first_size, known)) return problem;
  const roamtree_write_options as_write{
      .size = sizeof as_write,
      .timeout_ms = known.timeout_ms,
      .flags = known.flags & ~uint64_t{ROAMTREE_LEAVE_NO_SINGLE | ROAMTREE_APART},
      .request_id = known.request_id};
  const Converted<WriteOptions> write = convert(&as_write, {});
  if (const auto* problem = std::get_if<const char*>(&write)) return *problem;

  auto options = common_part<ClaimOptions>(std::get<WriteOptions>(write));
  options.ttl = ttl_of(known.ttl_ms);
  options.with = copy_of(std::span(known.with, known.with_count));
  options.leave_no_single = (known.flags & ROAMTREE_LEAVE_NO_SINGLE) != 0;
  options.apart = (known.flags & ROAMTREE_APART) != 0;
  return options;
}

Converted<WatchOptions> convert(const roamtree_watch_options* given) {
  constexpr uint64_t kFlags = ROAMTREE_WITH_ROWS | ROAMTREE_WHOLE_INSTANTS;
  roamtree_watch_options known{};
  const size_t first_size = END_OF(roamtree_watch_options, resume);
  if (const char* problem = read_struct(given, first_size, known)) return problem;
  if ((known.flags & ~kFlags) != 0) return kUnknownFlag;
  if (known.wait_ms < 0) return "The wait is negative; use a positive one.";

  WatchOptions options{.resume = known.resume != nullptr ? known.resume : "",
                       .with_rows = (known.flags & ROAMTREE_WITH_ROWS) != 0,
                       .whole_instants = (known.flags & ROAMTREE_WHOLE_INSTANTS) != 0};
  options.wait = timeout_of(known.wait_ms).value_or(options.wait);
  return options;
}

Ttl ttl_of(int64_t ttl_ms) { return ttl_ms == 0 ? Ttl() : milliseconds(ttl_ms); }

Bounds bounds_of(const roamtree_bounds* given) {
  return given == nullptr ? Bounds{} : Bounds{given->min, given->max};
}

std::vector<AtomicStep> copy_of(std::span<const roamtree_step> steps) {
  std::vector<AtomicStep> copies;
  copies.reserve(steps.size());
  for (const roamtree_step& step : steps) {
    if (step.kind == ROAMTREE_STEP_INSERT_ANY || step.kind == ROAMTREE_STEP_INSERT_ANY_BINARY) {
      copies.push_back(insert_any_of(step));
      continue;
    }
    copies.push_back({kind_of(step), copy_of(step.key), copy_of(step.value), ttl_of(step.ttl_ms),
                      step.delta, bounds_of(step.bounds)});
  }
  return copies;
}

std::vector<Span> copy_of(std::span<const roamtree_span> spans) {
  std::vector<Span> copies;
  copies.reserve(spans.size());
  for (const roamtree_span& span : spans) {
    copies.push_back(
        {copy_of(span.prefix), span.first, span.last, span.width, span.big_endian != 0});
  }
  return copies;
}

}  // namespace roamtree::c
