#include "backup/change_buffer.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace roamtree::backup {
namespace {

using Kind = walk::Change::Kind;

struct Version {
  tree::Row row;
  // The change's place in the buffer, counted from one.
  uint64_t step = 0;
};

// Leaves the last version of each key, in the order of the keys.
void keep_latest(std::vector<Version>& versions) {
  std::ranges::sort(versions, [](const Version& one, const Version& other) {
    const int order = one.row.key.compare(other.row.key);
    return order != 0 ? order < 0 : one.step > other.step;
  });
  const auto key_of = [](const Version& version) { return version.row.key; };
  versions.erase(std::ranges::unique(versions, {}, key_of).begin(), versions.end());
}

uint64_t last_step_of(std::string_view key, const std::vector<Version>& latest) {
  const auto found = std::ranges::partition_point(
      latest, [key](const Version& version) { return version.row.key < key; });
  return found != latest.end() && found->row.key == key ? found->step : 0;
}

}  // namespace

void ChangeBuffer::take(uint64_t mark, const PatchWriter::Sink& sink) {
  const std::string all = std::exchange(changes_, {});
  Clearings clearings;
  std::vector<Version> versions;
  std::vector<std::pair<uint64_t, walk::Change>> later;
  uint64_t step = 0;
  for (std::string_view list = all; const auto change = walk::take_change(list);) {
    step++;
    if (change->label > mark) {
      later.emplace_back(step, *change);
    } else if (change->kind == Kind::kEraseRange) {
      clearings.add(change->range(), step);
    } else if (change->kind == Kind::kPut || change->kind == Kind::kRetime) {
      versions.push_back({change->row, step});
    } else {
      versions.push_back({{.key = change->row.key, .expiry = kErased}, step});
    }
  }
  keep_latest(versions);

  // A pinned row may be retimed after the mark, and then be written by a decision from before it.
  for (const auto& [its_step, change] : later) {
    if (change.kind != Kind::kRetime || its_step > last_step_of(change.row.key, versions)) {
      add(change);
    }
  }

  PatchWriter writer(sink);
  for (const KeyRange& range : clearings.all()) writer.clear(range);
  for (const Version& version : versions) {
    if (version.step > clearings.last_step_at(version.row.key)) writer.add(version.row);
  }
  writer.flush();
}

}  // namespace roamtree::backup
