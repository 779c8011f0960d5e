#include "cli/range_reader.h"

#include <list>
#include <memory>
#include <optional>

#include "cli/call_window.h"
#include "cli/failure.h"
#include "cli/own_prefixes.h"
#include "cli/range_parts.h"
#include "client/engine.h"
#include "client/part_calls.h"
#include "tree/rows.h"
#include "walk/continuation.h"

namespace roamtree::cli {
namespace {

// Parts are divided so many windows ahead, so that each is ready when its turn comes.
constexpr size_t kWindowsDividedAhead = 3;

RequestDates::EngineCall read_page(KeyRange keys, std::shared_ptr<client::Page> page) {
  return [keys = std::move(keys), page = std::move(page)](client::Engine& engine, auto done) {
    engine.start(client::page_call(keys, page, std::move(done)), {});
  };
}

void give_page(const client::Page& page, const Result& result,
               const std::function<void(const Row&)>& use) {
  Row row;
  for (tree::RowReader rows(page.packed_rows); const auto packed = rows.next();) {
    row.key = packed->key;
    row.value = packed->value;
    row.expires_at = client::expires_at(packed->expiry);
    use(row);
  }
  if (!result.ok()) throw Failure(result.outcome, result.message);
}

// Keeps a list of the parts that come next. Each is divided until it fits in a page, is then read,
// and is given to the caller when it has come to the front.
class RangeReader {
 public:
  RangeReader(Client& client, KeyRange range)
      : window_(client),
        routes_(client, std::move(range)),
        // Credentials with prefixes may copy no node of a branch.
        level_of_route_(prefixes_of(client) ? 0 : walk::kRootLevel) {}

  void run(const std::function<void(const Row&)>& use) {
    for (look_ahead(); !parts_.empty(); look_ahead()) {
      if (!parts_.front().result) {
        window_.await_any();
        continue;
      }
      give_page(*parts_.front().page, *parts_.front().result, use);
      parts_.pop_front();
      pages_--;
    }
  }

 private:
  struct Part : BranchPart {
    bool is_asked_for = false;
    std::shared_ptr<client::Page> page;
    std::optional<Result> result;
  };
  using Parts = std::list<Part>;

  // Pages are asked for in order, or those far ahead would fill the window. The first part is
  // always read, since it may be the rest of one that had more rows than it seemed to.
  void look_ahead() {
    const size_t reach = kWindowsDividedAhead * window_.width();
    for (std::optional<KeyRange> route; parts_.size() < reach && (route = routes_.next());) {
      parts_.push_back({{std::move(*route), level_of_route_}});
    }
    bool are_all_divided = true;
    auto part = parts_.begin();
    for (size_t place = 0; place < reach && part != parts_.end(); place++, ++part) {
      are_all_divided &= part->level == 0;
      if (part->is_asked_for) continue;
      if (part->level != 0) {
        if (window_.has_room()) ask_for_node(part);
      } else if (place == 0 || (are_all_divided && pages_ < window_.width())) {
        ask_for_page(part);
      }
    }
  }

  void ask_for_node(Parts::iterator part) {
    part->is_asked_for = true;
    window_.start(fetch_node_for(*part), [this, part](const Result& fetched) {
      for (BranchPart& smaller : divide(*part, fetched)) parts_.insert(part, {std::move(smaller)});
      parts_.erase(part);
    });
  }

  void ask_for_page(Parts::iterator part) {
    part->is_asked_for = true;
    part->page = std::make_shared<client::Page>();
    pages_++;
    window_.start(read_page(part->keys, part->page), [this, part](Result result) {
      if (result.ok() && part->page->end != part->keys.high) {
        const BranchPart rest{.keys = {part->page->end, part->keys.high}};
        parts_.insert(std::next(part), Part{rest});
      }
      part->result = std::move(result);
    });
  }

  CallWindow window_;
  RouteParts routes_;
  const uint32_t level_of_route_;
  Parts parts_;
  // Those that have been asked for, and not yet given.
  size_t pages_ = 0;
};

}  // namespace

// Most ranges end within their first page, and then cost only that.
void read_range(Client& client, const KeyRange& range, const std::function<void(const Row&)>& use) {
  const auto first = std::make_shared<client::Page>();
  const Result result = RequestDates::on_engine(client, read_page(range, first));
  give_page(*first, result, use);
  if (first->end != range.high) RangeReader(client, {first->end, range.high}).run(use);
}

}  // namespace roamtree::cli
