// A *batch* is several consecutive commands of one pipeline as the steps of one `atomic`. They then
// keep their order for the cost of one write. See journal/pipelines-as-batches.md.
//
// Each command is a *part*. A condition becomes a step that can fail, and then no part has run. So
// a batch's result covers only its first `count` parts (batch_runner.h), and the rest wait again.
// No two parts write one key, since a watch would be shown only the last.
//
// A batch that writes begins with a write. If it is in doubt, its reads are refused, and a client
// whose first error is a refusal takes it that nothing from there on has run.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <string_view>

#include "gateway/call.h"

namespace roamtree::gateway {

class BatchBuilder {
 public:
  // Returns false, and changes nothing, if the call cannot be the next part. The call must stay
  // where it is until `build`.
  bool add(const Call& call);
  size_t parts() const { return operation_.part_ends.size(); }
  // A call of the kind kBatch.
  Call build() &&;

 private:
  Operation operation_;
  const Call* first_ = nullptr;
  size_t bytes_ = 0;
  absl::flat_hash_set<std::string_view> written_;
};

// The part, counted from zero, that has the step with this index.
size_t part_of_step(const Operation& batch, size_t index);
// A batch of only so many of its parts. If they are fewer than two, it is the first part's own
// call.
Call first_parts(const Call& batch, size_t parts);

// Cuts the result of a batch into those that its parts would have had by themselves.
class BatchResults {
 public:
  BatchResults(const Operation& batch, const Result& result) : batch_(batch), result_(result) {}

  // `call` is the next part.
  Result next(const Call& call);

 private:
  const Operation& batch_;
  const Result& result_;
  size_t part_ = 0;
  size_t row_ = 0;
};

}  // namespace roamtree::gateway
