// Files in $TMPDIR that have no name, so that they are gone however the command ends.
#pragma once

#include <cstdint>
#include <fstream>
#include <string>
#include <string_view>

#include "net/socket.h"

namespace roamtree::cli {

std::fstream open_spool();
// Throws a Failure unless all that was written to it has fitted.
void finish_spool(std::fstream& spool);
// Whether spools of this size can be made, and would leave as much of their disk free.
bool has_room_to_spool(uint64_t bytes);

// A spool of blocks, which can be read from many places in turn. Its methods throw Failures.
class BlockSpool {
 public:
  BlockSpool();

  // The place of the next block.
  uint64_t end() const { return end_; }
  void append(std::string_view block);
  // Reads the block at `place`, and moves that on to the next.
  void read(uint64_t& place, std::string& block) const;
  // Gives the disk of these blocks back, if the file system can.
  void discard(uint64_t from, uint64_t to) const;

 private:
  const net::Descriptor file_;
  uint64_t end_ = 0;
};

}  // namespace roamtree::cli
