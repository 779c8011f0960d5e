#include "cli/restore.h"

#include <algorithm>
#include <filesystem>
#include <future>
#include <memory>
#include <random>
#include <thread>

#include "admin/ownership_check.h"
#include "base/serialize.h"
#include "cli/instant_loader.h"
#include "cli/own_prefixes.h"
#include "cli/pinned_rows.h"
#include "cli/records.h"
#include "cli/standby.h"
#include "cli/stop_request.h"

namespace roamtree::cli {
namespace {

using backup::keys_of;
using backup::RestorePlan;
using backup::RestoreWish;
using Verdict = RestorePlan::Verdict;

bool is_for_standby(const RestoreRequest& request) { return request.follow || request.new_standby; }

bool is_folder(const RestoreRequest& request) {
  return request.path != "-" && std::filesystem::is_directory(request.path);
}

std::unique_ptr<CheckedBackup> check_file(const RestoreRequest& request) {
  if (is_for_standby(request)) {
    throw bad_input("{} is not a folder; give one that `backup --follow` writes.", request.path);
  }
  auto backup = std::make_unique<CheckedBackup>(std::vector{request.path});
  if (backup->header().has_since_ms()) {
    throw bad_input("{} holds only some changes; give its folder, and --at.", request.path);
  }
  for (const pb::Route& gap : backup->header().gaps()) {
    if (request.replace && !intersection_of({request.range()}, {{gap.low(), gap.high()}}).empty()) {
      throw bad_input(
          "{} says nothing of some of those keys, which --replace would erase; give --only-absent, "
          "or --from and --to within a range that backup-orphans printed.",
          request.path);
    }
  }
  const uint64_t time_ms = backup->instant().time_ms();
  if (request.at_ms && (time_ms == 0 || time_ms > *request.at_ms)) {
    throw bad_input("{} holds no instant up to that time; leave out --at.", request.path);
  }
  if (request.at_ms) require_past(*request.at_ms, time_ms);
  return backup;
}

RestoreWish wish_of(const RestoreRequest& request) {
  RestoreWish wish{.is_folder = is_folder(request),
                   .has_bounds = !request.from.empty() || !request.to.empty()};
  if (request.replace) wish.mode = RestoreWish::Mode::kReplace;
  if (request.only_absent) wish.mode = RestoreWish::Mode::kOnlyAbsent;
  if (request.follow) wish.purpose = RestoreWish::Purpose::kFeed;
  if (request.new_standby) wish.purpose = RestoreWish::Purpose::kNewStandby;
  wish.job.set_at_ms(request.at_ms.value_or(0));
  wish.job.set_low(request.range().low);
  wish.job.set_high(request.range().high);
  return wish;
}

// It changes at every claim, end and rescue, but not as a feeder goes on.
std::vector<uint64_t> fences_in(const pb::RestoreRecord& record) {
  std::vector fences{record.last_fence()};
  for (const pb::RestoreJob& job : record.jobs()) fences.push_back(job.fence());
  return fences;
}

Failure refusal_of(const RestorePlan& plan, std::string_view first_key) {
  const std::string keys = admin::in_words(keys_of(plan.job));
  const std::string instant =
      plan.job.time_ms() != 0 ? "the instant " + format_time(plan.job.time_ms()) : "a plain scan";
  switch (plan.verdict) {
    case Verdict::kBegunMeanwhile:
      return bad_input(
          "Another restore of these keys, or a rescue, has begun since this one was started, so "
          "this one has stored nothing.");
    case Verdict::kUnfinished:
      return bad_input(
          "The range already holds a part of {}, whose restore of the keys {} is unfinished; run "
          "that one again{}, or give --replace for those keys.",
          instant, keys, plan.job.replaces() ? " with --replace" : "");
    case Verdict::kTooManyJobs:
      return bad_input(
          "Too many restores are unfinished; finish some, such as that of {} for the keys {}.",
          instant, keys);
    case Verdict::kTooManyRecent:
      return {Outcome::kRefused,
              fmt::format("Nothing was restored, since at most {} restores, or fewer with long "
                          "bounds, may run in ten minutes or within an unfinished one; try again "
                          "later, or once that has finished.",
                          backup::kMostExactJobs)};
    case Verdict::kTooManyMeanwhile:
      return too_many_restores_meanwhile();
    case Verdict::kIsStandby:
      return bad_input(
          "The cluster is a standby for the keys {}; take over first, by a restore of its folder "
          "with no flag, or give --replace for all those keys.",
          keys);
    case Verdict::kStandbyOfOtherFolder:
      return bad_input("The cluster is a standby of another folder; {}.", kHowToBeginAgain);
    case Verdict::kStandbyOfOtherKeys:
      return bad_input("The cluster is a standby for exactly the keys {}; give that range, or {}.",
                       keys, kHowToBeginAgain);
    case Verdict::kMayBeLive:
      return bad_input(
          "The cluster may be in use after a takeover, a restore or a rescue, and what it already "
          "holds "
          "may be newer than the folder; {}.",
          kHowToBeginAgain);
    default:
      return holds_key(first_key);
  }
}

// One run of the command.
class Restore {
 public:
  // `file` is null for a folder.
  Restore(const RestoreRequest& request, JobOwner owner, std::unique_ptr<CheckedBackup> file)
      : request_(request),
        owner_(std::move(owner)),
        client_(owner_.client()),
        wish_(wish_of(request)),
        backup_(std::move(file)) {
    wish_.fence_at_start = owner_.record().last_fence();
    wish_.era_at_start = owner_.era_at_start();
  }

