// Ends intents, and forgets the commits whose intents have all ended (coordinator.h, steps 4 and
// 5).
//
// The coordinator starts each resolution, but its home may fail, and any message may be lost. So a
// sweep finishes whatever has been in the group's table for long: it resolves the intents of each
// commit record again, and asks the deciding group about each intent.
//
// The intents that one turn commits in one group share a RESOLVE write. Whatever that leaves is
// sent again alone, so that a wrong route cannot tie an intent to another group's outage.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "home/atomic/requests.h"
#include "home/leadership.h"

namespace roamtree::home {

class Resolver {
 public:
  Resolver(Leadership& leadership, Requests& requests)
      : leadership_(leadership), requests_(requests) {}

  // Resolves all the intents of one of this group's commits, unless that is under way.
  void commit(const pb::CommitRecord& record);
  // The record of this joint attempt is not complete until that is called, or else `forget`.
  void await_members(uint64_t attempt) { incomplete_.insert(attempt); }
  void forget(uint64_t attempt) { incomplete_.erase(attempt); }
  // Asks the pin's attempt to give it up, and ends the pin if that has.
  void ask_to_give_up(const pb::Pin& pin);
  // Tries once to end an intent that will never commit, on the keys of these packed steps.
  void abort(uint64_t intent, std::string_view steps);
  Instant turn(Instant now);
  // Call this at the end of each turn.
  void flush();

 private:
  // It is given the keys, as packed steps, on which the intent is not known to have ended.
  using Done = std::function<void(std::string left)>;
  struct Commit {
    std::string deciding_key;
    // How many of its intents are not known to have ended.
    int unresolved = 0;
  };
  // What is left of one of a commit's intents.
  struct Remainder {
    uint64_t attempt = 0;
    pb::Resolution resolution;
    std::string keys;
  };
  // A RESOLVE write that some commits' intents share.
  struct SharedWrite {
    struct Sharer {
      uint64_t attempt = 0;
      // Where its keys end, in bytes and in steps.
      uint32_t bytes = 0;
      uint32_t steps = 0;
    };

    void add(const pb::CommitRecord& commit, const pb::CommitRecord::Intent& intent,
             uint32_t steps);
    Remainder remainder_of(size_t place) const;

    pb::Resolution resolution;
    std::string keys;
    absl::InlinedVector<Sharer, 4> sharers;
  };

  void resolve(const pb::Resolution& resolution, std::string keys, Done done);
  void resolve_for_commit(Remainder remainder);
  void resolve_together(SharedWrite& write);
  void take_shared_answer(const SharedWrite& write, const pb::Reply& reply);
  void note_resolved(uint64_t attempt);
  void forget_resolved_commits();
  void resume_commits();
  void ask_about_old_intents(Instant now);
  void ask_about(const pb::Pin& pin, std::string keys, bool is_awaited = false);

  Leadership& leadership_;
  Requests& requests_;

  // By attempt: the commits that are being resolved, or have been and are yet to be forgotten.
  absl::flat_hash_map<uint64_t, Commit> commits_;
  absl::flat_hash_set<uint64_t> incomplete_;
  std::vector<uint64_t> resolved_;
  // The intents of this turn's commits, by the group that they are thought to be in and by label.
  std::map<std::pair<GroupId, uint64_t>, SharedWrite> unsent_;
  // Only what has failed is sent again, oldest first. The rest would compete with it for admission.
  std::deque<Remainder> failed_;
  // Those that the latest command to forget commits lists, and its index.
  std::vector<uint64_t> forgetting_;
  replica::LogIndex forgotten_at_{};
  // The intents whose outcome is being asked for, or carried out.
  absl::flat_hash_set<uint64_t> asked_;
  // How many pins had arrived by each of the last sweeps, the latest first. Those that had by the
  // latest are old. While the sweeps are patient, a revocable one must have by the earliest.
  std::array<uint64_t, 20> sweeps_{};
  size_t open_answers_ = 0;
  Instant patient_until_{};
  Instant next_sweep_ = kNever;
};

// How to end one of the intents of a commit.
pb::Resolution resolution_of(const pb::CommitRecord& commit,
                             const pb::CommitRecord::Intent& intent);

}  // namespace roamtree::home
