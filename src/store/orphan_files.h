// Finds the two files of each orphan. A release before 0.9.0 moved a store to `orphans` before its
// note, and if it was killed in between, left the note in the quarantine. It may later have moved
// that note to `orphans` alone, under another number.
#pragma once

#include <optional>
#include <set>

#include "store/file.h"
#include "store/quarantine.h"

namespace roamtree::store {

// The orphan that a file of `orphans` shows to be there, if any. Both of its files may show it.
std::optional<QuarantineId> orphan_shown_by(const Path& file);

// The files to read for the note that belongs at `note`. If only the store is there, those are the
// group's notes without a store, in the same folder or in the quarantine beside it. Should one be
// another copy's, its entries are still used only if they continue the store's checkpoint.
Result<std::set<Path>> find_notes(const Path& note);

}  // namespace roamtree::store
