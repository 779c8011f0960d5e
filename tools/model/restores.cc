#include "model/restores.h"

#include <fmt/format.h>

#include <array>
#include <map>

#include "backup/restore_jobs.h"
#include "base/serialize.h"
#include "group/restore_fences.h"
#include "group/restore_record.h"
#include "proto/move.pb.h"

namespace roamtree::model::restores {
namespace {

using backup::RestoreWish;
using Job = pb::RestoreJob;

constexpr size_t kMostProcesses = 3;

// What a process does next.
enum class Stage : uint32_t {
  kStart,
  kSurvey,
  kClaim,
  kRaise,
  kWrite,
  kEnd,
  kRelease,
  kDrop,
  kGone
};
constexpr std::array kStageNames = {"reads the record",  "asks the groups", "claims",
                                    "raises its fence",  "writes",          "records its end",
                                    "releases the keys", "drops its job"};

// A state has no pointers, so it holds each message by its number. That of an empty one is zero.
using Number = uint32_t;

struct Process {
  Stage stage = Stage::kStart;
  // The record as it first saw it, and as it last did.
  Number first_seen = 0;
  Number seen = 0;
  Number fences_seen = 0;
  uint16_t first_era = 0;
  uint16_t era_seen = 0;
  Number job = 0;
  // Whether another, which started later, has finished. And whether a sale has followed that.
  bool is_outrun = false;
  bool must_not_write = false;
  // A bit for each process that had started before it.
  uint16_t elders = 0;
};

enum class Wrong : uint8_t { kNothing, kSaleUndone, kStandbySold, kTakeoverLost, kKeysStuck };
constexpr std::array kWrongNames = {"", "A sale was undone.", "A standby took a sale.",
                                    "A feeder superseded a takeover.",
                                    "Keys refuse sales, and no job is open."};

struct State {
  std::array<Process, kMostProcesses> processes;
  Number record = 0;
  std::array<Number, 2> fences{};
  uint8_t owner = 0;
  uint8_t era = 0;
  // Whether the operator has been told that clients may write.
  bool is_live = false;
  Wrong wrong = Wrong::kNothing;
};

class Model {
 public:
  Model(const std::vector<Command>& commands, Flaw flaw) : commands_(commands), flaw_(flaw) {}

  void for_each_step(const State& state, const auto& visit) {
    for (size_t number = 0; number < commands_.size(); number++) {
      const Stage stage = state.processes[number].stage;
      if (stage == Stage::kGone) continue;
      State next = state;
      Process& process = next.processes[number];
      process.stage = advance(next, number);
      if (process.stage == Stage::kGone) process = {.stage = Stage::kGone};
      visit(fmt::format("Process {} {}", number, kStageNames[static_cast<size_t>(stage)]), next);
    }
    visit("The keys move", moved(state));
    visit("A client tries a sale", sold(state));
    if (state.era != 0) return;
    visit("The cluster is rescued", rescued(state, /*loses_all=*/false));
    visit("The cluster is rescued, and has lost all", rescued(state, /*loses_all=*/true));
  }

 private:
  Number number_of(const auto& message) {
    const auto [found, is_new] = numbers_.try_emplace(serialize(message), messages_.size());
    if (is_new) messages_.push_back(found->first);
    return found->second;
  }
  template <typename Message>
  Message message_at(Number number) const {
    Message message;
    message.ParseFromString(messages_[number]);
    return message;
  }
  group::RestoreFences fences_at(Number number) const {
    group::RestoreFences fences;
    fences.import_from(message_at<pb::Slice>(number));
    return fences;
  }
  Number number_of_fences(const group::RestoreFences& fences) {
    pb::Slice slice;
    fences.export_to(slice, {});
    return number_of(slice);
  }

  // Takes one step of a process, and returns its next stage.
  Stage advance(State& state, size_t number) {
    Process& process = state.processes[number];
    const auto record = message_at<pb::RestoreRecord>(state.record);
    Job job = message_at<Job>(process.job);
    switch (process.stage) {
      case Stage::kStart:
        process.first_seen = process.seen = state.record;
        process.first_era = state.era;
        for (size_t other = 0; other < commands_.size(); other++) {
          if (state.processes[other].stage != Stage::kStart) process.elders |= 1 << other;
        }
        return Stage::kSurvey;
      case Stage::kSurvey:
        process.fences_seen = state.fences[state.owner];
        process.era_seen = state.era;
        return Stage::kClaim;
      case Stage::kClaim:
        return claim(state, number);
      case Stage::kRaise:
        return bar(state, job, /*releases=*/false) ? Stage::kWrite : Stage::kGone;
      case Stage::kWrite:
        if ((flaw_ != Flaw::kOnlyStandbysAreFenced || job.is_exclusive()) &&
            !fences_at(state.fences[state.owner])
                 .admits_write(job.fence(), {KeyRange{}}, era_in(state))) {
          return Stage::kGone;
        }
        if (process.must_not_write) state.wrong = Wrong::kSaleUndone;
        return commands_[number] == Command::kFeeder ? Stage::kWrite : Stage::kEnd;
      case Stage::kEnd:
        if (backup::job_of(record, job.fence()) == nullptr) return Stage::kGone;
        job.set_phase(Job::ENDING);
        state.record = number_of(backup::with_job(record, job.fence(), job));
        return Stage::kRelease;
      case Stage::kRelease:
        return bar(state, job, /*releases=*/true) ? Stage::kDrop : Stage::kGone;
      default:
        finish(state, process, backup::with_job_ended(record, job.fence(), /*now_ms=*/0));
        return Stage::kGone;
    }
  }

