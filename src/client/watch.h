// One watcher's reading of a range: it gathers what a ChangeReader gives, and decides when a call
// of Client::watch is answered, and with what.
//
// An answer claims only what has been established:
//
//  - It is empty only if every leg has been read to its end since its call began, and none had
//    a change from before that call. Nor does a new watch begin before such a change.
//  - It is an instant only by a mark, by one settled leg that has the whole range, or because the
//    last answer was one and nothing has been shown since. The token says whether it was.
//  - It is never an instant if the watch may have begun in the middle of a write
//    (beginning_check.h). That takes one with neither rows nor whole instants.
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

#include "client/beginning_check.h"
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
  // Whether it has yet to begin, and may do so for any call with the same range and options.
  bool awaits_first_instant() const {
    return begins_at_instant_ || (is_new_ && next_mark_ != nullptr);
  }
  bool wants_rows() const { return notes_.with_rows; }

 private:
  struct NextMark {
    NextMark(Engine& engine, ChangeReader& reader, const std::function<void()>& wake)
        : asked_at(reader.place()), attempt(engine, reader, wake, MarkUse::kWatch) {}

    const StreamPlace asked_at;
    InstantAttempt attempt;
    // The checksums of the changes beyond that place, by label.
    std::map<uint64_t, uint64_t> sums;
    bool is_of_earlier_call = false;
  };

  void began(const KeyRanges& keys, uint64_t last_mark, std::string_view packed_rows) override;
  void changed(std::span<const walk::Change> changes) override;
  void fell_behind(const KeyRanges& keys) override;
  void progressed() override;
  void failed(const Result& result) override;

  bool reads_ahead() const;
  void gather(const walk::Change& change);
  bool is_due(bool has_waited_enough) const;
  // Returns whether the check has ended.
  bool check_beginning();
  std::optional<Watched> answer_at_mark();
  bool is_empty_up_to(uint64_t mark) const;
  Watched give_all(Watched claims);
  // Adds the changes to an answer, which still lacks its token.
  Watched give(uint64_t last_label, Watched watched);

  Engine& engine_;
  TokenNotes notes_;
  const bool whole_instants_;
  const std::function<void()> wake_;
  const Instant rows_come_first_until_;
  // Groups begin at different moments, so the changes before the first instant are not given.
  bool begins_at_instant_;
  // It came from no token, and where it begins is not yet settled.
  bool is_new_;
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
  // The highest label that was held when every leg had first been read to its end since then.
  std::optional<uint64_t> label_at_call_;
  std::unique_ptr<NextMark> next_mark_;
  std::unique_ptr<BeginningCheck> beginning_check_;
};

}  // namespace roamtree::client
