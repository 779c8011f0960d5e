#include "gateway/handlers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "gateway/expiry.h"
#include "gateway/record_job.h"

namespace roamtree::gateway {
namespace {

// How long RT.WATCH waits for a change. The usual wait is shorter than clients' read timeouts, and
// the longest is no longer than a gateway usually takes to stop.
constexpr std::chrono::milliseconds kUsualWait = 1s;
constexpr std::chrono::milliseconds kLongestWait = 10s;

Job job_on(RangeCall call, bool may_write, std::function<std::string(Results)> render) {
  return {.calls = {{.kind = Call::Kind::kRanges,
                     .may_write = may_write,
                     .on_ranges = std::make_shared<RangeCall>(std::move(call))}},
          .render = std::move(render)};
}

uint32_t take_number(Arguments& arguments, std::string_view name, int64_t most) {
  const int64_t number = arguments.take_integer();
  if (number >= 1 && number <= most) return static_cast<uint32_t>(number);
  throw Rejection(fmt::format("ERR The {} must be from 1 to {}.", name, most));
}

// Adds the span's keys to `ranges`.
Span take_span(Arguments& arguments, std::vector<KeyRange>& ranges) {
  Span span{.prefix = arguments.take()};
  const std::string first = arguments.take();
  const std::string last = arguments.take();
  if (first.size() != last.size() || first > last ||
      !std::ranges::all_of(first + last, absl::ascii_isdigit) ||
      !absl::SimpleAtoi(first, &span.first) || !absl::SimpleAtoi(last, &span.last)) {
    throw Rejection("ERR A SPAN is a prefix and two numbers of one width, such as row-a/ 01 20.");
  }
  span.width = first.size();
  ranges.push_back({span.prefix + first, successor_of(span.prefix + last)});
  return span;
}

// None of the ranges may be open.
KeyRanges joined(std::vector<KeyRange> ranges) {
  std::ranges::sort(ranges, {}, &KeyRange::low);
  KeyRanges all;
  for (KeyRange& range : ranges) {
    if (all.empty() || all.back().high < range.low) {
      all.push_back(std::move(range));
    } else {
      all.back().high = std::max(all.back().high, range.high);
    }
  }
  return all;
}

std::string render_keys(Results results) {
  std::string keys = reply::array(results.front().rows.size());
  for (const RowView row : results.front().rows) reply::append_bulk(keys, row.key);
  return keys;
}

std::string render_changes(const Watched& watched) {
  if (!watched.result.ok()) {
    return reply::error("EXPIRED The changes after that token are no longer kept; watch afresh.");
  }
  constexpr auto kWords =
      std::to_array<std::string_view>({"put", "delete", "expire", "delete-range"});
  std::string text =
      reply::array(2) + reply::bulk(watched.token) + reply::array(watched.changes.size());
  for (const KeyChange& change : watched.changes) {
    const bool is_put = change.kind == KeyChange::Kind::kPut;
    const bool has_third = is_put || change.kind == KeyChange::Kind::kEraseRange;
    text += reply::array(has_third ? 3 : 2);
    reply::append_bulk(text, kWords.at(static_cast<size_t>(change.kind)));
    reply::append_bulk(text, change.key);
    if (has_third) reply::append_bulk(text, is_put ? change.value : change.to);
  }
  return text;
}

}  // namespace

Job claim(Arguments& arguments, Context& /*context*/) {
  const uint32_t count = take_number(arguments, "count", kMaxClaimKeys);
  const std::string value = arguments.take();
  std::vector<Span> spans;
  std::vector<KeyRange> ranges;
  ClaimOptions options;
  for (Choice expiry; arguments.left() > 0;) {
    if (arguments.take_if("span")) {
      spans.push_back(take_span(arguments, ranges));
    } else if (arguments.take_if("nosingle")) {
      options.leave_no_single = true;
    } else if (expiry.take_if(arguments, {"ex", "px"})) {
      options.ttl = Expiry(expiry.name, expiry.argument, /*must_be_positive=*/true).left();
    } else {
      throw syntax_error();
    }
  }
  if (spans.empty()) throw Rejection("ERR RT.CLAIM needs a SPAN.");
  auto make = [=](Client& client, const WriteOptions& write, Client::Callback done) mutable {
    options.request_id = write.request_id;
    options.timeout = write.timeout;
    client.claim(spans, count, value, options, std::move(done));
  };
  return job_on({joined(std::move(ranges)), count, std::move(make)}, /*may_write=*/true,
                render_keys);
}

Job take(Arguments& arguments, Context& /*context*/) {
  const std::string from = arguments.take();
  const std::string to = arguments.take();
  const uint32_t limit = arguments.left() > 0 ? take_number(arguments, "limit", kMaxTakeRows) : 1;
  arguments.expect_end();
  const auto make = [=](Client& client, const WriteOptions& write, Client::Callback done) {
    client.take(from, to,
                {.limit = limit, .request_id = write.request_id, .timeout = write.timeout},
                std::move(done));
  };
  return job_on({keys_between(from, to), limit, make}, /*may_write=*/true, render_rows);
}

Job count_range(Arguments& arguments, Context& /*context*/) {
  const std::string from = arguments.take();
  const std::string to = arguments.take();
  const auto make = [=](Client& client, const WriteOptions& write, Client::Callback done) {
    client.count(from, to, {.timeout = write.timeout}, std::move(done));
  };
  return job_on(
      {.ranges = keys_between(from, to), .make = make}, /*may_write=*/false,
      [](Results results) { return reply::integer(static_cast<int64_t>(results.front().count)); });
}

Job watch_range(Arguments& arguments, Context& /*context*/) {
  WatchOptions options{.from = arguments.take(), .to = arguments.take(), .wait = kUsualWait};
  while (arguments.left() > 0) {
    if (arguments.take_if("resume")) {
      options.resume = arguments.take();
    } else if (arguments.take_if("withrows")) {
      options.with_rows = true;
    } else if (arguments.take_if("wait")) {
      options.wait = 1ms * take_number(arguments, "wait", kLongestWait.count());
    } else {
      throw syntax_error();
    }
  }
  const auto make = [options](Client& client, const WriteOptions&, Client::Callback done) {
    client.watch(options, [done = std::move(done)](Watched watched) {
      watched.result.value = render_changes(watched);
      done(std::move(watched.result));
    });
  };
  return job_on({.ranges = keys_between(options.from, options.to), .make = make},
                /*may_write=*/false,
                [](Results results) { return results.front().value.value_or(""); });
}

}  // namespace roamtree::gateway
