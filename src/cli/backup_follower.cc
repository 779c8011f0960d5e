#include "cli/backup_follower.h"

#include <fcntl.h>
#include <sys/file.h>

#include <future>
#include <memory>

#include "admin/ownership_check.h"
#include "cli/backup_folder.h"
#include "cli/draft_file.h"
#include "cli/failure.h"
#include "cli/restore_guard.h"
#include "cli/stop_request.h"
#include "store/file.h"

namespace roamtree::cli {
namespace {

namespace fs = std::filesystem;

// With an election and a second try, the last instant is then still under 10 s old.
constexpr Duration kPeriod = 2s;
// An instant gets a whole file once the changes since the last outweigh that one, and this too. Or
// once they are so many, which bounds the memory of a restore.
constexpr uint64_t kLeastBytesToMerge = 64 << 20;
constexpr uint64_t kMostFilesToMerge = 20'000;
constexpr uint64_t kInstantsBetweenRemovals = 300;
constexpr int kRestsPerListing = 10;
// The next instants have the first claim on the disk, so a merge leaves them a quarter of the last
// whole file's size, and at least this.
constexpr uint64_t kLeastBytesLeftByMerge = 16 << 20;

// One file of the folder, while it is being written.
class InstantFile {
 public:
  InstantFile(const fs::path& folder, const pb::BackupHeader& header)
      : folder_(folder),
        header_(header),
        draft_(folder / "instant"),
        writer_(std::bind_front(&DraftFile::write, &draft_), header) {}

  void add(const pb::BackupBlock& block) { writer_.add(block); }
  void add(pb::Patch patch) {
    pb::BackupBlock block;
    *block.mutable_patch() = std::move(patch);
    add(block);
  }
  // Returns the file's size.
  uint64_t finish(const pb::BackupInstant& instant) {
    pb::BackupBlock block;
    *block.mutable_instant() = instant;
    add(block);
    const fs::path path = folder_ / file_name_of(header_, instant.time_ms());
    draft_.commit_as(path);
    return fs::file_size(path);
  }

