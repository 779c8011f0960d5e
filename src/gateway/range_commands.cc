// The commands that work on a range of keys, but for scans.

#include "gateway/handlers.h"

#include <array>

#include "gateway/step_words.h"

namespace roamtree::gateway {
namespace {

// How long RT.WATCH waits for a change. The usual wait is shorter than clients' read timeouts, and
// the longest is no longer than a gateway usually takes to stop.
constexpr std::chrono::milliseconds kUsualWait = 1s;
constexpr std::chrono::milliseconds kLongestWait = 10s;

struct RangeBounds {
  explicit RangeBounds(Arguments& arguments) : from(arguments.take()), to(arguments.take()) {}

  std::optional<KeyRange> keys() const { return keys_between(from, to); }

  std::string from;
  std::string to;
};

std::string render_number_of_rows(Results results) {
  return reply::integer(static_cast<int64_t>(results.front().count));
}

std::string render_prepared(Results results) {
  const Result& result = results.front();
  return result.ok() ? render_number_of_rows(results) : reply::error("PARTIAL " + result.message);
}

std::string render_changes(const Watched& watched) {
  if (!watched.result.ok()) {
    return reply::error("EXPIRED The changes after that token are no longer kept; watch afresh.");
  }
  constexpr auto kWords =
      std::to_array<std::string_view>({"put", "delete", "expire", "delete-range"});
  std::string text =
      reply::array(4) + reply::bulk(watched.token) + reply::array(watched.changes.size());
  for (const KeyChange& change : watched.changes) {
    const bool is_put = change.kind == KeyChange::Kind::kPut;
    const bool has_third = is_put || change.kind == KeyChange::Kind::kEraseRange;
    text += reply::array(has_third ? 3 : 2);
    reply::append_bulk(text, kWords.at(static_cast<size_t>(change.kind)));
    reply::append_bulk(text, change.key);
    if (has_third) reply::append_bulk(text, is_put ? change.value : change.to);
  }
  return text + reply::integer(watched.in_force ? 1 : 0) +
         reply::integer(watched.is_instant ? 1 : 0);
}

}  // namespace

Job take(Arguments& arguments, Context& /*context*/) {
  const RangeBounds bounds(arguments);
  const uint32_t limit = arguments.left() > 0 ? arguments.take_count("limit", kMaxTakeRows) : 1;
  arguments.expect_end();
  const auto make = [=](Client& client, const WriteOptions& write, Client::Callback done) {
    client.take(bounds.from, bounds.to, options_like(write, TakeOptions{.limit = limit}),
                std::move(done));
  };
  return job_of({.range = bounds.keys(),
                 .writes_range = true,
                 .peers_in_range = "take",
                 .rows = limit,
                 .make = make},
                render_rows);
}

Job delete_range(Arguments& arguments, Context& /*context*/) {
  const RangeBounds bounds(arguments);
  const auto make = [=](Client& client, const WriteOptions& write, Client::Callback done) {
    client.erase_range(bounds.from, bounds.to, options_like<EraseRangeOptions>(write),
                       std::move(done));
  };
  return job_of({.range = bounds.keys(), .writes_range = true, .make = make},
                [](Results) { return reply::ok(); });
}

Job count_range(Arguments& arguments, Context& /*context*/) {
  const RangeBounds bounds(arguments);
  const auto make = [=](Client& client, const WriteOptions& write, Client::Callback done) {
    client.count(bounds.from, bounds.to, {.timeout = write.timeout}, std::move(done));
  };
  return job_of({.range = bounds.keys(), .make = make}, render_number_of_rows);
}

Job prepare(Arguments& arguments, Context& /*context*/) {
  const RangeBounds bounds(arguments);
  const std::chrono::seconds length(arguments.take_count("seconds", kMaxPreparedTime / 1s));
  const auto make = [=](Client& client, const WriteOptions& write, Client::Callback done) {
    client.prepare(bounds.from, bounds.to, length, {.timeout = write.timeout}, std::move(done));
  };
  return job_of({.make = make}, render_prepared);
}

Job prepare_spans(Arguments& arguments, Context& /*context*/) {
  const std::chrono::seconds length(arguments.take_count("seconds", kMaxPreparedTime / 1s));
  std::vector<Span> spans;
  while (arguments.take_if("span")) spans.push_back(take_span(arguments));
  arguments.expect_end();
  const auto make = [=](Client& client, const WriteOptions& write, Client::Callback done) {
    client.prepare_spans(spans, length, {.timeout = write.timeout}, std::move(done));
  };
  return job_of({.make = make}, render_prepared);
}

// It waits for no write, and takes none of the budget of rows, which it would hold while it waits.
// So it runs alone, and a connection has at most one.
Job watch_range(Arguments& arguments, Context& /*context*/) {
  const RangeBounds bounds(arguments);
  WatchOptions options{.from = bounds.from, .to = bounds.to, .wait = kUsualWait};
  while (arguments.left() > 0) {
    if (arguments.take_if("resume")) {
      options.resume = arguments.take();
    } else if (arguments.take_if("withrows")) {
      options.with_rows = true;
    } else if (arguments.take_if("instants")) {
      options.whole_instants = true;
    } else if (arguments.take_if("wait")) {
      options.wait = 1ms * arguments.take_count("wait", kLongestWait.count());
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
  Job job = job_of({.rows = 0, .make = make},
                   [](Results results) { return results.front().value.value_or(""); });
  job.runs_alone = true;
  return job;
}

}  // namespace roamtree::gateway
