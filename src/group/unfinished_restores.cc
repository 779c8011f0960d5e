#include "group/unfinished_restores.h"

#include <algorithm>

#include "base/keys.h"

namespace roamtree::group {
namespace {

// Beyond this the oldest is forgotten. It allows for one backup that is restored in many parts.
constexpr int kMostUnfinishedRestores = 64;

bool is_within(const pb::Restore& inner, const pb::Restore& outer) {
  return outer.low() <= inner.low() && lower_high(inner.high(), outer.high()) == inner.high();
}

}  // namespace

void note_restore(std::string_view dates, pb::Restores& unfinished) {
  pb::DateSet parsed;
  if (!parsed.ParseFromArray(dates.data(), static_cast<int>(dates.size()))) return;
  if (!parsed.has_restore()) return;
  const pb::Restore& restore = parsed.restore();

  auto& list = *unfinished.mutable_restores();
  const auto is_superseded = [&](const pb::Restore& listed) {
    return is_within(listed, restore) &&
           (restore.finished() || listed.backup() == restore.backup());
  };
  list.erase(std::remove_if(list.begin(), list.end(), is_superseded), list.end());
  if (restore.finished()) return;
  if (list.size() == kMostUnfinishedRestores) list.erase(list.begin());
  *list.Add() = restore;
}

}  // namespace roamtree::group
