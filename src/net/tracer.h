// The sampled trace: how long an attempt waits on its way to its home and back, and for what.
//
// A client picks about one attempt in a thousand. The *trace* is a short list of durations, which
// travels in the same packets as that call and its answer. Each process adds the time for which it
// has held the call, by its own clock, so clocks need not agree. A process that has sent the call
// on takes what is left of the round trip as the time on that link.
//
// Whoever passes a call or an answer on need not know of this. A trace stays in the process until a
// packet leaves that names its call, in either spelling. A home only says what the call is waiting
// for (`note`). A trace may be dropped anywhere, and has no bearing on its call.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <numeric>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "net/section.h"

namespace roamtree::net {

// In the order in which a call meets them. docs/monitoring.md explains each.
enum class Stage : uint8_t {
  kClient,
  kClientPacket,
  kClientLink,
  kForward,
  kServerLink,
  kTurn,
  kMajority,
  kGate,
  kNode,
  kLog,
  kAnswerPacket,
  kReturn,
};
inline constexpr auto kStageNames = std::to_array<std::string_view>(
    {"client", "client_packet", "client_link", "forward", "server_link", "turn", "majority", "gate",
     "node", "log", "answer_packet", "return"});

// Those that a server measures.
inline constexpr std::array kStagesAtServers{
    Stage::kForward, Stage::kServerLink, Stage::kTurn,         Stage::kMajority, Stage::kGate,
    Stage::kNode,    Stage::kLog,        Stage::kAnswerPacket, Stage::kReturn};
// The name of its total among a server's counters.
inline std::string counter_of(Stage stage) {
  return "traced_" + std::string(kStageNames[raw(stage)]) + "_seconds";
}

struct Waits : std::array<Duration, kStageNames.size()> {
  Duration& of(Stage stage) { return (*this)[raw(stage)]; }
  Duration of(Stage stage) const { return (*this)[raw(stage)]; }
  Duration total() const { return std::accumulate(begin(), end(), Duration{}); }
};

struct FinishedTrace {
  uint64_t call = 0;
  bool is_write = false;
  Waits waits{};
};

class Tracer {
 public:
  // A prime, so that the sample does not fall into step with a caller's own pattern.
  static constexpr uint32_t kAttemptsPerTrace = 1021;
  // The most that are under way in a process, and the most that a client keeps once they are over.
  static constexpr size_t kMostTraces = 1024;

  Tracer(const Clock& clock, PeerId self, bool is_client)
      : clock_(clock), is_client_(is_client), to_pass_(raw(self) % kAttemptsPerTrace) {}

  // For a client, about attempts that it is about to post. Their calls began at `began`.

  // Counts one attempt, and returns whether to trace it.
  bool is_due() { return pick_among(1) == 0; }
  void begin(uint64_t call, bool is_write, Instant began);
  // Does both for the `count` calls of a section, and marks its header if one is traced.
  void sample(CallHeader& header, std::string_view calls, uint32_t count, Instant began);
  // Oldest first.
  const std::deque<FinishedTrace>& finished() const { return finished_; }
  void forget_finished() { finished_.clear(); }

  // For a server.

  // The call now waits for this, if it is traced.
  void note(uint64_t call, Stage stage) {
    if (!traces_.empty()) note_if_traced(call, stage);
  }
  void note(const CallHeader& header, uint64_t call, Stage stage) {
    if (header.trace != 0) [[unlikely]] {
      note_if_traced(call, stage);
    }
  }
  // What this process has measured itself, and how many traces have come to it.
  const Waits& totals() const { return totals_; }
  uint64_t count() const { return count_; }

  // For the transport.

  void receive(const pb::CallWaits& arrived, Instant now);
  // Adds to a packet that is leaving the traces of the calls and answers in it. `fields` are those
  // of its fields that are encoded already.
  void attach(std::string_view fields, pb::Packet& packet, Instant now);

 private:
  struct Trace {
    Waits waits{};
    // What the call has been waiting for, and since when. A link if the call has been sent on.
    Stage stage = Stage::kTurn;
    Instant since;
    bool is_write = false;

    bool is_away() const { return stage == Stage::kClientLink || stage == Stage::kServerLink; }
  };

  // Counts that many attempts. Returns the index of the one to trace, or else `count`.
  uint32_t pick_among(uint32_t count);
  // Null if there is no room.
  Trace* add(uint64_t call, Instant now);
  void note_if_traced(uint64_t call, Stage stage);
  void turn_to(Stage next, Trace& trace, Instant now);
  void attach_to_fields(std::string_view fields, pb::Packet& packet, Instant now);
  void send(uint64_t call, bool is_answer, pb::Packet& packet, Instant now);

  const Clock& clock_;
  const bool is_client_;
  // How many attempts come before the next that is traced.
  uint32_t to_pass_;
  absl::flat_hash_map<uint64_t, Trace> traces_;
  Instant drop_lost_at_{};
  std::deque<FinishedTrace> finished_;
  Waits totals_{};
  uint64_t count_ = 0;
};

}  // namespace roamtree::net