  void run() {
    wish_.is_folder ? describe_folder() : describe_backup();
    if (!wish_.is_folder && !backup_->header().pins().empty()) {
      apply_committed_pins(find_rescued_commits(owner_), *backup_);
    }
    const RestorePlan plan = claim();
    if (request_.dry_run) return print_plan(plan);
    try {
      carry_out(plan);
    } catch (const Failure&) {
      // A run that has been superseded must not tell its script to run it again.
      if (!has_given_up_) owner_.require_job();
      throw;
    }
  }

 private:
  void describe(const pb::BackupHeader& header) {
    const KeyRange range = clip(header, request_.range());
    wish_.job.set_cluster(header.cluster());
    wish_.job.set_series(header.series());
    wish_.job.set_low(range.low);
    wish_.job.set_high(range.high);
  }

  void describe_backup() {
    describe(backup_->header());
    wish_.job.set_series(backup_->id() - backup_->number());
    wish_.job.set_next_number(backup_->number());
    wish_.job.set_time_ms(backup_->instant().time_ms());
    wish_.job.set_next_time_ms(backup_->instant().time_ms());
    wish_.job.set_rollbacks(backup_->instant().rollbacks());
    wish_.job.set_fed_ms(owner_.cluster_time_ms());
  }

  void describe_folder() {
    // A takeover at the standby's own instant needs no file.
    const pb::RestoreJob* standby = backup::exclusive_job_in(owner_.record());
    if (standby != nullptr && request_.at_ms && backup::asks_to_take_over(wish_, *standby)) {
      return;
    }
    const BackupFolder folder(request_.path);
    if (folder.empty() && standby != nullptr && standby->number() != 0) {
      // This fails, and says what can be done.
      check_takeover(*standby, folder);
    }
    describe(folder.header());
    if (request_.at_ms) {
      wish_.job.set_next_number(folder.latest(request_.at_ms));
      wish_.job.set_time_ms(folder.time_of(wish_.job.next_number()));
    }
    if (!is_for_standby(request_)) return;
    if (owner_.cluster() == wish_.job.cluster()) {
      throw bad_input(
          "A cluster cannot be its own standby; give --cluster the standby's addresses.");
    }
  }

  // Plans until a plan has passed its checks, and the record has not changed under it.
  RestorePlan claim() {
    std::optional<std::pair<Verdict, uint64_t>> checked;
    std::vector<uint64_t> surveyed;
    while (true) {
      if (std::exchange(surveyed, fences_in(owner_.record())) != fences_in(owner_.record())) {
        survey();
      }
      pb::RestoreRecord record = owner_.record();
      record.MergeFrom(listed_by_groups_);
      RestorePlan plan = backup::plan_restore(record, wish_, facts_, std::random_device()());
      if (plan.is_refusal()) {
        if (!request_.dry_run && serialize(plan.record) != serialize(record))
          owner_.try_claim(plan);
        owner_.read_record();
        if (fences_in(owner_.record()) == surveyed) throw refusal_of(plan, first_key_);
        continue;
      }
      // No job so far is a rival, though the record may later have only a summary of them.
      wish_.fence_at_start = record.last_fence();
      const std::pair to_check(plan.verdict, is_resumed(plan) ? plan.job.next_number() : 0);
      if (std::exchange(checked, to_check) != to_check) {
        check(plan);
        // That may have taken long.
        owner_.read_record();
        surveyed.clear();
      } else if (request_.dry_run || owner_.try_claim(plan)) {
        return plan;
      }
    }
  }

  void survey() {
    // A feeder of feature level 6 may have left its fence in any group.
    const bool asks_all =
        is_for_standby(request_) || backup::exclusive_job_in(owner_.record()) != nullptr;
    // A replacement needs every group too, and is better refused before it has begun.
    const pb::DateSet answer =
        ask_for_dates(client_, asks_all || request_.replace ? KeyRange{} : keys_of(wish_.job));
    facts_ = owner_.facts_in(answer);
    facts_.is_empty = !request_.replace && !holds_any_key();
    listed_by_groups_.Clear();
    if (!asks_all && answer.has_unfinished()) note_listed(answer.unfinished());
  }

