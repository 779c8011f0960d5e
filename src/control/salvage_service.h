// A server's part in salvaging a group from its damaged, quarantined copies, for `roamtree rescue`
// (admin/group_salvage.h).
//
// The work on a copy blocks, so the disk's Quarantine runs it, one piece at a time for each copy.
// Until a copy is installed, all of it happens in memory and changes no file: a server that
// restarts simply examines its copies again.
#pragma once

#include <map>
#include <memory>

#include "net/transport.h"
#include "proto/group.pb.h"
#include "replica/host.h"
#include "routing/directory.h"

namespace roamtree::control {

class LastCopies;
class OrphanReader;
class SalvagedGroup;

// Brings `group` to the end of the copy's log. Returns false if nothing can be made of the copy.
[[nodiscard]] bool recover(const replica::QuarantinedData& remains, SalvagedGroup& group);

class SalvageService {
 public:
  // `config` is for a group that must begin again from nothing.
  SalvageService(pb::Config config, store::Quarantine& quarantine, net::Transport& transport,
                 replica::Host& host, const routing::Directory& directory, LastCopies& last_copies);

  void receive(PeerId from, const pb::SalvageRequest& request);
  // Frees the memory of copies that have left the quarantine.
  void turn();
  void describe(pb::ServerStatus& status) const;

 private:
  class Salvage;
  struct Job {
    // While `is_busy` is set, only the work that the Quarantine runs may touch this.
    std::shared_ptr<Salvage> salvage;
    bool is_busy = false;
  };

  void work_on_copy(PeerId from, const pb::SalvageRequest& request);
  void read_orphans(PeerId from, const pb::SalvageRequest& request);
  void install(const pb::SalvageRequest& request, std::shared_ptr<Salvage> salvage);
  pb::SalvageAnswer& answer(PeerId to, const pb::SalvageRequest& request);

  const pb::Config config_;
  store::Quarantine& quarantine_;
  net::Transport& transport_;
  replica::Host& host_;
  const routing::Directory& directory_;
  LastCopies& last_copies_;
  // One job for each copy, by the copy's serial number.
  std::map<uint64_t, Job> jobs_;
  // The reader of the rescue of that era. While it is reading, only that work may touch it.
  std::shared_ptr<OrphanReader> orphans_;
  Era orphans_era_{};
  bool is_reading_orphans_ = false;
  store::Lifetime lifetime_;
};

}  // namespace roamtree::control
