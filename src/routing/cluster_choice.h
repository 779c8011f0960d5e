// Decides which cluster a process belongs to, from the addresses that it was given. Clients, the
// operator's commands and servers with empty disks all use it, once.
//
// An address is no identity: it may have passed from one cluster to another. So no cluster is
// chosen for answering first. A cluster *accounts for* a given address if it answers there, or if
// its directory lists it.
//
//  1. A cluster that answers, and accounts for every given address, is chosen at once. That is the
//     usual case, so a dead server costs nothing, and one question is enough.
//  2. Otherwise, if two clusters each account for some, neither is chosen. Silence ends no such
//     dispute, since it may be the right cluster that has fallen silent.
//  3. Otherwise the one cluster that answers is chosen, once the other addresses have had their say
//     or their time.
//  4. A cluster that answers at none of the addresses may still offer itself to a server. It is
//     chosen likewise, but only if it lists them all, and they are at least two.
//
// journal/bugs/J2-an-address-is-no-identity.md shows what addresses alone cannot decide.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/clock.h"
#include "net/peers.h"
#include "proto/cluster.pb.h"

namespace roamtree::routing {

// These times count from the first directory that came.
struct ChoiceTimeouts {
  // How long silent addresses are awaited if that cluster accounts for most addresses, and if not.
  Duration with_majority = 250ms;
  Duration without_majority = 1s;
  // The least wait without a majority, even if no address is silent.
  Duration least_without_majority{};
};

class ClusterChoice {
 public:
  ClusterChoice(const std::vector<std::string>& addresses, const Clock& clock,
                ChoiceTimeouts timeouts = {});

  // A server has answered at `address`. `cluster` is zero if it is in none.
  void note_answer(const std::string& address, uint64_t cluster);
  // Call it after `note_answer`, if the directory came in an answer.
  void note_directory(const pb::Directory& directory);
  // Notes the addresses whose links have just failed. Call it in every turn.
  void note_failed_links(net::Peers& peers);

  // Zero while no cluster is chosen.
  uint64_t chosen() const;
  // Whether any cluster accounts for any of the addresses.
  bool has_candidate() const { return !candidates().empty(); }
  bool has_answered(uint64_t cluster) const { return !answering_for(cluster).empty(); }
  // The addresses whose answers could change the outcome, and one of each cluster that answers.
  std::vector<std::string> worth_asking() const;

  // Whether the addresses lead to two clusters, and no awaited answer could settle that.
  bool is_disputed() const;
  // Whether servers have answered, and none of them is in a cluster.
  bool finds_only_free_servers() const;
  bool have_all_answered() const;
  // A sentence for the user on why no cluster is chosen. It is "" if no server has answered.
  std::string obstacle() const;

 private:
  struct Finding {
    enum class Kind : uint8_t { kSilent, kUnreachable, kAnswered };

    Kind kind = Kind::kSilent;
    uint64_t cluster = 0;
  };

  std::set<uint64_t> candidates() const;
  std::vector<std::string> answering_for(uint64_t cluster) const;
  bool accounts_for(uint64_t cluster, const std::string& address) const;
  size_t count_accounted_for(uint64_t cluster) const;
  bool has_waited(Duration timeout) const;
  bool is_any_silent_apart_from(uint64_t cluster) const;
  std::string describe(uint64_t cluster) const;

  const Clock& clock_;
  const ChoiceTimeouts timeouts_;
  std::map<std::string, Finding> findings_;
  // The given addresses that each cluster's directory lists.
  std::map<uint64_t, std::set<std::string>> listed_;
  Instant first_heard_at_ = kNever;
};

}  // namespace roamtree::routing
