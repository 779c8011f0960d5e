#include "check/partial_order.h"

#include <algorithm>

#include "check/search.h"

namespace roamtree::check {

PartialOrder::PartialOrder(const JointHistory& history)
    : history_(history),
      hashes_(history.keys.size()),
      spent_(history.keys.size()),
      needers_(history.may_be_initial.size()),
      writers_(history.may_be_initial.size()) {
  for (KeyId key = 0; key < history.keys.size(); ++key) {
    links_.push_back({key, key});
    cells_.push_back(history.keys[key] == kBudgetKey ? Cell() : history.initial);
  }
  for (uint32_t index = 0; index < history.accesses.size(); ++index) {
    const JointAccess& access = history.accesses[index];
    if (!access.is_optional()) by_end_.push_back(index);
    first_link_.push_back(links_.size());
    is_read_.push_back(access.is_read());
    parts_left_.push_back(access.parts.size());
    for (const Part& part : access.parts) {
      const uint32_t last = std::exchange(links_[part.key].previous, links_.size());
      links_[last].next = links_.size();
      links_.push_back({last, part.key, index, false, access.start, &part});
      count(links_.back(), 1);
    }
  }
  std::ranges::stable_sort(by_end_, {},
                           [&](uint32_t index) { return history.accesses[index].end; });
}

bool PartialOrder::is_hopeless(const Part& part) const {
  const uint32_t text = part.text_needed();
  const Content& held = cells_[part.key].content;
  return text != 0 && writers_[text] == 0 && held.text != text && !held.is_open();
}

const Part* PartialOrder::obstacle_of(uint32_t access) const {
  for (const Part& part : history_.accesses[access].parts) {
    if (!history_.after(part, cells_[part.key])) return &part;
  }
  return nullptr;
}

bool PartialOrder::holds(uint32_t access) const {
  return is_read_[access] &&
         std::ranges::all_of(history_.accesses[access].parts, [&](const Part& part) {
           return history_.after(part, cells_[part.key]) == cells_[part.key];
         });
}

uint64_t PartialOrder::hash_of(std::span<const KeyId> keys) const {
  uint64_t hash = 0;
  for (const KeyId key : keys) {
    const auto& [content, expiry] = cells_[key];
    hash = scramble(hash ^ hashes_[key]);
    hash = scramble(hash ^ (uint64_t{content.text} << 8U | content.form));
    hash = scramble(hash ^ static_cast<uint64_t>(content.number));
    hash = scramble(hash ^
                    static_cast<uint64_t>(std::max(expiry, horizon()).time_since_epoch().count()));
  }
  return hash;
}

std::optional<KeyId> PartialOrder::place(uint32_t access) {
  const auto& parts = history_.accesses[access].parts;
  finish_all(access);
  for (const Part& part : parts) place_reads_of(part.key);
  place_reads_after_expiries(parts);
  for (const Part& part : parts) {
    const std::optional<Cell> next = history_.after(part, cells_[part.key]);
    if (!next || !change(part.key, *next)) return part.key;
  }
  return std::nullopt;
}

std::optional<KeyId> PartialOrder::expire(KeyId key) {
  place_reads_of(key);
  return change(key, Cell()) ? std::nullopt : std::optional(key);
}

void PartialOrder::pass_due_reads() {
  for (; !complete(); ++due_) {
    const uint32_t access = due();
    const size_t parts = history_.accesses[access].parts.size();
    const size_t tries = history_.accesses[access].sightings != 0 ? parts : 1;
    for (size_t part = 0; part < tries; ++part) try_read(first_link_[access] + part);
    if (!is_placed(access)) return;
  }
}

void PartialOrder::rewind(const Mark& to) {
  for (; done_.size() > to.links_done; done_.pop_back()) {
    const uint32_t index = done_.back();
    Link& link = links_[index];
    link.done = false;
    links_[link.previous].next = index;
    links_[link.next].previous = index;
    ++parts_left_[link.access];
    count(link, 1);
    if (history_.accesses[link.access].is_optional()) {
      spent_[link.part->key].pop_back();
    } else {
      hashes_[link.part->key] ^= scramble(index);
    }
  }
  for (; old_cells_.size() > to.cells_changed; old_cells_.pop_back()) {
    cells_[old_cells_.back().first] = old_cells_.back().second;
  }
  due_ = to.due;
}

void PartialOrder::count(const Link& link, int change) {
  const JointAccess& access = history_.accesses[link.access];
  writers_[link.part->text_left()] += change;
  if (!access.is_optional() && access.sightings == 0) needers_[link.part->text_needed()] += change;
}

void PartialOrder::finish(uint32_t index) {
  Link& link = links_[index];
  if (std::exchange(link.done, true)) return;
  done_.push_back(index);
  links_[link.previous].next = link.next;
  links_[link.next].previous = link.previous;
  --parts_left_[link.access];
  count(link, -1);
  if (history_.accesses[link.access].is_optional()) {
    spent_[link.part->key].push_back(link.access);
  } else {
    hashes_[link.part->key] ^= scramble(index);
  }
}

void PartialOrder::finish_all(uint32_t access) {
  for (size_t part = 0; part < history_.accesses[access].parts.size(); ++part) {
    finish(first_link_[access] + part);
  }
}

void PartialOrder::try_read(uint32_t index) {
  const Link& link = links_[index];
  if (link.done || !is_read_[link.access]) return;
  const JointAccess& access = history_.accesses[link.access];
  if (access.sightings == 0) {
    if (holds(link.access)) finish_all(link.access);
  } else if (history_.after(*link.part, cells_[link.part->key])) {
    finish(index);
    if (access.parts.size() - parts_left_[link.access] >= access.sightings) finish_all(link.access);
  }
}

void PartialOrder::place_reads_of(KeyId key) {
  const Instant until = horizon();
  for (uint32_t at = links_[key].next; at != key && links_[at].start <= until;
       at = links_[at].next) {
    try_read(at);
  }
}

// A hold that may have ended, and that `parts` overwrite without looking, can vanish just before
// they do. The write leaves the same either way, so it never hurts to place the reads that hold in
// between. The cells are put back only for change() to see which values the write destroys.
void PartialOrder::place_reads_after_expiries(std::span<const Part> parts) {
  absl::InlinedVector<std::pair<KeyId, Cell>, 1> ended;
  for (const Part& part : parts) {
    if (cells_[part.key].expiry > horizon() || !part.overwrites()) continue;
    ended.emplace_back(part.key, std::exchange(cells_[part.key], Cell()));
    place_reads_of(part.key);
  }
  for (const auto& [key, cell] : ended) cells_[key] = cell;
}

bool PartialOrder::change(KeyId key, const Cell& to) {
  const uint32_t old = cells_[key].content.text;
  old_cells_.emplace_back(key, std::exchange(cells_[key], to));
  return old == 0 || old == to.content.text || needers_[old] == 0 || writers_[old] > 0;
}

}  // namespace roamtree::check
