#include "sim/write_trace.h"

namespace roamtree::sim {

WriteTrace::WriteTrace(const Scheduler& scheduler, check::History& history)
    : scheduler_(scheduler), history_(history) {
  write_observer = this;
}

WriteTrace::~WriteTrace() {
  if (write_observer == this) write_observer = nullptr;
}

void WriteTrace::follow(size_t index, absl::FunctionRef<void()> submit) {
  if (write_observer == this) history_.calls[index].effects.emplace();
  submitting_ = index;
  submit();
  submitting_.reset();
}

void WriteTrace::note_call(Call call) {
  by_call_.erase(call);
  if (submitting_) by_call_[call] = *submitting_;
}

void WriteTrace::note_attempt(Call call, const Name& name) {
  if (const auto found = by_call_.find(call); found != by_call_.end()) {
    by_name_[OwnedName(name)] = found->second;
  }
}

void WriteTrace::note_effect(const Name& name, const KeyRange& keys) {
  const auto found = by_name_.find(OwnedName(name));
  // Some stories take calls out of the history.
  if (found == by_name_.end() || found->second >= history_.calls.size()) return;
  auto& effects = history_.calls[found->second].effects;
  if (effects && seen_.emplace(found->second, keys.low, keys.high).second) {
    effects->push_back({keys, scheduler_.now()});
  }
}

}  // namespace roamtree::sim
