// The usual life of a lookup, a scan or a write on one key, in which it never becomes an object.
//
//  1. Start. The call takes a slot in the ring of pending calls, and its arguments are appended to
//     one buffer, in the layout of the wire.
//  2. Launch. In the next turn each call is routed, put to the policy (walk/policy.h), named, and
//     copied into its group's section (sections.h). The clock, the way to the home, the session,
//     the windows and the timer are dealt with once for a section.
//     The reads that a mirror is to answer are gathered likewise, and wait for checks as one.
//  3. Finish. A flat answer that is a result goes straight to the callback. Windows and reports are
//     told once for each run of answers to one section.
//
// Anything else *inflates* the call: it becomes the PendingCall that it would be by now had it been
// one from the start, with the same name and request ID, and the engine goes on as for any call
// (engine.h). That happens if it must wait for a route, a window or a cancellation, if it gets a
// refusal or an ordinary reply, if its section's timer runs out, and before the engine deals with a
// closed link, a silent server or a caller that gives up. So no rule about waiting, retries or
// outcomes is here.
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

namespace roamtree::client {

class Engine;

class FlatCalls {
 public:
  FlatCalls(Engine& engine, Sessions& sessions) : engine_(engine), sections_(sessions) {}

  // Each takes `done` and returns true, unless the call must be an object from the start.
  bool start_lookup(std::string_view key, Timeout timeout, Client::Callback& done);
  bool start_scan(const ScanOptions& options, Client::Callback& done);
  bool start_write(pb::Write::Kind kind, std::string_view key, std::string_view value,
                   const WriteOptions& options, Client::Callback& done);

  size_t unlaunched_bytes() const { return unlaunched_.size(); }
  // Launches the calls that had started when that was `bytes`. Names must have been drawn since.
  // Those that it inflates join the engine's `launching_`. It runs no callback.
  void launch(size_t bytes);
  // Takes an attempt of a PendingCall that is being shipped, unless it has no flat spelling.
  bool post(const pb::Continuation& attempt, PeerId server);
  // Call this after the turn's last `post`.
  void flush();

  // Takes the sections of answers among a packet's fields. False if one is malformed.
  bool take_answers(std::string_view fields);

  // Runs the reads of a section whose checks have ended.
  void read_mirrors(walk::CheckedRead& checked);

  // One that has yet to be launched is still launched in its turn.
  PendingCall& inflate(FlatSlot& slot);
  void inflate_if(absl::FunctionRef<bool(const PendingCall::Destination&)> is_concerned);
  void inflate_due(Instant now);
  Instant next_due() const { return sections_.next_due(); }

 private:
  // Results for one section, of which the windows and the report have yet to be told.
  struct Run {
    Section* section = nullptr;
    bool is_congested = false;
    // By walk::Heading.
    std::array<uint32_t, 3> counts{};
  };

  bool are_possible() const;
  FlatSlot* start(net::FlatCall call, Timeout timeout, Client::Callback& done);
  size_t launch_next(net::CallReader& reader, Instant now);
  bool launch(FlatSlot& slot, net::FlatCall& call, std::string_view bytes,
              const routing::Owner& owner, Instant now);
  Section* section_in_mirrors(const net::FlatCall& read, routing::Owner owner, Duration timeout,
                              Instant now);
  Section* section_for(routing::Owner owner, walk::Move move, Duration timeout, Instant now);
  Section* open_section(GroupId group, walk::Move move, Instant now);
  bool has_room(Section& section, const net::FlatCall& call);
  bool identify(Section& section, const FlatSlot& slot, net::FlatCall& call, RequestId& made_id);
  void post(Section& section);
  void post(OutgoingCalls& calls);

  net::FlatCall call_in(const FlatSlot& slot) const;
  void inflate_all_in(Section& section);
  void resume_attempt(PendingCall& pending, const Section& section, const net::FlatCall& call);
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
  // Whether this launch puts its reads to the policy.
  bool may_fetch_ = false;
  // The latest attempts of objects, which share a section while their headers agree.
  OutgoingCalls attempts_;
  // Reused, so that it allocates little.
  pb::Reply reply_;
};

}  // namespace roamtree::client
