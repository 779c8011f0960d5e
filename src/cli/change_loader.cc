#include "cli/change_loader.h"

namespace roamtree::cli {
namespace {

// `saved` is null if the key is to be erased.
void for_each_change(Client& client, CheckedBackup& changes, const KeyRange& range,
                     const std::function<void(std::string_view key, const Row* saved)>& visit) {
  // Most rows of a range that was copied afresh are as they were.
  const KeyRanges cleared = intersection_of(changes.cleared(), {range});
  for (const KeyRange& part : cleared) {
    changes.compare(client, part, [&](const Row* present, const Row* saved) {
      if (saved == nullptr) return visit(present->key, nullptr);
      if (present == nullptr || *present != *saved) visit(saved->key, saved);
    });
  }
  for (auto reading = changes.read(range); const std::optional<tree::Row> row = reading.next();) {
    if (contains_key(cleared, row->key)) continue;
    const Row saved = backup::copy_of(*row);
    visit(row->key, row->expiry == backup::kErased ? nullptr : &saved);
  }
}

}  // namespace

void load_changes(Client& client, CheckedBackup& changes, const KeyRange& range) {
  try {
    // Erasures go first, since the disks may lack the room for two instants.
    Eraser eraser(client);
    for_each_change(client, changes, range, [&](std::string_view key, const Row* saved) {
      if (saved == nullptr) eraser.erase(std::string(key));
    });
    eraser.finish();
    ChangeLoader loader(client);
    for_each_change(client, changes, range, [&](std::string_view /*key*/, const Row* saved) {
      if (saved != nullptr) loader.put(*saved);
    });
    loader.finish();
  } catch (const Failure& failure) {
    throw Failure(Outcome::kUnknown,
                  fmt::format("The standby is between two instants: {}", failure.what()));
  }
}

}  // namespace roamtree::cli
