// Reads every change to a range of keys, in order for each key, whichever groups own them. Watches,
// backups and the standby all stand on this.
//
// Each group keeps a stream of its own (group/change_stream.h). A *leg* is some of the range's
// keys, with a cursor into the stream of the group that owned them at that cursor.
//
//  1. Begin. The reader asks the owner of a key that has no leg. That home logs a subscription to
//     the range, and then answers with its cursor and with the keys that it serves there.
//  2. Read. At each interval the reader asks every group for what lies beyond the cursor of its
//     earliest leg, and at once again if there was more. It stops at the next leg's cursor, where
//     the two become one. All the questions for one server share a packet. Reading renews the
//     subscription, and a server keeps nothing else of a reader, so any new home can answer.
//  3. Follow. Where a stream says that keys have moved away, they become a leg of their own at
//     their new owner, which begins at their adoption.
//
// Invariants:
//
//  - A key is in at most one leg, and only that leg gives its changes. So none is given twice, and
//    those at a new owner come after all those at the old one.
//  - Nothing is skipped in silence. If a stream has a gap, no longer reaches back to a cursor, has
//    another history before it, or has gone with its group, those keys have *fallen behind*. The
//    listener is told, and they begin again.
//
// A reader belongs to its engine's thread, and must be destroyed before the engine.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "client/engine.h"
#include "client/stream_place.h"
#include "walk/change_list.h"

namespace roamtree::client {

class ChangeReader {
 public:
  struct Options {
    // Each beginning brings its keys' rows, exactly as they were before the first change that
    // follows. Holds that had ended but were not yet erased are among them.
    bool with_rows = false;
    bool with_previous = false;
    bool with_retimes = false;
    // How often each group is asked.
    Duration interval = 250ms;
    // For each request.
    Timeout timeout;
  };

  // No method is called from the constructor, and none may destroy the reader. Views last for the
  // call.
  class Listener {
   public:
    virtual ~Listener() = default;
    // Every change that is applied to these keys from now on will be given. That includes all with
    // labels above `last_mark + 1`.
    virtual void began(const KeyRanges& keys, uint64_t last_mark, std::string_view packed_rows) = 0;
    virtual void changed(std::span<const walk::Change> changes) = 0;
    virtual void fell_behind(const KeyRanges& keys) = 0;
    // An answer has been dealt with. Only here, and outside the listener, do the reader's queries
    // agree with what has been given.
    virtual void progressed() = 0;
    // Some keys could not be read for the client's whole timeout, or for a reason that the result
    // gives. The reader goes on trying.
    virtual void failed(const Result& result) = 0;
  };

  // `from` is StreamPlace(range) for a new reading, or what `place` was.
  ChangeReader(Engine& engine, StreamPlace from, const Options& options, Listener& listener);

  // Whether all the keys have begun, with their rows if those are wanted, and each leg that the
  // reader was made with has been found.
  bool is_in_force() const { return place_.unbegun().empty() && unchecked_legs_ == 0; }
  // How many requests it has made, and whether later ones than those have read every leg to its
  // end.
  uint64_t requests() const { return requests_; }
  bool has_read_to_end_since(uint64_t requests) const {
    return place_.are_all_after(&Leg::ended_by, requests);
  }
  // The mark has just been taken. Only requests from now on can show that it is complete, since the
  // answers to earlier ones may be of a history in which another mark had its number.
  void await_mark(uint64_t mark);
  // Every change with a label up to that mark has been given, since its key last began.
  bool is_mark_complete() const { return place_.are_all_after(&Leg::completed_by, awaited_since_); }
  void set_last_instant(MarkId mark) { place_.set_last_instant(mark); }
  // Whether the changes so far are known to make up one instant. With no mark, that can be known
  // only of a range that lies in one group.
  bool is_at_one_instant() const;
  bool awaits_changes() const { return !reading_.empty(); }
  // Whether some group's last answer said that it has more.
  bool is_catching_up() const { return !with_more_.empty(); }
  const StreamPlace& place() const { return place_; }
  std::string token() const { return place_.token({engine_.directory().get().cluster()}); }
  // While it is paused, the reader asks nothing. One answer from each group may still come.
  void pause(bool is_paused);
  // While changes are held, keys still begin, and their subscriptions are renewed.
  void hold_changes(bool holds);

 private:
  void tick();
  Duration timeout() const;
  void repeat_refusals();
  void begin_more();
  // Returns false if no more may be begun at once.
  bool begin_at(const std::string& key, const std::string& high);
  void take_beginning(uint64_t request, const pb::ChangeBatch& batch);
  void read_all();
  void read(GroupId group);
  void take_answer(uint64_t request, GroupId group, Leg& leg, const Result& result,
                   const pb::ChangeBatch& batch);
  // Adds to `targets` the groups to which keys have moved.
  void take_changes(GroupId group, Leg& leg, const pb::ChangeBatch& batch,
                    std::set<GroupId>& targets);
  void give_changes();
  void fall_behind(Leg& leg, const KeyRanges& keys);

  Engine& engine_;
  const Options options_;
  Listener& listener_;
  StreamPlace place_;
  size_t unchecked_legs_ = 0;
  uint64_t requests_ = 0;
  // The mark that was last awaited, and how many requests had been made by then.
  uint64_t awaited_mark_ = 0;
  uint64_t awaited_since_ = 0;
  bool is_paused_ = false;
  bool holds_changes_ = false;
  bool is_tick_set_ = false;
  // The groups that are being asked, and those that would be but for a pause.
  std::set<GroupId> beginning_;
  std::set<GroupId> reading_;
  std::set<GroupId> put_off_;
  std::set<GroupId> with_more_;
  // These are asked first, since a busy server refuses the last questions of a packet.
  std::vector<GroupId> refused_;
  std::map<GroupId, size_t> failures_;
  // If the timeout is short, a request that follows a refusal gets longer. Meanwhile the listener
  // is given that refusal again after each timeout.
  struct Refusal {
    Result result;
    Instant given_at;
  };
  std::map<GroupId, Refusal> standing_refusals_;
  std::vector<walk::Change> changes_;
  // The engine outlives this, and its calls and timers watch this pointer.
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace roamtree::client
