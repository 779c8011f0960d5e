// Sets a file aside in another folder, which may be on another file system.
//
// No rename crosses file systems. A copy would need room there, and a file that can be read, which
// a damaged one may not be. So such a file stays in its folder, renamed to `NAME.aside-N`, and its
// new name is a symbolic link to that. The link is made first, so a crash may leave one that leads
// nowhere, which counts as no file. No N is used twice, so that link never leads to another file.
#pragma once

#include "store/file.h"

namespace roamtree::store {

// Both are durable when they return, and succeed if the file is not there. A move replaces
// whatever is at `to`. The two folders have the same parent.
Status move_file(const Path& from, const Path& to);
// If `move_file` has made `path` a link, this also removes the file behind it.
Status remove_moved_file(const Path& path);

}  // namespace roamtree::store
