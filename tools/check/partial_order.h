// The state of a search over several keys: which accesses have been placed, and what each key then
// holds. Every change can be taken back.
//
// The *due* access is the definite one that ends first among those not yet placed. An access is
// *open* if it is not placed and began by then; only open ones may come next. A read is never a
// choice: it is placed when it is due, or just before one of its keys changes, if it holds then.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "check/joint.h"

namespace roamtree::check {

class PartialOrder {
 public:
  // A state to go back to.
  struct Mark {
    size_t links_done;
    size_t cells_changed;
    uint32_t due;
  };

  // The accesses must be in order of their starts.
  explicit PartialOrder(const JointHistory& history);

  bool complete() const { return due_ == by_end_.size(); }
  uint32_t due() const { return by_end_[due_]; }
  Instant horizon() const { return history_.accesses[due()].end; }
  const Cell& cell(KeyId key) const { return cells_[key]; }
  bool is_placed(uint32_t access) const { return parts_left_[access] == 0; }
  bool is_read(uint32_t access) const { return is_read_[access]; }
  bool is_sighted(uint32_t access, size_t part) const {
    return links_[first_link_[access] + part].done;
  }
  // Whether the part needs a value that is gone for good.
  bool is_hopeless(const Part& part) const;
  // The first part that cannot happen now, if any.
  const Part* obstacle_of(uint32_t access) const;
  // Whether it is a read that holds now, and narrows no open content.
  bool holds(uint32_t access) const;

  // Calls visit(access, part) for the open accesses of the key.
  void for_each_open(KeyId key, auto visit) const {
    const Instant until = horizon();
    for (uint32_t at = links_[key].next; at != key && links_[at].start <= until;
         at = links_[at].next) {
      visit(links_[at].access, *links_[at].part);
    }
  }

  // Of what these keys hold, and of which definite accesses to them are placed.
  uint64_t hash_of(std::span<const KeyId> keys) const;
  // The optional accesses to the key that are placed.
  const std::vector<uint32_t>& spent_on(KeyId key) const { return spent_[key]; }

  // Each returns the key, if any, on which it destroyed a value that is still needed.
  std::optional<KeyId> place(uint32_t access);
  std::optional<KeyId> expire(KeyId key);
  // Places due accesses for as long as they are reads that hold.
  void pass_due_reads();

  Mark mark() const { return {done_.size(), old_cells_.size(), due_}; }
  void rewind(const Mark& to);

 private:
  // A part, in its key's circular list of those not done. The first links are the lists' heads.
  struct Link {
    uint32_t previous = 0;
    uint32_t next = 0;
    uint32_t access = 0;
    bool done = false;
    Instant start;
    const Part* part = nullptr;
  };

  void count(const Link& link, int change);
  void finish(uint32_t link);
  void finish_all(uint32_t access);
  void try_read(uint32_t link);
  void place_reads_of(KeyId key);
  void place_reads_after_expiries(std::span<const Part> parts);
  bool change(KeyId key, const Cell& to);

  const JointHistory& history_;
  std::vector<uint32_t> by_end_;
  std::vector<uint32_t> first_link_;
  std::vector<bool> is_read_;

  uint32_t due_ = 0;
  std::vector<Link> links_;
  std::vector<uint32_t> parts_left_;
  std::vector<Cell> cells_;
  std::vector<uint64_t> hashes_;
  std::vector<std::vector<uint32_t>> spent_;
  // For each text, among parts not done: the definite ones that need it, and all that write it.
  std::vector<int> needers_;
  std::vector<int> writers_;

  std::vector<uint32_t> done_;
  std::vector<std::pair<KeyId, Cell>> old_cells_;
};

}  // namespace roamtree::check
