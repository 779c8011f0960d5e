#include "gateway/handlers.h"

#include <fmt/format.h>

#include <algorithm>

#include "gateway/glob.h"

namespace roamtree::gateway {
namespace {

// Redis's default page is ten keys. But a page here costs a round trip to the cluster, however
// small it is.
constexpr uint64_t kDefaultPageRows = 100;
constexpr size_t kMaxPatternBytes = 256;
// Matching may take a step for each byte of the pattern and of the key. A page ends early after
// this many, which is a few milliseconds, since all connections wait for it.
constexpr size_t kMaxMatchingSteps = 2 << 20;

struct Page {
  std::string pattern = "*";
  uint64_t rows = kDefaultPageRows;
  bool wants_strings = true;
};

Page take_page(Arguments& arguments) {
  Page page;
  while (arguments.left() > 0) {
    if (arguments.take_if("match")) {
      page.pattern = arguments.take();
    } else if (arguments.take_if("count")) {
      const int64_t count = arguments.take_integer();
      if (count < 1) throw syntax_error();
      page.rows = std::min<uint64_t>(count, kMaxRows);
    } else if (arguments.take_if("type")) {
      page.wants_strings = is_word(arguments.take(), "string");
    } else {
      throw syntax_error();
    }
  }
  if (page.pattern.size() <= kMaxPatternBytes) return page;
  throw unsupported(fmt::format("A pattern may be at most {} bytes long.", kMaxPatternBytes));
}

// The least key that the page may hold.
std::string resume_from(std::string_view cursor, SharedState& shared_state) {
  if (cursor == "0") return "";
  if (const auto key = shared_state.cursors.last_key(cursor)) return successor_of(*key);
  throw Rejection(shared_state.settings.cursors.are_long
                      ? "ERR invalid cursor: send it back digit for digit, or if this client "
                        "cannot, start the gateway without --long-cursors"
                      : "ERR invalid cursor: it is too old, or from another gateway or before a "
                        "restart; scan again, or see --long-cursors");
}

std::string render_page(const Rows& rows, const Page& page, Cursors& cursors) {
  std::string keys;
  size_t count = 0;
  size_t examined = 0;
  for (size_t steps = 0; examined < rows.size() && steps < kMaxMatchingSteps; examined++) {
    const std::string_view key = rows[examined].key;
    steps += key.size() * page.pattern.size();
    if (!matches(page.pattern, key)) continue;
    reply::append_bulk(keys, key);
    count++;
  }
  const bool is_last = examined == rows.size() && rows.size() < page.rows;
  const std::string cursor = is_last ? "0" : cursors.make(rows[examined - 1].key);
  return reply::array(2) + reply::bulk(cursor) + reply::array(count) + keys;
}

}  // namespace

std::string render_rows(Results results) {
  std::string rows = reply::array(results.front().rows.size());
  const std::string pair = reply::array(2);
  for (const RowView row : results.front().rows) {
    rows += pair;
    reply::append_bulk(rows, row.key);
    reply::append_bulk(rows, row.value);
  }
  return rows;
}

Job scan(Arguments& arguments, Context& context) {
  const std::string cursor = arguments.take();
  const Page page = take_page(arguments);
  const std::string from = resume_from(cursor, context.shared_state);
  if (!page.wants_strings) return {.reply = reply::array(2) + reply::bulk("0") + reply::array(0)};
  const KeyRange range = range_of_pattern(page.pattern);
  const ScanOptions options{
      .from = std::max(from, range.low), .to = range.high, .limit = page.rows};
  return {.calls = {{.kind = Call::Kind::kScan, .scan = options}},
          .render = [page, &context](std::span<const Result> results) {
            return render_page(results.front().rows, page, context.shared_state.cursors);
          }};
}

Job range(Arguments& arguments, Context& /*context*/) {
  ScanOptions options{.from = arguments.take(), .to = arguments.take()};
  // A limit that is too large is refused and not lowered, because fewer rows than were asked for
  // must mean that there are no more.
  options.limit = arguments.take_count("limit", kMaxRows);
  options.reverse = arguments.take_if("rev");
  arguments.expect_end();
  return {.calls = {{.kind = Call::Kind::kScan, .scan = options}}, .render = render_rows};
}

}  // namespace roamtree::gateway
