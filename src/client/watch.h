// One watcher's reading of a range: it gathers what a ChangeReader gives, and decides when a call
// of Client::watch is answered, and with what.
//
// An answer claims only what has been established:
//
//  - It is empty only if every leg has been read to its end since its call began.
//  - It is an instant only by a mark, by one settled leg that has the whole range, or because the
//    last answer was one and nothing has been shown since. The token says whether it was.
//
// A watcher of whole instants that knows of none takes a mark, and gives the changes with labels up
// to that mark once they are complete. A new one without rows drops them instead, and so begins at
// the mark. Its token is the place where it stood before it asked for the mark, with a checksum of
// the changes beyond there that it has given. Whoever resumes skips those labels only until the
// checksum is met. If it never is, the cluster has gone back, and the watcher has fallen behind.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/instant_attempt.h"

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
    NextMark(Engine& engine, ChangeReader& reader, const std::function<void()>& wake)
        : asked_at(reader.place()), attempt(engine, reader, wake, MarkUse::kWatch) {}

    const StreamPlace asked_at;
    InstantAttempt attempt;
    // The checksums of the changes beyond that place, by label.
    std::map<uint64_t, uint64_t> sums;
  };

  void began(const KeyRanges& keys, uint64_t last_mark, std::string_view packed_rows) override;
  void changed(std::span<const walk::Change> changes) override;
  void fell_behind(const KeyRanges& keys) override;
  void progressed() override;
  void failed(const Result& result) override;

  bool reads_ahead() const;
  void gather(const walk::Change& change);
  bool is_due(bool has_waited_enough) const;
  std::optional<Watched> answer_at_mark();
  Watched give_all(bool is_instant);
  // The answer lacks its token.
  Watched give(uint64_t last_label, bool is_instant);

  Engine& engine_;
  TokenNotes notes_;
  const bool whole_instants_;
  const std::function<void()> wake_;
  const Instant rows_come_first_until_;
  // Groups begin at different moments, so the changes before the first instant are not given.
  bool begins_at_instant_;
  ChangeReader reader_;

  std::vector<KeyChange> changes_;
  std::vector<uint64_t> labels_;
  size_t held_bytes_ = 0;
  std::optional<Result> failure_;
  bool is_paused_ = false;
  bool has_been_in_force_ = false;
  Instant given_at_{};
  // The reader's count of requests when the latest call began.
  uint64_t called_after_ = 0;
  std::unique_ptr<NextMark> next_mark_;
};

}  // namespace roamtree::client