  Era era_in(const State& state) const {
    return Era{flaw_ == Flaw::kRescueIsIgnored ? 0U : state.era};
  }

  Stage claim(State& state, size_t number) {
    Process& process = state.processes[number];
    if (std::exchange(process.seen, state.record) != state.record) return Stage::kSurvey;
    const auto record = message_at<pb::RestoreRecord>(state.record);
    RestoreWish wish{.is_folder = true, .era_at_start = Era{process.first_era}};
    if (commands_[number] != Command::kPlain) wish.mode = RestoreWish::Mode::kReplace;
    if (commands_[number] == Command::kFeeder) wish.purpose = RestoreWish::Purpose::kFeed;
    wish.fence_at_start = flaw_ == Flaw::kLaterRestoreIsIgnored
                              ? UINT64_MAX
                              : message_at<pb::RestoreRecord>(process.first_seen).last_fence();
    const backup::RestoreFacts facts{
        .era = std::min(Era{process.era_seen}, era_in(state)),
        .feeders_fence = fences_at(process.fences_seen).feeders_fence(),
        .is_empty = true};
    backup::RestorePlan plan = backup::plan_restore(record, wish, facts, /*random=*/0);
    if (plan.is_refusal()) return Stage::kGone;
    if (flaw_ == Flaw::kTakeoverIsNotRecorded && plan.job.phase() == Job::TAKING_OVER) {
      plan.job.set_phase(Job::FOLLOWING);
    }
    for (size_t other = 0; other < commands_.size(); other++) {
      const uint64_t fence = message_at<Job>(state.processes[other].job).fence();
      if (commands_[number] == Command::kFeeder && commands_[other] != Command::kFeeder &&
          backup::job_of(record, fence) != nullptr) {
        state.wrong = Wrong::kTakeoverLost;
      }
    }
    state.record = number_of(backup::with_job(plan.record, plan.job.fence(), plan.job));
    process.job = number_of(plan.job);
    process.first_seen = process.seen = process.fences_seen = process.first_era = process.era_seen =
        0;
    return plan.job.phase() == Job::ENDING ? Stage::kEnd : Stage::kRaise;
  }

  bool bar(State& state, const Job& job, bool releases) {
    group::RestoreFences fences = fences_at(state.fences[state.owner]);
    const pb::Restore named = backup::bar_of(job, releases);
    if (!fences.admits_bar(job.fence(), named, {}, era_in(state))) return false;
    fences.apply_bar(job.fence(), named, {});
    state.fences[state.owner] = number_of_fences(fences);
    return true;
  }

  void finish(State& state, const Process& process, pb::RestoreRecord record) {
    if (flaw_ == Flaw::kEndedJobsAreForgotten) record.clear_ended();
    state.record = number_of(record);
    state.is_live = true;
    for (size_t other = 0; other < commands_.size(); other++) {
      if ((process.elders >> other & 1) != 0) state.processes[other].is_outrun = true;
    }
  }

  State moved(State state) {
    group::RestoreFences source = fences_at(state.fences[state.owner]);
    group::RestoreFences target = fences_at(state.fences[state.owner ^ 1]);
    if (flaw_ != Flaw::kSliceCarriesNoFence) {
      target.import_from(message_at<pb::Slice>(state.fences[state.owner]));
    }
    source.forget({});
    state.fences[state.owner] = number_of_fences(source);
    state.fences[state.owner ^= 1] = number_of_fences(target);
    return state;
  }

  State sold(State state) const {
    const auto record = message_at<pb::RestoreRecord>(state.record);
    if (flaw_ != Flaw::kStandbyTakesWrites &&
        fences_at(state.fences[state.owner]).excludes({KeyRange{}})) {
      if (record.jobs().empty()) state.wrong = Wrong::kKeysStuck;
      return state;
    }
    for (size_t number = 0; number < commands_.size(); number++) {
      Process& process = state.processes[number];
      const bool is_feeder = commands_[number] == Command::kFeeder;
      process.must_not_write |= is_feeder ? state.is_live : process.is_outrun;
      if (is_feeder && process.stage == Stage::kWrite &&
          backup::job_of(record, message_at<Job>(process.job).fence()) != nullptr) {
        state.wrong = Wrong::kStandbySold;
      }
    }
    return state;
  }

  State rescued(State state, bool loses_all) {
    state.era = 1;
    state.is_live = true;
    pb::MarkRecord record;
    if (!loses_all) *record.mutable_restores() = message_at<pb::RestoreRecord>(state.record);
    group::drop_restores(era_in(state), record);
    state.record = number_of(record.restores());
    for (Number& number : state.fences) {
      group::RestoreFences fences = fences_at(loses_all ? 0 : number);
      fences.forget({});
      number = number_of_fences(fences);
    }
    return state;
  }

  const std::vector<Command>& commands_;
  const Flaw flaw_;
  std::vector<std::string> messages_{""};
  std::map<std::string, Number> numbers_{{"", 0}};
};

}  // namespace

Findings search(const std::vector<Command>& commands, Flaw flaw) {
  Model model(commands, flaw);
  return explore(
      State{}, [&](const State& state, const auto& visit) { model.for_each_step(state, visit); },
      [](const State& state) -> std::string {
        return kWrongNames[static_cast<size_t>(state.wrong)];
      },
      [](const std::string& step, const State&) { return step + "\n"; });
}

}  // namespace roamtree::model::restores
