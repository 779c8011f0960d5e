// One watcher's reading of a range: it gathers what a ChangeReader gives, and decides when a call
// of Client::watch is answered, and with what.
//
// A watcher of whole instants whose range is in several groups takes a mark whenever it has
// changes, and gives those with labels up to that mark once they are complete. Its token is then
// the place where it stood before it asked for the mark, and says to skip those labels.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/change_reader.h"

namespace roamtree::client {

class Watch final : private ChangeReader::Listener {
 public:
  // `wake` is called when `answer` may have something to give.
  Watch(Engine& engine, ParsedToken from, bool whole_instants, std::function<void()> wake);

  const KeyRange& range() const { return reader_.place().range(); }
  // While no call waits, it only reads a little way into a backlog. So a slow caller makes it hold
  // no more.
  void pause(bool is_paused);
  // Returns nothing if the call should go on waiting. After a refusal the watch may be asked again,
  // but after any other failure it is of no more use.
  std::optional<Watched> answer(bool has_waited_enough);
  bool holds_too_much() const;

 private:
  struct NextMark {
    StreamPlace asked_at;
    // Zero until it has been taken.
    uint64_t number = 0;
  };

  void began(const KeyRanges& keys, uint64_t last_mark, std::string_view packed_rows) override;
  void changed(std::span<const walk::Change> changes) override;
  void fell_behind(const KeyRanges& keys) override;
  void progressed() override;
  void failed(const Result& result) override;

  bool reads_ahead() const;
  void gather(const walk::Change& change);
  void take_mark();
  Watched give(uint64_t last_label, const StreamPlace& place, bool is_instant);

  Engine& engine_;
  TokenNotes notes_;
  const bool whole_instants_;
  const std::function<void()> wake_;
  const Instant rows_come_first_until_;
  ChangeReader reader_;

  std::vector<KeyChange> changes_;
  std::vector<uint64_t> labels_;
  size_t held_bytes_ = 0;
  std::optional<Result> failure_;
  bool is_paused_ = false;
  bool has_been_in_force_ = false;
  Instant given_at_{};
  // The engine's callback watches this pointer.
  std::shared_ptr<NextMark> next_mark_;
};

}  // namespace roamtree::client
