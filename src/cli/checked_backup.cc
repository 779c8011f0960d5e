#include "cli/checked_backup.h"

#include <filesystem>
#include <iostream>
#include <memory>

#include "admin/ownership_check.h"
#include "cli/failure.h"
#include "cli/records.h"

namespace roamtree::cli {

CheckedBackup::CheckedBackup(std::vector<std::string> paths, bool shows_progress)
    : names_(std::move(paths)) {
  const auto progress = shows_progress ? std::make_unique<ProgressLine>() : nullptr;
  const bool from_stdin = names_.front() == "-";
  if (from_stdin) names_.front() = "standard input";
  for (size_t file = 0; file < names_.size(); file++) {
    if (!from_stdin) open(file);
    if (!from_stdin && std::filesystem::is_regular_file(names_[file])) {
      if (file == 0) lock_ = hold_file(names_[file]);
      check(file_, nullptr, progress.get());
      continue;
    }
    // What can be read only once is copied while it is checked.
    std::fstream spool = open_spool();
    check(from_stdin ? std::cin : file_, &spool, progress.get());
    finish_spool(spool);
    file_ = std::move(spool);
  }
}

CheckedBackup::CheckedBackup(std::fstream file)
    : names_{"The copy in TMPDIR"}, file_(std::move(file)) {
  finish_spool(file_);
  file_.seekg(0);
  check(file_, nullptr, nullptr);
}

void CheckedBackup::open(size_t file) {
  open_file_ = file;
  file_ = std::fstream(names_[file], std::ios::in);
  if (!file_) throw bad_input("Cannot open {}; check its name and permissions.", names_[file]);
}

void CheckedBackup::check(std::istream& input, std::ostream* copy, ProgressLine* progress) {
  BackupReader reader(input, names_[open_file_], copy);
  if (open_file_ == 0) {
    header_ = reader.header();
  } else if (!follows(reader.header())) {
    throw bad_input("{} is of another {} than the file before it; use another copy of the folder.",
                    names_[open_file_],
                    reader.header().cluster() != header_.cluster() ? "cluster" : "backup");
  }
  later_patches_.clear();
  while (const pb::BackupBlock* block = reader.next()) {
    if (block->has_later_patch()) {
      later_patches_.push_back(block->later_patch());
      continue;
    }
    overlay_.add(block->patch());
    sources_.push_back({open_file_, reader.place()});
    checked_bytes_ += block->patch().rows().size();
    if (progress != nullptr) progress->show(fmt::format("Checked {} MiB", checked_bytes_ >> 20));
  }
  instant_ = reader.instant();
  id_ = reader.place().is_plain ? reader.place().checksum : header_.series() + number();
}

bool CheckedBackup::follows(const pb::BackupHeader& next) const {
  return next.series() == header_.series() && next.number() == header_.number() + open_file_ &&
         next.has_since_ms() && next.since_ms() == instant_.time_ms();
}

KeyRange clip(const pb::BackupHeader& header, const KeyRange& wanted) {
  const KeyRange saved{header.low(), header.high()};
  if (saved.overlaps(wanted)) {
    return {std::max(wanted.low, saved.low), std::string(lower_high(wanted.high, saved.high))};
  }
  throw bad_input("The backup is only of the keys {}; give a range within that.",
                  admin::in_words(saved));
}

void CheckedBackup::amend(const tree::Row& row) {
  pb::Patch patch;
  if (row.key.size() <= kMaxKeyBytes && row.value.size() <= kMaxValueBytes) {
    tree::RowWriter(*patch.mutable_rows()).add(row);
  }
  if (patch.rows().empty() || !backup::is_well_formed(patch)) {
    throw bad_input("{} holds a malformed row; make it again.", names_.front());
  }
  overlay_.add(patch);
  amendments_.push_back(patch.rows());
}

RowSource CheckedBackup::rows(const KeyRange& range) {
  return
      [reading = std::make_shared<backup::Overlay::Reading>(read(range))]() -> std::optional<Row> {
        while (const std::optional<tree::Row> row = reading->next()) {
          if (row->expiry == backup::kErased) continue;
          return backup::copy_of(*row);
        }
        return std::nullopt;
      };
}

void CheckedBackup::compare(Client& client, const KeyRange& range, const Visitor& visit) {
  ProgressLine progress;
  uint64_t count = 0;
  const RowSource next_saved = rows(range);
  std::optional<Row> saved = next_saved();
  for_each_row(client, {.from = range.low, .to = range.high}, [&](const Row& present) {
    for (; saved && saved->key < present.key; saved = next_saved()) visit(nullptr, &*saved);
    const bool is_saved = saved && saved->key == present.key;
    visit(&present, is_saved ? &*saved : nullptr);
    if (is_saved) saved = next_saved();
    if (++count % kRowsPerProgress == 0) progress.show(fmt::format("Compared {} rows", count));
  });
  for (; saved; saved = next_saved()) visit(nullptr, &*saved);
}

backup::Overlay::Reading CheckedBackup::read(const KeyRange& range) {
  return {overlay_, range, std::bind_front(&CheckedBackup::load, this)};
}

std::string CheckedBackup::load(size_t patch) {
  if (patch >= sources_.size()) return amendments_[patch - sources_.size()];
  const Source& source = sources_[patch];
  if (source.file != open_file_) open(source.file);
  if (auto rows = BackupReader::read_again(file_, source.place)) return std::move(*rows);
  throw bad_input("{} changed after it was checked; give a file that nothing is writing.",
                  names_[source.file]);
}

}  // namespace roamtree::cli
