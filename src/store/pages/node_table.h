// Where each node of a page file lies, and the checksum by which a read knows that it got the bytes
// that were last written.
//
// The entries are in blocks of one page, in order of ID. Each block is an item of the file, and a
// commit writes those anew that it changes. Only the list of blocks must be in memory. A block that
// has been read or written is also kept there, while the server's allowance for that lasts.
//
// A commit makes a new table and leaves the old one as it was, so readers share one with no lock.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "store/allowance.h"
#include "store/pages/segment_writer.h"

namespace roamtree::store::pages {

class NodeTable {
 public:
  // These are the bytes in a block.
  struct Entry {
    NodeId id = kNoNode;
    Ref ref;
  };
  // In ascending order of ID.
  using Entries = std::vector<Entry>;

  struct Block {
    // Null if the file does not have what was written. The result may point to `scratch`.
    const Entries* load(const File& file, Entries& scratch) const;
    // Null if there is no such node. `entries` are this block's.
    Ref find(const Entries& entries, NodeId id) const;
    // Never waits, and so is also null if the block is neither in memory nor in the page cache.
    Ref find_if_cached(const File& file, NodeId id) const;

    NodeId first = kNoNode;
    NodeId last = kNoNode;
    Ref ref;
    // Shared by all the tables that have this block.
    std::shared_ptr<KeptVector<Entry>> kept;
  };

  class Edit;

  // Removes an encoded list of blocks from the front of `from`. The allowance may be null.
  static std::optional<NodeTable> take(std::string_view& from,
                                       const std::shared_ptr<Allowance>& allowance);
  void put(std::string& to) const;

  const std::vector<Block>& blocks() const { return blocks_; }
  // The block with the first node from this ID on, or null.
  const Block* block_from(NodeId id) const;
  // Has the processor fetch the node's entry, if its block is in memory.
  void expect(NodeId id) const;

 private:
  void index_blocks();

  std::vector<Block> blocks_;
  // Each block's `last` again, so that a search touches few cache lines.
  std::vector<NodeId> lasts_;
};

// One commit's changes to a table.
class NodeTable::Edit {
 public:
  Edit(const NodeTable& table, const File& file);

  // Makes `ref` the node's, or removes the node if that is null. Returns what the node had, which
  // may be null, or nothing if its block is damaged.
  std::optional<Ref> replace(NodeId id, const Ref& ref);
  // Has the block that begins with these bytes written anew. Returns false if it is damaged.
  bool move_block(std::string_view bytes);
  // Appends the changed blocks, and removes the former ones from `map`.
  NodeTable write(SegmentWriter& writer, SegmentMap& map,
                  const std::shared_ptr<Allowance>& allowance);

 private:
  // The entries of the block that has or would have this node, or null if it is damaged.
  Entries* change_block_for(NodeId id);

  const NodeTable& table_;
  const File& file_;
  // By the number of the block. An empty table has one too.
  std::vector<std::optional<Entries>> changed_;
};

}  // namespace roamtree::store::pages
