#include "home/change_feeds.h"

#include "base/intervals.h"
#include "base/probes.h"
#include "tree/row_changes.h"

namespace roamtree::home {
namespace {

// The feeds themselves get at most one part in this many of the memory. The rest is for changes.
constexpr size_t kShares = 4;

std::string_view high_of(const std::unique_ptr<Feed>& feed) { return feed->range.high; }

size_t fixed_bytes_of(const Feed& feed) {
  return sizeof(Feed) + sizeof(std::string) + 2 * feed.range.low.size() + feed.range.high.size();
}

}  // namespace

Feed& ChangeFeeds::open(std::string_view low, std::string_view high, uint64_t epoch, Instant now) {
  if (const auto found = find_interval(feeds_, Position{low}, high_of); found != feeds_.end()) {
    Feed& feed = *found->second;
    const bool has_stayed = feed.epoch == epoch || planted(Bug::kKeepFeedAcrossMove);
    if (feed.range.low == low && feed.range.high == high && has_stayed) {
      feed.used_at = now;
      return feed;
    }
    RT_REACHED("mirror: a feed ended because its range was cut, joined or moved");
  }
  erase_overlapping(feeds_, low, high, high_of, [&](const auto& old) { release(*old); });
  auto feed = std::make_unique<Feed>(Feed{
      .range = {std::string(low), std::string(high)},
      .epoch = epoch,
      .id =
          planted(Bug::kReuseFeedIds) ? std::hash<std::string_view>()(low) | 1 : random_.nonzero(),
      .used_at = now,
  });
  fixed_bytes_ += fixed_bytes_of(*feed);
  make_room_near(feed->range.low);
  return *feeds_.emplace(low, std::move(feed)).first->second;
}

// Closes the less recently used of the key's two neighbours, which seldom hurts a busy feed.
void ChangeFeeds::make_room_near(const std::string& low) {
  while (fixed_bytes_ > settings_.max_bytes / kShares && !feeds_.empty()) {
    RT_REACHED("bound: a home's feeds");
    auto after = feeds_.lower_bound(low);
    const auto before = std::prev(after == feeds_.begin() ? feeds_.end() : after);
    if (after == feeds_.end()) after = feeds_.begin();
    const auto closed = before->second->used_at < after->second->used_at ? before : after;
    release(*closed->second);
    feeds_.erase(closed);
  }
}

void ChangeFeeds::append(std::string_view changes) {
  if (feeds_.empty()) return;
  for (std::string_view rest = changes; const auto change = tree::take_change(rest);
       changes = rest) {
    const auto found = find_interval(feeds_, Position{change->row.key}, high_of);
    if (found == feeds_.end()) continue;
    if (planted(Bug::kOmitExpiriesFromFeed) && change->kind == tree::RowChange::Kind::kExpire)
      continue;
    Feed& feed = *found->second;
    const std::string_view encoded = changes.substr(0, changes.size() - rest.size());
    feed.change_count++;
    if (!feed.is_followed) {
      feed.oldest_version += encoded.size();
      continue;
    }
    feed.changes += encoded;
    change_bytes_ += encoded.size();
  }
  // A string may have twice the room that it uses.
  while (change_bytes_ > 0 && fixed_bytes_ + 2 * change_bytes_ > settings_.max_bytes) {
    forget_older_halves();
  }
}

// Every feed then reaches about equally far back in time, however fast it grows.
void ChangeFeeds::forget_older_halves() {
  RT_REACHED("bound: changes kept for mirrors");
  for (auto& [low, feed] : feeds_) {
    const size_t dropped = (feed->changes.size() + 1) / 2;
    feed->changes.erase(0, dropped).shrink_to_fit();
    feed->oldest_version += dropped;
    change_bytes_ -= dropped;
  }
}

void ChangeFeeds::close_all() {
  for (const auto& [low, feed] : std::exchange(feeds_, {})) release(*feed);
}

void ChangeFeeds::close_idle(Instant now) {
  if (now < next_sweep_) return;
  next_sweep_ = now + settings_.life / 2;
  absl::erase_if(feeds_, [&](const auto& entry) {
    const bool is_idle = now - entry.second->used_at > settings_.life;
    if (is_idle) release(*entry.second);
    return is_idle;
  });
}

void ChangeFeeds::release(const Feed& feed) {
  fixed_bytes_ -= fixed_bytes_of(feed);
  change_bytes_ -= feed.changes.size();
}

}  // namespace roamtree::home