 private:
  const fs::path folder_;
  const pb::BackupHeader header_;
  DraftFile draft_;
  InstantWriter writer_;
};

// Merges the files of an instant into a whole one. Returns its size, or zero if it was stopped.
// Throws a Failure rather than leave less than `spare_bytes` on the disk.
uint64_t write_whole_file(const fs::path& folder, uint64_t number, uint64_t spare_bytes) {
  CheckedBackup parts(BackupFolder(folder).files_of(number), /*shows_progress=*/false);
  pb::BackupHeader header = parts.header();
  header.set_number(number);
  InstantFile file(folder, header);
  backup::PatchWriter patches([&](pb::Patch patch) {
    if (fs::space(folder).available < spare_bytes) {
      throw bad_input("The disk of {} lacks room for a copy of the index.", folder.string());
    }
    file.add(std::move(patch));
  });
  for (auto reading = parts.read({}); const std::optional<tree::Row> row = reading.next();) {
    if (is_stop_requested) return 0;
    if (row->expiry != backup::kErased) patches.add(*row);
  }
  patches.flush();
  for (const pb::Patch& patch : parts.later_patches()) {
    pb::BackupBlock block;
    *block.mutable_later_patch() = patch;
    file.add(block);
  }
  return file.finish(parts.instant());
}

// Makes the folder if need be. No other follower can have it until the descriptor is closed.
net::Descriptor lock_folder(const std::string& path) {
  if (path == "-" || (fs::exists(path) && !fs::is_directory(path))) {
    throw bad_input("{} is not a folder; give --follow a folder, or a new name.", path);
  }
  if (fs::create_directories(path)) {
    const store::Status synced = store::sync_directory(fs::canonical(path).parent_path());
    if (!synced.ok()) throw Failure(Outcome::kBadInput, synced.sentence);
  }
  net::Descriptor lock(
      open((fs::path(path) / ".lock").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (lock && flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno == EWOULDBLOCK)
    throw bad_input("Another backup is writing {}; stop that one first.", path);
  throw bad_input("Cannot write {} ({}); put the backup somewhere else.", path,
                  std::generic_category().message(errno));
}

class Follower {
 public:
  Follower(CaptureRunner& runner, const NewBackupRequest& request)
      : runner_(runner),
        keep_(request.keep),
        guard_(runner.client(), request.range(), RestoreGuard::Against::kStandby),
        lock_(lock_folder(request.path)),
        path_(fs::canonical(request.path)),
        header_(runner.new_header(request.range())) {
    if (const BackupFolder folder(path_); folder.empty()) {
      begin(client::StreamPlace(request.range()));
    } else {
      carry_on(folder);
    }
  }
  Follower(const Follower&) = delete;
  // This ends the merging too, if a failure has ended the run.
  ~Follower() { is_stop_requested = true; }

  void run() {
    catch_stop_requests();
    while (!is_stop_requested) take_blocks();
    store_last_instant();
  }

 private:
  // Returns whether one of them ended an instant.
  bool take_blocks() {
    const uint64_t number = header_.number();
    for (const pb::BackupBlock& block : runner_.run()) {
      block.has_instant() ? store(block.instant()) : file_->add(block);
    }
    return header_.number() != number;
  }

  // An instant that is under way may be older than the request to stop.
  void store_last_instant() {
    const uint64_t attempts = runner_.progress().attempts;
    const Duration patience = runner_.timeout() + kPeriod;
    auto give_up_at = std::chrono::steady_clock::now() + patience;
    while (runner_.progress().attempt_of_instant <= attempts) {
      if (std::chrono::steady_clock::now() >= give_up_at) {
        throw Failure(Outcome::kRefused,
                      "No last instant could be taken, so the folder lacks any write since the "
                      "last one that was printed.");
      }
      if (take_blocks()) give_up_at = std::chrono::steady_clock::now() + patience;
    }
  }

  void begin(client::StreamPlace from) {
    const std::string draft = fmt::format("instant{}", kDraftMark);
    for (const fs::directory_entry& entry : fs::directory_iterator(path_)) {
      if (entry.path().filename().string().starts_with(draft)) fs::remove(entry);
    }
    file_ = std::make_unique<InstantFile>(path_, header_);
    runner_.start(std::move(from), kPeriod);
  }

  void carry_on(const BackupFolder& folder) {
    const pb::BackupHeader found = folder.header();
    if (found.cluster() != header_.cluster()) {
      throw bad_input("{} holds the backup of another cluster; give a new folder.", path_.string());
    }
    if (found.low() != header_.low() || found.high() != header_.high()) {
      throw bad_input("{} holds a backup of the keys {}; give that range, or a new folder.",
                      path_.string(), admin::in_words({found.low(), found.high()}));
    }
    const std::unique_ptr<CheckedBackup> last = folder.check(folder.latest());
    for (const std::string& file : folder.files_of(last->number())) count(fs::file_size(file));
    last_ = last->instant();
    if (keep_) folder.remove_older_than(*keep_, last_, guard_.instants_needed(found.series()));
    header_.set_series(found.series());
    header_.set_number(last->number() + 1);
    header_.set_since_ms(last->instant().time_ms());
    const auto token = client::StreamPlace::parse(last->instant().token());
    begin(token ? token->place : client::StreamPlace({found.low(), found.high()}));
    for (const pb::Patch& patch : last->later_patches()) file_->add(patch);
  }

  void store(pb::BackupInstant instant) {
    // An instant of release 0.7.0 names its mark only by the number.
    const bool went_back =
        instant.after_rollback() ||
        (last_.mark() != 0 && (instant.era() != last_.era() || instant.mark() <= last_.mark()));
    instant.set_rollbacks(last_.rollbacks() + (went_back ? 1 : 0));
    require_no_standby();
    count(file_->finish(instant));
    require_earlier_files();
    if (went_back) {
      print_aside(
          fmt::format("The cluster was rescued or went back after {}, and may have lost writes; a "
                      "standby stops there.\n",
                      format_time(last_.time_ms())));
    }
    last_ = instant;
    print(fmt::format("Stored the instant {}.\n", format_time(instant.time_ms())));
    flush_output();
    tidy();
    header_.set_number(header_.number() + 1);
    header_.set_since_ms(instant.time_ms());
    file_ = std::make_unique<InstantFile>(path_, header_);
  }

  void require_no_standby() {
    while (true) {
      try {
        return guard_.check();
      } catch (const Failure& failure) {
        if (failure.exit_code == static_cast<int>(Outcome::kBadInput) || is_stop_requested) throw;
        print_aside(fmt::format("{} Still trying.\n", failure.what()));
      }
    }
  }

  // Something else may have tidied them away. A large folder is listed less often than every time.
  void require_earlier_files() {
    const auto began = std::chrono::steady_clock::now();
    if (began < next_listing_) return;
    BackupFolder(path_).files_of(header_.number());
    next_listing_ = began + kRestsPerListing * (std::chrono::steady_clock::now() - began);
  }

  // The first file that is counted is a whole one.
  void count(uint64_t file_bytes) {
    (whole_bytes_ == 0 ? whole_bytes_ : changed_bytes_) += file_bytes;
    files_++;
  }

  // Merges and removes files on another thread. No instant depends on that, so a failure is only
  // reported, and the merge is put off for twice as long each time.
  void tidy() {
    if (tidying_.valid()) {
      if (tidying_.wait_for(0s) != std::future_status::ready) return;
      try {
        if (const uint64_t merged_bytes = tidying_.get(); merged_bytes != 0) {
          whole_bytes_ = merged_bytes;
          is_merge_due_ = false;
          instants_put_off_ = 1;
          next_removal_ = 0;
        }
      } catch (const Failure& failure) {
        print_aside(
            fmt::format("Old files cannot be merged and removed yet: {}\n", failure.what()));
        instants_put_off_ = std::min(2 * instants_put_off_, kInstantsBetweenRemovals);
        next_merge_ = header_.number() + instants_put_off_;
      }
    }
    is_merge_due_ |=
        changed_bytes_ >= std::max(whole_bytes_, kLeastBytesToMerge) || files_ >= kMostFilesToMerge;
    // On a disk that is nearly full, files go as soon as they are old enough.
    const bool is_urgent =
        header_.number() % 2 == 0 &&
        fs::space(path_).available < 2 * std::max(whole_bytes_, kLeastBytesToMerge);
    if (keep_ && (header_.number() >= next_removal_ || is_urgent)) {
      next_removal_ = header_.number() + kInstantsBetweenRemovals;
      tidying_ =
          std::async(std::launch::async, [path = path_, keep = *keep_, last = last_,
                                          needed = guard_.instants_needed(header_.series())] {
            BackupFolder(path).remove_older_than(keep, last, needed);
            return uint64_t{0};
          });
    } else if (is_merge_due_ && header_.number() >= next_merge_) {
      tidying_ = std::async(std::launch::async, write_whole_file, path_, header_.number(),
                            std::max(whole_bytes_ / 4, kLeastBytesLeftByMerge));
      changed_bytes_ = files_ = 0;
    }
  }

  CaptureRunner& runner_;
  const std::optional<Duration> keep_;
  RestoreGuard guard_;
  const net::Descriptor lock_;
  const fs::path path_;
  pb::BackupInstant last_;
  // Those of the next instant.
  pb::BackupHeader header_;
  std::unique_ptr<InstantFile> file_;
  // The size of the last whole file, and the size and number of those since.
  uint64_t whole_bytes_ = 0;
  uint64_t changed_bytes_ = 0;
  uint64_t files_ = 0;
  std::chrono::steady_clock::time_point next_listing_;
  bool is_merge_due_ = false;
  // The numbers of the instants before which neither is tried.
  uint64_t next_merge_ = 0;
  uint64_t next_removal_ = 0;
  uint64_t instants_put_off_ = 1;
  // It gives the size of the whole file that it has written, if any.
  std::future<uint64_t> tidying_;
};

}  // namespace

void follow_into_folder(CaptureRunner& runner, const NewBackupRequest& request) {
  Follower(runner, request).run();
}

}  // namespace roamtree::cli
