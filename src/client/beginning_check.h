// Finds out whether a reader, whose groups began at different moments, began between whole writes.
//
// A second reader begins once the first is in force. If the first has missed a part of some write,
// that write was decided by then. So its other parts are either still pinned, which the second
// sees, or lie between the two beginnings, where the first finds them as changes.
#pragma once

#include <functional>
#include <optional>

#include "client/change_reader.h"

namespace roamtree::client {

class BeginningCheck final : private ChangeReader::Listener {
 public:
  // `wake` is called when `is_even` may have an answer.
  BeginningCheck(Engine& engine, const ChangeReader& first, std::function<void()> wake);

  // Ask only while the first reader has given no change. Returns nothing until it is known, and
  // false if in doubt.
  std::optional<bool> is_even() const;

 private:
  void began(const KeyRanges& /*keys*/, uint64_t /*last_mark*/,
             std::string_view /*packed_rows*/) override {}
  void changed(std::span<const walk::Change> /*changes*/) override { is_in_doubt_ = true; }
  void fell_behind(const KeyRanges& /*keys*/) override { is_in_doubt_ = true; }
  void progressed() override;
  void failed(const Result& result) override;

  const ChangeReader& first_;
  const std::function<void()> wake_;
  ChangeReader second_;
  bool is_in_doubt_ = false;
  // The first reader's count of requests when the second last got further.
  uint64_t requests_of_first_ = 0;
};

}  // namespace roamtree::client