  bool holds_any_key() {
    first_key_.clear();
    for_each_row(client_, {.from = wish_.job.low(), .to = wish_.job.high(), .limit = 1},
                 [&](const Row& row) { first_key_ = row.key; });
    return !first_key_.empty();
  }

  // Takes those that are of this backup for open jobs (group/unfinished_restores.h).
  void note_listed(const pb::Restores& unfinished) {
    std::optional<BackupFolder> folder;
    if (wish_.is_folder) folder.emplace(request_.path);
    for (const pb::Restore& restore : unfinished.restores()) {
      const uint64_t number = restore.backup() - wish_.job.series();
      if (folder ? !folder->has(number) : number != wish_.job.next_number()) continue;
      KeyRanges keys =
          intersection_of(backup::keys_left_to(restore, owner_.record()), {keys_of(wish_.job)});
      for (const pb::RestoreJob& job : listed_by_groups_.jobs()) {
        keys = difference_of(keys, {keys_of(job)});
      }
      for (const KeyRange& range : keys) {
        pb::RestoreJob& job = *listed_by_groups_.add_jobs();
        job.set_phase(pb::RestoreJob::RESTORING);
        job.set_cluster(wish_.job.cluster());
        job.set_series(wish_.job.series());
        job.set_next_number(number);
        job.set_time_ms(folder ? folder->time_of(number) : wish_.job.time_ms());
        job.set_low(range.low);
        job.set_high(range.high);
      }
    }
  }

  // Whether it has a whole instant to store, and whether an earlier run has chosen that.
  static bool loads_instant(const RestorePlan& plan) {
    return plan.verdict != Verdict::kEnd && plan.job.number() == 0;
  }
  static bool is_resumed(const RestorePlan& plan) {
    return loads_instant(plan) && plan.verdict != Verdict::kBegin;
  }

  KeyRanges keys_done(const RestorePlan& plan) {
    if (!is_resumed(plan)) return {};
    return union_of(owner_.stored_keys(plan.job), backup::keys_finished_for(plan.job, plan.record));
  }

  // Throws a Failure at whatever would keep the plan from being carried out.
  void check(const RestorePlan& plan) {
    if (wish_.is_folder) {
      const BackupFolder folder(request_.path);
      if (plan.verdict == Verdict::kBegin) {
        backup_ = folder.check(choose_instant(folder));
        describe_backup();
      } else if (is_resumed(plan)) {
        const uint64_t number = plan.job.next_number();
        if (!folder.has(number) || folder.time_of(number) != plan.job.time_ms()) {
          throw bad_input(
              "{} lacks the instant {}, whose restore is unfinished; use a copy that has it, or "
              "begin again with --replace{}.",
              request_.path, format_time(plan.job.time_ms()),
              request_.follow ? " --new-standby" : "");
        }
        backup_ = folder.check(number);
      }
      if (plan.verdict == Verdict::kTakeOver) {
        takeover_ms_ = request_.at_ms ? plan.job.time_ms() : check_takeover(plan.job, folder);
      }
    }
    if (plan.verdict == Verdict::kResume && !request_.only_absent) {
      const KeyRanges finished = backup::keys_finished_for(plan.job, plan.record);
      for (const KeyRange& keys : difference_of({keys_of(plan.job)}, finished)) {
        const std::string key = first_unsaved_key(client_, keys, *backup_);
        if (!key.empty()) throw holds_key(key);
      }
    }
  }

  // A refill, or a replacement in the rescued cluster itself, is for rows that the rescue has lost.
  // No instant since has those.
  uint64_t choose_instant(const BackupFolder& folder) const {
    const bool mends =
        request_.only_absent || (request_.replace && owner_.cluster() == wish_.job.cluster());
    const uint64_t before = mends && !request_.at_ms ? folder.last_before_rollback() : 0;
    if (before == 0) return folder.latest(request_.at_ms);
    throw bad_input(
        "The cluster that {} is of was rescued or went back, so its latest instant lacks what was "
        "lost; give --at {} for the last one before that, or --at {} for the latest.",
        request_.path, format_time(folder.time_of(before)),
        format_time(folder.time_of(folder.latest())));
  }

  void print_instant(const RestorePlan& plan) const {
    if (wish_.is_folder || request_.at_ms) {
      print(fmt::format("The instant is {}.\n", format_time(plan.job.time_ms())));
    }
  }

  void print_plan(const RestorePlan& plan) {
    if (loads_instant(plan)) {
      print_instant(plan);
      print_dry_run(client_, plan.job, *backup_, keys_done(plan));
    } else if (plan.verdict == Verdict::kTakeOver) {
      print(fmt::format(
          "Nothing was changed. A restore would bring this standby from {} to {}, and take over.\n",
          format_time(plan.job.time_ms()), format_time(takeover_ms_)));
    } else {
      print("Nothing was changed. An earlier run has restored every row.\n");
    }
  }

