#include "check/joint.h"

#include <algorithm>
#include <ranges>

namespace roamtree::check {
namespace {

// An open content is narrowed to what is needed.
bool need(const Content& needed, Cell& cell, const std::vector<bool>& may_be_initial) {
  if (!cell.content.is_open()) return cell.content == needed;
  if (needed.form == Content::kNoRow) {
    return std::exchange(cell, Cell()).content.form == Content::kAny;
  }
  cell.content = needed;
  return needed.form != Content::kText || may_be_initial[needed.text];
}

bool need_present(Cell& cell) {
  if (cell.content.form == Content::kAny) cell.content.form = Content::kAnyPresent;
  return cell.content.form != Content::kNoRow;
}

bool add(const Action& action, Cell& cell) {
  if (cell.content.form == Content::kNoRow) cell.expiry = action.expiry;
  if (cell.content.form == Content::kAny) cell.expiry = std::min(cell.expiry, action.expiry);
  if (cell.content.is_open()) return need_present(cell);
  const std::optional<int64_t> sum = action.increment.applied_to(cell.content.number);
  if (!cell.content.is_number || !sum) return false;
  cell.content = Content::of_number(*sum);
  return true;
}

}  // namespace

bool Part::writes() const {
  return actions.back().kind != Action::kUndo && std::ranges::any_of(actions, &Action::writes);
}

uint32_t Part::text_needed() const {
  for (const Action& action : actions) {
    if (action.kind == Action::kSet || action.kind == Action::kAdd) break;
    if (action.kind == Action::kNeed) return action.content.text;
  }
  return 0;
}

uint32_t Part::text_left() const {
  for (auto action = actions.rbegin(); action != actions.rend(); ++action) {
    if (action->kind == Action::kUndo || action->kind == Action::kAdd) break;
    if (action->kind == Action::kSet) return action->content.text;
  }
  return 0;
}

std::optional<int64_t> Part::number_needed() const {
  int64_t added = 0;
  for (const Action& action : actions) {
    if (action.kind == Action::kSet) break;
    if (__builtin_add_overflow(added, action.increment.delta, &added)) break;
    if (action.kind != Action::kNeed) continue;
    int64_t number = 0;
    if (action.content.form != Content::kNumber ||
        __builtin_sub_overflow(action.content.number, added, &number))
      break;
    return number;
  }
  return std::nullopt;
}

bool JointAccess::is_read() const { return std::ranges::none_of(parts, &Part::writes); }

std::optional<Cell> JointHistory::after(const Part& part, const Cell& cell) const {
  Cell next = cell;
  for (const Action& action : part.actions) {
    bool possible = true;
    switch (action.kind) {
      case Action::kNeed:
        possible = need(action.content, next, may_be_initial);
        break;
      case Action::kNeedPresent:
        possible = need_present(next);
        break;
      case Action::kNeedOther:
        possible = need_present(next) && next.content != action.content;
        break;
      case Action::kSet:
        next = {action.content, action.expiry};
        break;
      case Action::kAdd:
        possible = add(action, next);
        break;
      case Action::kTouch:
        possible = need_present(next);
        next.expiry = action.expiry;
        break;
      case Action::kUndo:
        next = cell;
        break;
    }
    if (!possible) return std::nullopt;
  }
  return next;
}

JointHistory only_keys(const JointHistory& history, std::span<const KeyId> keys) {
  JointHistory rest{
      .keys = history.keys, .initial = history.initial, .may_be_initial = history.may_be_initial};
  std::vector<bool> kept(history.keys.size());
  for (const KeyId key : keys) kept[key] = true;
  const auto is_forgotten = [&](const Part& part) { return !kept[part.key]; };
  for (const JointAccess& whole : history.accesses) {
    const size_t forgotten = std::ranges::count_if(whole.parts, is_forgotten);
    if (forgotten >= (whole.sightings != 0 ? whole.sightings : whole.parts.size())) continue;
    JointAccess access = whole;
    access.parts.erase(std::ranges::remove_if(access.parts, is_forgotten).begin(),
                       access.parts.end());
    if (access.sightings != 0) access.sightings -= forgotten;
    if (!access.is_optional() || !access.is_read()) rest.accesses.push_back(std::move(access));
  }
  return rest;
}

void settle_sole_writers(JointHistory& history) {
  std::vector<uint32_t> sources(history.may_be_initial.begin(), history.may_be_initial.end());
  std::vector<JointAccess*> writer(sources.size());
  std::vector<JointAccess*> pending;
  for (JointAccess& access : history.accesses) {
    // A sighting of several keys need not have seen any one of them.
    if (!access.is_optional() && access.sightings == 0) pending.push_back(&access);
    for (const Part& part : access.parts) {
      ++sources[part.text_left()];
      writer[part.text_left()] = &access;
    }
  }
  // Taking the earliest ends first, each writer is settled once.
  std::ranges::stable_sort(pending, std::greater{}, &JointAccess::end);
  while (!pending.empty()) {
    const JointAccess& seer = *pending.back();
    pending.pop_back();
    for (const Part& part : seer.parts) {
      const uint32_t text = part.text_needed();
      JointAccess* source = writer[text];
      if (text == 0 || sources[text] != 1 || source == nullptr) continue;
      // A read from before the write began is left for the search to find.
      if (!source->is_optional() || seer.end < source->start) continue;
      source->end = seer.end;
      source->seen_by = seer.call;
      pending.push_back(source);
    }
  }
}

void merge_unseen_values(JointHistory& history) {
  const auto for_each_action = [&](auto visit) {
    for (JointAccess& access : history.accesses) {
      for (Part& part : access.parts) std::ranges::for_each(part.actions, visit);
    }
  };
  std::vector<bool> asked_for(history.may_be_initial.size());
  for_each_action([&](const Action& action) {
    if (action.kind != Action::kSet) asked_for[action.content.text] = true;
  });
  for_each_action([&](Action& action) {
    if (action.content.is_number || asked_for[action.content.text]) return;
    action.content = {Content::kUnasked, false};
  });
}

}  // namespace roamtree::check
