// Notes in a history when each write really took effect, as a hint for the checker (check/hints.h).
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <string>

#include "base/write_observer.h"
#include "check/history.h"
#include "sim/world/scheduler.h"

namespace roamtree::sim {

// Only the latest one of a process observes anything.
class WriteTrace final : public WriteObserver {
 public:
  WriteTrace(const Scheduler& scheduler, check::History& history);
  ~WriteTrace() override;
  WriteTrace(const WriteTrace&) = delete;
  WriteTrace& operator=(const WriteTrace&) = delete;

  // `submit` must make the history's call with that index, and no other.
  void follow(size_t index, absl::FunctionRef<void()> submit);

  void note_call(Call call) override;
  void note_attempt(Call call, const Name& name) override;
  void note_effect(const Name& name, const KeyRange& keys) override;

 private:
  using OwnedName = std::tuple<std::string, uint64_t, uint64_t, uint64_t>;

  const Scheduler& scheduler_;
  check::History& history_;
  // These three hold indexes into the history.
  std::optional<size_t> submitting_;
  absl::flat_hash_map<Call, size_t> by_call_;
  absl::flat_hash_map<OwnedName, size_t> by_name_;
  // Every replica applies a write, and may do so again after a restart. The first time counts.
  absl::flat_hash_set<std::tuple<size_t, std::string, std::string>> seen_;
};

}  // namespace roamtree::sim
