// Asks the former owners of a key about a write's request ID, before the write is logged
// (group/former_owners.h). It also answers such questions for this home's group.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <vector>

#include "home/leadership.h"
#include "home/responder.h"
#include "routing/directory.h"
#include "walk/walker.h"

namespace roamtree::home {

class RecordFinder {
 public:
  RecordFinder(Leadership& leadership, Responder& responder, walk::Walker& walker,
               const routing::Directory& directory)
      : leadership_(leadership), responder_(responder), walker_(walker), directory_(directory) {}

  // Keeps or refuses the write, and returns true, if it lacks findings that it needs.
  bool take(pb::Continuation& write);
  // Sends the questions of the writes that have been taken since the last call.
  void ask();
  bool has_questions() const { return !unasked_.empty(); }
  // Returns the writes that now have their findings, and refuses those that can get none.
  std::vector<pb::Continuation> take_ready();
  void step_down(std::vector<pb::Continuation>& waiting);

  // For a question that a majority has confirmed. Returns false if it must wait for a node.
  bool answer(const pb::Continuation& question);

 private:
  struct Search {
    pb::Continuation write;
    std::vector<GroupId> groups;
    size_t bytes = 0;
    size_t awaited = 0;
    pb::Findings findings;
    // That of the last question to fail.
    pb::Reply::Status status = pb::Reply::DONE;
  };

  void ask(uint64_t number, GroupId group);
  void hear(uint64_t number, const pb::Reply& reply);

  Leadership& leadership_;
  Responder& responder_;
  walk::Walker& walker_;
  const routing::Directory& directory_;

  absl::btree_map<uint64_t, std::unique_ptr<Search>> searches_;
  uint64_t last_number_ = 0;
  size_t bytes_ = 0;
  std::vector<uint64_t> unasked_;
  std::vector<uint64_t> ended_;
  // The walker outlives this, and its handlers watch this pointer.
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace roamtree::home
