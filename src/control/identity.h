// What a server keeps on disk about itself: its address and the last directory that it saw, which
// names the cluster; or, before that, the servers that set out to found one. See
// docs/formats/identity.md.
//
// Two files hold it, and the log holds a third copy. That one is logged before the server acts on
// it, so it is as new as anything else in the log.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>

#include "base/clock.h"
#include "base/features.h"
#include "proto/cluster.pb.h"
#include "store/disk.h"
#include "store/lifetime.h"

namespace roamtree::control {

class Identity {
 public:
  // `log` is given each identity that is loaded or saved, if it has a directory.
  Identity(store::Disk& disk, std::string address, std::function<void(const pb::Identity&)> log);

  // Returns kFatal if a server at `address` must not use the disk. Ask before anything changes the
  // disk, as recovering the log does. This blocks.
  static store::Status check(store::Disk& disk, const std::string& address);

  // Reads the disk, which blocks. Returns nothing if the disk belongs to no cluster, if the record
  // is damaged, or if there is a fatal error.
  std::optional<pb::Directory> load();
  // Nothing unless the bytes are an identity of this server, with a directory.
  std::optional<pb::Identity> parse_copy(const std::string& bytes) const;
  // Takes all but the directory and the founders from a copy. The next `save` includes that.
  void restore(const pb::Identity& identity);
  // Whether the disk has ever belonged to a cluster, even if it can no longer say which.
  bool is_claimed() const { return claimed_; }
  // One write runs at a time. A save that is still waiting is dropped for a later one.
  void save(const pb::Directory& directory, std::function<void()> saved = nullptr);
  // The rescues that the server knows of (net/lineage.h). Each save includes them.
  const pb::Lineage& lineage() const { return lineage_; }
  void set_lineage(const pb::Lineage& lineage) { lineage_ = lineage; }
  // Whether the server that has this disk was drained. The planner forgets a drained server that
  // has stopped, and would take it for a new one at that address if it did not say so.
  bool is_draining() const { return is_draining_; }

  // The founders' addresses that are on the disk (control/founding.h). They stay there until the
  // first groups are founded, and so tell a founder's disk from an empty one that has taken its
  // place.
  const std::set<std::string>& founders() const { return founders_; }
  // Does nothing if the disk is claimed or is being written, so call it again until `founders` has
  // the addresses.
  void add_founders(std::set<std::string> founders);
  // For the server that founds the cluster. The next `save` includes them.
  void set_founders(std::set<std::string> founders) { founders_ = std::move(founders); }

  // Whether an older program may have saved it last, and so without the spare copy that lets it be
  // saved again on a full disk. The next save is then fatal if it finds no room.
  bool may_lack_spare() const { return may_lack_spare_; }

  bool is_saving() const { return writing_; }
  // Whether no save is under way, or waiting for room on the disk.
  bool is_saved() const { return !writing_ && !waiting_; }
  // Repeats a write for which the disk had no room, if there is one.
  void tick();

  const store::Status& fatal_error() const { return fatal_error_; }

 private:
  struct Write {
    std::string bytes;
    uint32_t format = 0;
    std::function<void()> saved;
  };

  void note_draining(const pb::Directory& directory);
  void write(pb::Identity identity, std::function<void()> saved);
  void write_next();
  void note_stored(uint32_t format);

  store::Disk& disk_;
  const std::string address_;
  const std::function<void(const pb::Identity&)> log_;
  // Rises with the cluster's feature level, so that older programs refuse the disk.
  uint32_t format_ = format_for(kOldestFeatureLevel);
  pb::Lineage lineage_;
  bool is_draining_ = false;
  // The last directory listed this server.
  bool was_listed_ = false;
  bool claimed_ = false;
  bool may_lack_spare_ = false;
  bool is_writing_first_spare_ = false;
  std::set<std::string> founders_;
  bool writing_ = false;
  std::optional<Write> waiting_;
  store::Status fatal_error_;
  store::Lifetime lifetime_;
};

}  // namespace roamtree::control
