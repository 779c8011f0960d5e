// The load command: stores the rows of a file of any size, in lanes (lanes.h).
//
//  - A file that is in order is read twice: once to check it, and then to cut it into lanes
//    (lane_cutter.h).
//  - Any other input is read once, and sorted in $TMPDIR (row_sorter.h).
//  - If that has too little room for a file, the file is checked, and then sorted and stored a part
//    at a time. That is slower, since each part writes to leaves all over the range.
#pragma once

#include <string>

#include "roamtree/client.h"

namespace roamtree::cli {

// Checks every line before it stores any, so a bad one changes nothing. Of two lines with one key,
// the later wins. "-" is standard input.
void load(Client& client, const std::string& path);

}  // namespace roamtree::cli
