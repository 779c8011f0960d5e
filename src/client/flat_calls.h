// The usual life of a lookup, a scan or a write on one key, in which it never becomes an object.
//
//  1. Start. The call takes a slot in the ring of pending calls, and its arguments are appended to
//     one buffer, in the layout of the wire.
//  2. Launch. In the next turn each call is routed, put to the policy (walk/policy.h), named, and
//     copied into its group's section (sections.h). The clock, the way to the home, the session,
//     the windows and the timer are dealt with once for a section.
//     The reads that a mirror is to answer are gathered likewise, and wait for checks as one.
//  3. Wait. A call whose window is full is *held*: its bytes go to a section that never leaves, and
//     a ticket queues for it (windows.h). So is one that a server refuses for overload, once or
//     twice. It is launched again when its ticket comes up, or is refused as it is.
//  4. Finish. A flat answer that is a result goes straight to the callback. Windows and reports are
//     told once for each run of answers to one section.
//
// Anything else *inflates* the call: it becomes the PendingCall that it would be by now had it been
// one from the start, with the same name and request ID, and the engine goes on as for any call
// (engine.h). That happens if it must wait for a route or a cancellation, if it gets any other
// refusal or an ordinary reply, if its attempt seems lost, and before the engine deals with a
// closed link, a silent server or a caller that gives up. So an earlier attempt of a flat call is
// never in doubt, and no rule about that is here.
//
// The attempts of a PendingCall still leave in sections, if they can be spelled so.
//
// A flat call's timeout counts from its launch, which saves a reading of the clock for each call.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <string>

#include "client/sections.h"
#include "net/answer_section.h"
#include "routing/routes.h"
#include "walk/policy.h"
#include "walk/ranges.h"

namespace roamtree::client {

class Engine;

class FlatCalls {
 public:
  FlatCalls(Engine& engine, Sessions& sessions) : engine_(engine), sections_(sessions) {}

  // Each takes its functions and returns true, unless the call must be an object from the start.
  bool start_lookup(std::string_view key, Timeout timeout, Client::Callback& done);
  bool start_stamped_lookup(std::string_view key, Timeout timeout, Client::Callback& done);
  bool start_scan(const ScanOptions& options, Client::Callback& done);
  bool start_write(pb::Write::Kind kind, std::string_view key, std::string_view value,
                   WriteOptions& options, Client::Callback& done);

  size_t unlaunched_bytes() const { return unlaunched_.size(); }
  // Launches the calls that had started when that was `bytes`. Names must have been drawn since.
  // Those that it inflates join the engine's `launching_`. It runs no callback.
  void launch(size_t bytes);
  // Launches or refuses the call whose ticket has come up, unless it is or must be an object.
  // `end_turns` must follow the last of these.
  bool take_turn(const Windows::Called& called, Instant now);
  void end_turns(Instant now);
  // Where the routes now put a call, if it is held.
  std::optional<Windows::Key> window_for(uint64_t serial) const;
  // Takes an attempt of a PendingCall that is being shipped, unless it has no flat spelling.
  bool post(const pb::Continuation& attempt, PeerId server);
  // Hands those to the transport. Call it before any link can change, since a write's doubt is
  // tied to the link that it was to leave by.
  void flush();

  // Takes the sections of answers among a packet's fields. False if one is malformed.
  bool take_answers(std::string_view fields);

  // Takes a refusal for overload that came as an ordinary reply, unless it must inflate the call.
  bool take_refusal(FlatSlot& slot);

  // Asks a write's `should_give_up`. If the answer is yes, it stays so when the write is inflated.
  bool should_give_up(uint64_t serial);

  // Runs the reads of a section whose checks have ended.
  void read_mirrors(walk::CheckedRead& checked);

  // One that has yet to be launched is still launched in its turn.
  PendingCall& inflate(FlatSlot& slot);
  // It spares those that are held.
  void inflate_if(absl::FunctionRef<bool(const PendingCall::Destination&)> is_concerned);
  void run_timers(Instant now);
  Instant next_due() const { return sections_.next_due(); }

 private:
  // Answers to one section, of which the windows and the report have yet to be told.
  struct Run {
    Section* section = nullptr;
    bool are_refusals = false;
    bool is_congested = false;
    uint32_t reads = 0;
    uint32_t writes = 0;
    // The results of those that began with the section, by walk::Heading.
    std::array<uint32_t, 3> timed{};
  };

  // What is known of a call's key. The range is null unless a mirror of it has been offered.
  struct Whereabouts {
    routing::Owner owner;
    walk::Range* range;
  };

  bool are_possible() const;
  FlatSlot* start(net::FlatCall call, Timeout timeout, Client::Callback& done);
  void begin_launch();
  void end_launch();
  size_t launch_next(net::CallReader& reader, Instant now);
  bool launch(FlatSlot& slot, net::FlatCall& call, std::string_view bytes, const Whereabouts& where,
              Instant now);
  Section* section_in_mirrors(const net::FlatCall& read, const Whereabouts& where, Duration timeout,
                              Instant now);
  Section* section_for(routing::Owner owner, walk::Move move, Duration timeout, Instant now);
  Section* open_section(GroupId group, walk::Move move, Instant now);
  bool may_leave(Section& section, const FlatSlot& slot, net::FlatCall& write, RequestId& made_id);
  static void append(Section& section, FlatSlot& slot, const net::FlatCall& call,
                     std::string_view bytes);
  bool identify(Section& section, const FlatSlot& slot, net::FlatCall& call, RequestId& made_id);
  void post(Section& section);
  void post(OutgoingCalls& calls);

  void hold(FlatSlot& slot, net::FlatCall& call, std::string_view bytes, Instant since);
  void queue(const FlatSlot& slot, Windows::Window& window, bool is_new, Instant now);
  bool may_repeat(const FlatSlot& slot) const;
  void repeat(FlatSlot& slot);
  void end_long_waits(Section& held, Instant now);
  void refuse(FlatSlot& slot, bool is_overloaded, Instant now);

  // Returns the call's bytes.
  std::string_view read_call_in(const FlatSlot& slot, net::FlatCall& call) const;
  void for_each_slot_in(Section& section, absl::FunctionRef<void(FlatSlot&)> use);
  void inflate_all_in(Section& section);
  void extend_or_inflate(Section& section, Instant now);
  void resume_attempt(PendingCall& pending, const Section& section, const net::FlatCall& call);
  void join(Run& run, const FlatSlot& slot, bool is_refusal);
  void take_answer(const net::AnswerHeader& header, const net::FlatAnswer& answer, Run& run);
  void take_as_reply(const net::AnswerHeader& header, const net::FlatAnswer& answer);
  Result result_of(const FlatSlot& slot, const net::FlatAnswer& answer);
  void settle(Run& run);

  Engine& engine_;
  Sections sections_;
  // The calls that have started since the last launch, with no names or IDs yet.
  std::string unlaunched_;
  // During a launch, the latest section of each group and move, in the order in which those came.
  // It is null if such calls must be objects.
  std::vector<Section*> filling_;
  absl::flat_hash_map<std::pair<GroupId, walk::Move>, uint32_t> places_;
  // The serial numbers of the calls that the windows have just refused.
  std::vector<uint64_t> refused_;
  // Whether this launch puts its reads to the policy.
  bool may_fetch_ = false;
  // The latest attempts of objects, which share a section while their headers agree.
  OutgoingCalls attempts_;
  // Reused, so that it allocates little.
  pb::Reply reply_;
};

}  // namespace roamtree::client
