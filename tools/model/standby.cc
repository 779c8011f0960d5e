#include "model/standby.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace roamtree::model::standby {
namespace {

constexpr int kProcesses = 4;
// It has the lowest random bits, which gives the feeders their best chance.
constexpr int kTakeover = 0;

// What a process does next.
enum class Stage : uint8_t { kReadRecord, kReadFences, kClaim, kRaise, kWrite, kDrop, kEnded };
constexpr std::array kStageNames = {"reads the record", "reads the fences", "claims the record",
                                    "raises the fence", "writes",           "drops the record"};

struct Process {
  Stage stage = Stage::kReadRecord;
  // That of the record as it last saw it.
  uint8_t fence = 0;
};

struct State {
  std::array<Process, kProcesses> processes;
  // Zero if there is no record.
  uint8_t record = 0;
  std::array<uint8_t, 2> fences{};
  uint8_t owner = 0;
  uint8_t last_writer = 0;
  bool has_taken_over = false;
  bool is_rescued = false;
  bool is_overwritten = false;
};

// Takes one step of a process, and returns its next stage.
Stage advance(State& state, int number, Flaw flaw) {
  uint8_t& fence = state.processes[number].fence;
  uint8_t& owners_fence = state.fences[state.owner];
  switch (state.processes[number].stage) {
    case Stage::kReadRecord:
      fence = state.record;
      return number == kTakeover && fence == 0 ? Stage::kEnded : Stage::kReadFences;
    case Stage::kReadFences:
      if (flaw == (fence == 0 ? Flaw::kFeederBeginsAboveAnyFence : Flaw::kLateRecordIsBelieved))
        return Stage::kClaim;
      return owners_fence > fence ? Stage::kDrop : Stage::kClaim;
    case Stage::kClaim:
      if (state.record != fence) return fence == 0 ? Stage::kEnded : Stage::kReadRecord;
      if (flaw == Flaw::kFeederBeginsAboveAnyFence) fence = std::max(fence, owners_fence);
      state.record = fence = (fence / kProcesses + 1) * kProcesses + number;
      return Stage::kRaise;
    case Stage::kRaise:
      if (fence < owners_fence) return Stage::kEnded;
      if (number != kTakeover || flaw != Flaw::kTakeoverRaisesNoFence) owners_fence = fence;
      return Stage::kWrite;
    case Stage::kWrite:
      if (fence < owners_fence || (state.is_rescued && flaw != Flaw::kFenceHasNoEra))
        return Stage::kEnded;
      state.is_overwritten |= state.has_taken_over || fence < state.last_writer;
      state.last_writer = fence;
      return number == kTakeover ? Stage::kDrop : Stage::kWrite;
    default:
      if (state.record != fence) return Stage::kEnded;
      state.record = 0;
      state.has_taken_over |= number == kTakeover && fence == state.last_writer;
      return Stage::kEnded;
  }
}

}  // namespace

Findings search(Flaw flaw) {
  const auto for_each_step = [flaw](const State& state, const auto& visit) {
    for (int number = 0; number < kProcesses; number++) {
      const Stage stage = state.processes[number].stage;
      // A process that gets its fence after the rescue is left out.
      if (stage == Stage::kEnded || (state.is_rescued && stage <= Stage::kClaim)) continue;
      State next = state;
      next.processes[number].stage = advance(next, number, flaw);
      visit(fmt::format("Process {} {}", number, kStageNames[static_cast<size_t>(stage)]), next);
    }
    State moved = state;
    moved.owner ^= 1;
    if (flaw != Flaw::kSliceCarriesNoFence)
      moved.fences[moved.owner] = std::ranges::max(state.fences);
    visit("The key moves", moved);
    if (!state.has_taken_over) return;
    State rescued = state;
    rescued.is_rescued = true;
    rescued.fences[state.owner] = 0;
    visit("The standby is rescued", rescued);
  };
  return explore(
      State{}, for_each_step,
      [](const State& state) -> std::string {
        return state.is_overwritten ? "A late feeder wrote." : "";
      },
      [](const std::string& step, const State&) { return step + "\n"; });
}

}  // namespace roamtree::model::standby
