#include "client/stream_place.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/serialize.h"
#include "tree/rows.h"

namespace roamtree::client {
namespace {

// A token is a letter for its format, a checksum, and a pb::StreamToken in base 64.
std::string head_of_token(std::string_view body) {
  return fmt::format("a{:08x}", static_cast<uint32_t>(XXH3_64bits(body.data(), body.size())));
}

bool has_offset(const Leg& leg) { return leg.cursor.move() == 0 && !leg.is_unchecked; }

}  // namespace

std::string token_of(std::string_view message) {
  const std::string body = absl::WebSafeBase64Escape({message.data(), message.size()});
  return head_of_token(body) + body;
}

std::string StreamPlace::token(const TokenNotes& notes) const {
  pb::StreamToken token;
  token.set_cluster(notes.cluster);
  token.set_given_mark(notes.given_mark);
  token.set_given_sum(notes.given_sum);
  token.set_with_rows(notes.with_rows);
  token.set_is_instant(notes.is_instant);
  token.set_began_unevenly(notes.began_unevenly);
  token.set_last_mark(last_instant_.number);
  token.set_last_run(last_instant_.run);
  token.set_low(range_.low);
  token.set_high(range_.high);
  std::vector<std::pair<std::string_view, uint32_t>> parts;
  for (const KeyRange& keys : unbegun_) parts.emplace_back(keys.low, 0);
  for (const auto& [group, legs] : legs_) {
    for (const Leg& leg : legs) {
      pb::StreamToken::Leg& saved = *token.add_legs();
      saved.set_group(raw(group));
      *saved.mutable_cursor() = leg.cursor;
      for (const KeyRange& keys : leg.keys) parts.emplace_back(keys.low, token.legs_size());
    }
  }
  std::ranges::sort(parts);
  tree::RowWriter lows(*token.mutable_lows());
  for (const auto& [low, leg] : parts) {
    lows.add({.key = low});
    token.add_leg_of_part(leg);
  }
  return token_of(serialize(token));
}

std::optional<ParsedToken> StreamPlace::parse(std::string_view token) {
  const std::string body(token.substr(std::min(head_of_token("").size(), token.size())));
  std::string bytes;
  pb::StreamToken saved;
  if (!token.starts_with(head_of_token(body)) || !absl::WebSafeBase64Unescape(body, &bytes) ||
      !saved.ParseFromString(bytes) || !tree::count_sorted_rows(saved.lows()) ||
      saved.high().size() > kMaxKeyBytes + 1) {
    return std::nullopt;
  }
  std::vector<std::string> ends;
  for (tree::RowReader lows(saved.lows()); const std::optional<tree::Row> low = lows.next();) {
    if (low->key.size() > kMaxKeyBytes + 1) return std::nullopt;
    ends.emplace_back(low->key);
  }
  if (ends.empty() || std::ssize(ends) != saved.leg_of_part_size() || ends.front() != saved.low() ||
      !is_below(ends.back(), saved.high())) {
    return std::nullopt;
  }
  ends.push_back(saved.high());

  std::vector<KeyRanges> keys(saved.legs_size() + 1);
  for (int part = 0; part < saved.leg_of_part_size(); part++) {
    if (saved.leg_of_part(part) >= keys.size()) return std::nullopt;
    append(keys[saved.leg_of_part(part)], {ends[part], ends[part + 1]});
  }
  StreamPlace place({saved.low(), saved.high()});
  place.unbegun_ = std::move(keys[0]);
  place.last_instant_ = {saved.last_mark(), saved.last_run()};
  for (int index = 0; index < saved.legs_size(); index++) {
    const pb::StreamToken::Leg& leg = saved.legs(index);
    if (keys[index + 1].empty() || GroupId{leg.group()} == kTopGroup) return std::nullopt;
    place.legs_[GroupId{leg.group()}].push_back(
        {.keys = std::move(keys[index + 1]), .cursor = leg.cursor(), .is_unchecked = true});
  }
  return ParsedToken{std::move(place),
                     {.cluster = saved.cluster(),
                      .given_mark = saved.given_mark(),
                      .given_sum = saved.given_sum(),
                      .with_rows = saved.with_rows(),
                      .is_instant = saved.is_instant(),
                      .began_unevenly = saved.began_unevenly()}};
}

KeyRange StreamPlace::span_in(GroupId group) const {
  const std::list<Leg>& legs = legs_.at(group);
  KeyRange span = legs.front().keys.front();
  for (const Leg& leg : legs) {
    span.low = std::min(span.low, leg.keys.front().low);
    if (lower_high(span.high, leg.keys.back().high) == span.high) span.high = leg.keys.back().high;
  }
  return span;
}

bool StreamPlace::are_all_after(uint64_t Leg::*number, uint64_t request) const {
  for (const auto& [group, legs] : legs_) {
    for (const Leg& leg : legs) {
      if (leg.*number <= request) return false;
    }
  }
  return unbegun_.empty();
}

bool StreamPlace::is_settled() const {
  return std::ranges::all_of(
      legs_, [](const auto& group) { return std::ranges::all_of(group.second, &Leg::is_settled); });
}

bool StreamPlace::has_reached(const StreamPlace& other) const {
  for (const auto& [group, goals] : other.legs_) {
    if (!legs_.contains(group)) return false;
    for (const Leg& goal : goals) {
      KeyRanges behind = goal.keys;
      for (const Leg& leg : legs_.at(group)) {
        if (has_offset(goal) && has_offset(leg) && leg.cursor.offset() >= goal.cursor.offset()) {
          behind = difference_of(behind, leg.keys);
        }
      }
      if (!behind.empty()) return false;
    }
  }
  return true;
}

void StreamPlace::begin(GroupId group, Leg leg) {
  unbegun_ = difference_of(unbegun_, leg.keys);
  legs_[group].push_back(std::move(leg));
}

void StreamPlace::forget(Leg& leg, const KeyRanges& keys) {
  unbegun_ = union_of(unbegun_, keys);
  leg.keys = difference_of(leg.keys, keys);
}

void StreamPlace::hand_over(Leg& leg, KeyRanges keys, GroupId target,
                            const pb::StreamCursor& adoption) {
  leg.keys = difference_of(leg.keys, keys);
  legs_[target].push_back({.keys = std::move(keys),
                           .cursor = adoption,
                           .ended_by = leg.ended_by,
                           .completed_by = leg.completed_by});
}

StreamPlace::Next StreamPlace::next_to_read(GroupId group) {
  const auto found = legs_.find(group);
  if (found == legs_.end()) return {};
  std::list<Leg>& legs = found->second;
  if (const auto leg = std::ranges::find_if(legs, &Leg::is_unchecked); leg != legs.end()) {
    return {&*leg, 0};
  }
  if (legs.size() == 1) return {.leg = &legs.front()};
  if (const auto leg = std::ranges::find_if_not(legs, has_offset); leg != legs.end()) {
    return {&*leg, 0};
  }
  legs.sort([](const Leg& a, const Leg& b) { return a.cursor.offset() < b.cursor.offset(); });
  const uint64_t until = std::next(legs.begin())->cursor.offset();
  // Cursors of two histories can have one offset, and neither must hold up the other.
  if (until == legs.front().cursor.offset()) return {.leg = &legs.front()};
  return {&legs.front(), until};
}

void StreamPlace::tidy(GroupId group) {
  std::list<Leg>& legs = legs_[group];
  std::map<std::pair<uint64_t, uint64_t>, Leg*> by_cursor;
  for (Leg& leg : legs) {
    if (legs.size() == 1 || leg.keys.empty() || !has_offset(leg)) continue;
    Leg& first =
        *by_cursor.try_emplace({leg.cursor.offset(), leg.cursor.digest()}, &leg).first->second;
    if (&first == &leg) continue;
    first.keys = union_of(first.keys, std::exchange(leg.keys, {}));
    first.ended_by = std::min(first.ended_by, leg.ended_by);
    first.completed_by = std::min(first.completed_by, leg.completed_by);
    first.is_settled &= leg.is_settled;
  }
  legs.remove_if([](const Leg& leg) { return leg.keys.empty(); });
  if (legs.empty()) legs_.erase(group);
}

}  // namespace roamtree::client
