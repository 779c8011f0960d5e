// Copies a file without filling its holes. A store that has given room back may be many times as
// long as the room that it takes, and only that room is checked before it is copied.
#pragma once

#include "store/file.h"

namespace roamtree::store {

// Replaces whatever is at `to`, and does not sync it. A failure may leave part of a copy.
Status copy_sparsely(const Path& from, const Path& to);

}  // namespace roamtree::store