  void carry_out(const RestorePlan& plan) {
    std::string said;
    if (plan.verdict == Verdict::kEnd) {
      print_instant(plan);
      said = "An earlier run had restored every row, and the restore has now ended.\n";
    } else if (loads_instant(plan)) {
      said = load_first_instant(plan);
    } else {
      fence_standby(owner_, BackupFolder(request_.path));
    }
    backup_.reset();
    const pb::RestoreJob::Phase phase = plan.job.phase();
    if (phase == pb::RestoreJob::RESTORING || phase == pb::RestoreJob::ENDING) {
      owner_.end();
    } else if (loads_instant(plan)) {
      pb::RestoreJob standby = owner_.job();
      standby.set_number(standby.next_number());
      owner_.update(standby);
    }
    print(said);
    if (request_.new_standby) print("It is a standby now; keep it up to date with --follow.\n");
    if (request_.follow) feed_standby(owner_, request_.path);
    if (phase != pb::RestoreJob::TAKING_OVER) return;
    take_over(owner_, BackupFolder(request_.path), /*catches_up=*/!request_.at_ms);
    if (keys_of(plan.job) != keys_of(wish_.job)) {
      print(fmt::format("It was fed only the keys {}.\n", admin::in_words(keys_of(plan.job))));
    }
  }

  std::string load_first_instant(const RestorePlan& plan) {
    owner_.raise(backup_->instant().used_dates());
    if (plan.needs_empty_range && holds_others_keys(plan)) {
      has_given_up_ = true;
      owner_.give_up(plan);
      throw holds_key(first_key_);
    }
    print_instant(plan);
    // Writes that are made during the load may be undone too.
    if (plan.job.replaces()) owner_.discard_writes();
    std::string said = load_instant(owner_, *backup_, keys_done(plan));
    if (plan.job.replaces()) owner_.discard_writes();
    return said;
  }

  // A superseded run may have stored rows after the range was found empty.
  bool holds_others_keys(const RestorePlan& plan) {
    if (!holds_any_key()) return false;
    if (!plan.superseded.empty())
      first_key_ = first_unsaved_key(client_, keys_of(plan.job), *backup_);
    return !first_key_.empty();
  }

  const RestoreRequest& request_;
  JobOwner owner_;
  Client& client_;
  RestoreWish wish_;
  // For a folder, it is null until a plan needs a whole instant.
  std::unique_ptr<CheckedBackup> backup_;
  backup::RestoreFacts facts_;
  std::string first_key_;
  pb::RestoreRecord listed_by_groups_;
  uint64_t takeover_ms_ = 0;
  bool has_given_up_ = false;
};

void wait_for_an_instant(const std::string& folder) {
  ProgressLine progress(/*log_period=*/1min);
  while (BackupFolder(folder).empty()) {
    progress.show("Waiting for the folder's first instant");
    std::this_thread::sleep_for(200ms);
  }
}

}  // namespace

void check_backup(const RestoreRequest& request) {
  std::unique_ptr<CheckedBackup> backup;
  if (is_folder(request)) {
    const BackupFolder folder(request.path);
    backup = folder.check(folder.latest(request.at_ms));
  } else {
    backup = check_file(request);
  }
  uint64_t rows = 0;
  for (auto reading = backup->read(clip(backup->header(), request.range()));
       auto row = reading.next();) {
    if (row->expiry != backup::kErased) rows++;
  }
  const uint64_t time_ms = backup->instant().time_ms();
  print(
      fmt::format("The backup is sound, and holds {} rows, {}. It was compared with no cluster.\n",
                  rows, time_ms != 0 ? "as of " + format_time(time_ms) : "of no one instant"));
}

void restore(Client& client, const RestoreRequest& request) {
  if (prefixes_of(client)) {
    throw bad_input(
        "A restore bars the request IDs of other keys too; use credentials without prefixes.");
  }
  if (request.dry_run) {
    if (const Result ping = client.ping(); ping.outcome == Outcome::kRefused) {
      check_backup(request);
      throw Failure(ping.outcome, ping.message);
    }
  }
  if (!is_folder(request)) {
    // The record is read at once, so that a restore which begins during the check is noticed.
    auto owner = std::async(std::launch::async, [&] { return JobOwner(client); });
    std::unique_ptr<CheckedBackup> file = check_file(request);
    return Restore(request, owner.get(), std::move(file)).run();
  }
  if (request.follow) {
    wait_for_an_instant(request.path);
    catch_stop_requests();
  }
  Restore(request, JobOwner(client), nullptr).run();
}

}  // namespace roamtree::cli
