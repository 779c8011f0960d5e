#include "group/group_time.h"

#include <algorithm>

#include "base/probes.h"
#include "base/uuid.h"
#include "group/request_id_table.h"
#include "tree/rows.h"

namespace roamtree::group {
namespace {

// For a group whose configuration is from before there was such a setting.
constexpr size_t kDefaultMaxIntervals = 32;
// A restore sets two bars, which last for at most twenty minutes. The command refuses a restore
// before they could be so many (backup/restore_jobs.h).
constexpr size_t kMostRestoreBars = 4500;

}  // namespace

void GroupTime::save(pb::SavedGroup& saved) const {
  saved.set_time_ms(now_ms_);
  if (timekeeping_) *saved.mutable_timekeeping() = *timekeeping_;
  if (!clock_leads_.leads().empty()) *saved.mutable_clock_leads() = clock_leads_;
  if (!notes_dates_) return;
  used_.save(*saved.mutable_used_dates());
  for (const Bar& bar : bars_) {
    pb::SavedGroup::Bar& entry = *saved.add_bars();
    entry.set_low(bar.keys.low);
    entry.set_high(bar.keys.high);
    bar.dates.save(*entry.mutable_dates());
    entry.mutable_dates()->set_bar_kind(bar.kind);
  }
}

void GroupTime::restore(const pb::SavedGroup& saved) {
  now_ms_ = saved.time_ms();
  if (saved.has_timekeeping()) timekeeping_ = saved.timekeeping();
  clock_leads_ = saved.clock_leads();
  notes_dates_ = saved.has_used_dates();
  used_ = DateSet(saved.used_dates(), max_intervals());
  for (const pb::SavedGroup::Bar& entry : saved.bars()) {
    bars_.push_back({{entry.low(), entry.high()},
                     DateSet(entry.dates(), max_intervals()),
                     entry.dates().bar_kind()});
    last_barred_ms_ = std::max(last_barred_ms_, bars_.back().dates.last_ms());
  }
}

void GroupTime::reset(uint64_t now_ms) {
  RT_REACHED("time: a group's time was set back");
  DateSet forgotten = used_.through(horizon_ms());
  now_ms_ = now_ms;
  bar(KeyRange{}, std::move(forgotten));
}

// A pass calls this many times. One bar takes them all, or it would crowd out the others.
void GroupTime::bar_dropped(const std::vector<uint64_t>& dates_ms) {
  if (dates_ms.empty()) return;
  DateSet dates;
  for (const uint64_t date_ms : dates_ms) dates.add(date_ms, date_ms, max_intervals());
  const auto for_all_keys = std::ranges::find(bars_, KeyRange{}, &Bar::keys);
  if (for_all_keys == bars_.end()) return bar(KeyRange{}, std::move(dates));
  for_all_keys->dates.add(dates, max_intervals());
}

bool GroupTime::has_used_dates_ahead() const {
  return used_.has_any_after(now_ms_ + kMostFutureMs);
}

bool GroupTime::is_too_old(std::string_view key, uint64_t date_ms) const {
  const auto forbids = [&](const Bar& bar) {
    return bar.dates.contains(date_ms) && bar.keys.contains(key);
  };
  return date_ms <= horizon_ms() ||
         (date_ms <= last_barred_ms_ && std::ranges::any_of(bars_, forbids));
}

bool GroupTime::is_too_new(std::string_view key, uint64_t date_ms) const {
  return date_ms > now_ms_ + kMostFutureMs && date_ms > date_for_new_id(key) + kMostFutureMs;
}

uint64_t GroupTime::date_for_new_id(std::string_view key) const {
  DateSet barred;
  for (const Bar& bar : bars_) {
    if (bar.kind != pb::DateSet::FORGOTTEN || bar.keys.contains(key))
      barred.add(bar.dates, SIZE_MAX);
  }
  return barred.first_absent_from(now_ms_);
}

void GroupTime::bar_restored(KeyRange keys, const pb::DateSet& dates, BarKind kind) {
  DateSet restored = DateSet(dates, max_intervals()).through(now_ms_ + kMostFutureMs);
  used_.add(restored, max_intervals());
  bar(std::move(keys), std::move(restored), kind);
}

void GroupTime::bar_forgotten(const KeyRanges& keys, uint64_t until_ms) {
  if (until_ms == 0) return;
  pb::DateSet dates;
  dates.add_intervals()->set_last_ms(until_ms);
  // The group's time may be far behind. If it is the clocks that are far ahead, the dates between
  // are still to come, so those stay free.
  DateSet recent;
  recent.add(until_ms - std::min(until_ms, 2 * config_.retention_ms()), until_ms, max_intervals());
  for (const KeyRange& range : keys) {
    bar_restored(range, dates, pb::DateSet::FORGOTTEN);
    if (until_ms > now_ms_ + kMostFutureMs) bar(range, recent);
  }
}

bool GroupTime::is_barred(const KeyRanges& keys, uint64_t date_ms, BarKind least) const {
  return std::ranges::any_of(bars_, [&](const Bar& bar) {
    return bar.kind >= least && bar.dates.contains(date_ms) &&
           !intersection_of(keys, {bar.keys}).empty();
  });
}

uint64_t GroupTime::last_barred_ms(BarKind least) const {
  uint64_t last_ms = 0;
  for (const Bar& bar : bars_) {
    if (bar.kind >= least) last_ms = std::max(last_ms, bar.dates.last_ms());
  }
  return last_ms;
}

void GroupTime::drop_old_bars() {
  std::erase_if(bars_, [&](const Bar& bar) { return !bar.dates.has_any_after(horizon_ms()); });
}

std::vector<std::pair<KeyRange, uint64_t>> GroupTime::bars_on(uint64_t date_ms) const {
  std::vector<std::pair<KeyRange, uint64_t>> found;
  for (const Bar& bar : bars_) {
    if (!bar.dates.contains(date_ms)) continue;
    const uint64_t end_ms = bar.dates.first_absent_from(date_ms);
    const auto same = std::ranges::find(found, bar.keys, &std::pair<KeyRange, uint64_t>::first);
    if (same == found.end()) {
      found.emplace_back(bar.keys, end_ms);
    } else {
      same->second = std::max(same->second, end_ms);
    }
  }
  return found;
}

void GroupTime::begin_noting_dates(const std::optional<pb::Slice>& records) {
  notes_dates_ = true;
  if (config_.retention_ms() == 0) return;
  if (records) {
    used_ = dates_used_before_noting(*records, now_ms_);
  } else {
    used_.add(0, now_ms_ + kMostFutureMs, max_intervals());
  }
}

// While no dates are noted the time never goes back, so an ID that has been run is either behind
// the horizon, or still has its row, or is no newer than its session's newest.
DateSet GroupTime::dates_used_before_noting(const pb::Slice& records, uint64_t now_ms) const {
  DateSet used;
  used.add(0, horizon_at(now_ms), max_intervals());
  for (const pb::Session& session : records.sessions()) {
    used.add(0, session.newest_ms(), max_intervals());
  }
  for (tree::RowReader rows(records.request_id_table_rows()); const auto row = rows.next();) {
    const uint64_t date_ms = request_id_table::date_of(row->key);
    used.add(date_ms, date_ms, max_intervals());
  }
  return used;
}

void GroupTime::export_to(pb::Slice& slice) const {
  slice.set_time_ms(now_ms_);
  if (!notes_dates_) return;
  const KeyRange keys{slice.low(), slice.high()};
  DateSet forgotten = used_.through(horizon_ms());
  for (const Bar& bar : bars_) {
    // The slice's retry records may be of writes that have steps on any keys.
    if (bar.kind != pb::DateSet::DISCARDED && !bar.keys.overlaps(keys)) continue;
    if (bar.kind == pb::DateSet::FORGOTTEN) {
      forgotten.add(bar.dates, max_intervals());
      continue;
    }
    pb::DateSet& restored = *slice.add_restored_dates();
    bar.dates.save(restored);
    restored.set_bar_kind(bar.kind);
    restored.mutable_restore()->set_low(bar.keys.low);
    restored.mutable_restore()->set_high(bar.keys.high);
  }
  used_.save(*slice.mutable_used_dates());
  forgotten.save(*slice.mutable_forgotten_dates());
}

void GroupTime::import_from(const pb::Slice& slice) {
  if (!notes_dates_) {
    advance(slice.time_ms());
    return;
  }
  DateSet used(slice.used_dates(), max_intervals());
  DateSet forgotten(slice.forgotten_dates(), max_intervals());
  if (!slice.has_used_dates()) {
    used = dates_used_before_noting(slice, slice.time_ms());
    forgotten = used.through(horizon_at(slice.time_ms()));
  }
  used_.add(used, max_intervals());
  bar({slice.low(), slice.high()}, std::move(forgotten));
  for (const pb::DateSet& restored : slice.restored_dates()) {
    bar({restored.restore().low(), restored.restore().high()}, DateSet(restored, max_intervals()),
        restored.bar_kind());
  }
}

size_t GroupTime::max_intervals() const {
  return config_.max_date_intervals() != 0 ? config_.max_date_intervals() : kDefaultMaxIntervals;
}

// There are at most as many bars as a DateSet has intervals. Beyond that, two neighbouring bars are
// merged, which bars more than is needed but never less. From the level kExactRestoreBars, those
// of restores are counted apart.
void GroupTime::bar(KeyRange keys, DateSet dates, BarKind kind) {
  drop_old_bars();
  if (!dates.has_any_after(horizon_ms()) || planted(Bug::kBarNoDates)) return;
  RT_REACHED("time: dates ahead of the horizon were barred");
  last_barred_ms_ = std::max(last_barred_ms_, dates.last_ms());
  for (Bar& same : bars_) {
    if (kind != pb::DateSet::FORGOTTEN && same.kind == kind && same.keys == keys) {
      return same.dates.add(dates, max_intervals());
    }
  }
  const auto low_of = [](const Bar& bar) -> const std::string& { return bar.keys.low; };
  const auto place = std::ranges::upper_bound(bars_, keys.low, {}, low_of);
  const auto added = bars_.insert(place, {std::move(keys), std::move(dates), kind});
  const auto is_apart = [&](const Bar& bar) {
    return keeps_restore_bars_apart_ && bar.kind != pb::DateSet::FORGOTTEN;
  };
  const auto is_alike = [&](const Bar& bar) { return is_apart(bar) == is_apart(*added); };
  const size_t count = std::ranges::count_if(bars_, is_alike);
  if (count <= (is_apart(*added) ? kMostRestoreBars : max_intervals())) return;
  RT_REACHED("time: two bars became one");
  const auto before = std::find_if(std::reverse_iterator(added), bars_.rend(), is_alike);
  const auto left = before == bars_.rend() ? added : before.base() - 1;
  const auto right = std::find_if(left + 1, bars_.end(), is_alike);
  if (lower_high(left->keys.high, right->keys.high) == left->keys.high) {
    left->keys.high = right->keys.high;
  }
  left->dates.add(right->dates, max_intervals());
  left->kind = std::max(left->kind, right->kind);
  bars_.erase(right);
}

}  // namespace roamtree::group
