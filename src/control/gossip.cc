#include "control/gossip.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "balance/layout.h"
#include "base/bound.h"
#include "base/probes.h"
#include "base/serialize.h"
#include "net/lineage.h"
#include "proto/group.pb.h"

namespace roamtree::control {
namespace {

// A long --join list is tried a few at a time, so that its servers do not all connect to all.
const Bound kGreetingsPerTick{"greetings in a tick", 4, /*least=*/1};
// A server whose directory the planner has not confirmed greets at most this many of the
// directory's servers, and as many --join addresses. The limit matters because no server is
// confirmed while group 0 has no leader, and every link that is opened stays open.
const Bound kMostContacts{"contacts that are greeted in turn", 16, /*least=*/3};
// How long a server that was heard from is remembered, in units of join_timeout. A founding poll
// relies on its coordinator being remembered for as long as the poll lasts.
constexpr int kHeardLife = 10;
// How long a server that has lost its identity waits for its peers, in units of join_timeout.
constexpr int kWaitForPeers = 5;
// Strangers could otherwise fill the log, and the memory.
constexpr size_t kMostWarnings = 32;

std::vector<std::string> others_to_join(const ControlSettings& settings) {
  std::vector<std::string> others;
  for (const std::string& address : settings.join) {
    if (address != settings.address && std::ranges::count(others, address) == 0) {
      others.push_back(address);
    }
  }
  return others;
}

// A server chooses once in its life, so it can wait. Its own cluster may be about to greet it.
routing::ChoiceTimeouts timeouts_of(const ControlSettings& settings) {
  return {.with_majority = settings.join_timeout / 2,
          .without_majority = settings.join_timeout,
          .least_without_majority = settings.join_timeout};
}

// A drained server stays listed for a while, but is no longer a member.
bool is_drained(const pb::Directory& directory, PeerId server) {
  const pb::Directory::Server* listed = balance::find_server(directory, server);
  const auto names_it = [&](const auto& group) { return balance::names(group, server); };
  return listed != nullptr && listed->draining() &&
         std::ranges::none_of(directory.groups(), names_it);
}

}  // namespace

Gossip::Gossip(const ControlSettings& settings, const Clock& clock, Random& random,
               Identity& identity, net::Transport& transport, routing::Directory& directory,
               const replica::Host& replicas)
    : settings_(settings),
      clock_(clock),
      random_(random),
      transport_(transport),
      directory_(directory),
      identity_(identity),
      replicas_(replicas),
      join_(others_to_join(settings)),
      choice_(join_, clock, timeouts_of(settings)) {
  if (const auto stored = identity_.load()) {
    use(*stored);
    // Files that parse may still be old, and a rescue would give up the groups that they lack.
    const auto logged = identity_.parse_copy(replicas_.logged_identity());
    const bool is_old = logged && logged->directory().cluster() == stored->cluster() &&
                        logged->directory().version() > stored->version();
    if (is_old) identity_.restore(*logged);
    transport_.lineage() = identity_.lineage();
    if (is_old) adopt(logged->directory());
    check_join_until_ = clock.now() + settings.join_timeout;
  } else if (identity_.is_claimed()) {
    await_peers_until_ = clock.now() + settings.join_timeout * kWaitForPeers;
  }
}

void Gossip::receive(PeerId from, const pb::Hello& hello) {
  if (server_id(hello.server().address()) != from) return;
  if (hello.is_answer() || from == transport_.self()) note_where_it_led(hello);
  if (from == transport_.self()) return;
  if (!hello.is_answer()) {
    pb::Hello& answer = hello_to(from);
    answer.set_dialled(hello.dialled());
    answer.set_is_answer(true);
  } else if (!directory_.known()) {
    choice_.note_answer(hello.dialled(), hello.cluster());
  } else if (std::ranges::count(join_, hello.dialled()) != 0) {
    check_join_server(hello);
  }
  if (hello.cluster() == 0) note_heard(hello.server().address());
  if (!directory_.known() || hello.cluster() == transport_.cluster()) {
    catch_up(from, hello.directory_version());
  }
}

void Gossip::receive(PeerId from, const pb::DirectoryQuery& query) {
  pb::DirectoryAnswer& answer = *transport_.to(from).add_control()->mutable_directory_answer();
  answer.set_initialised(directory_.known());
  answer.set_time_ms(to_unix_ms(transport_.groups_time()));
  if (directory_.get().version() > query.known_version()) {
    *answer.mutable_directory() = directory_.get();
  } else if (!directory_.known() && heard_.contains(settings_.address)) {
    // A cluster calls this server. ClusterChoice::note_directory reads that from a directory that
    // has no cluster and no version, which nobody can adopt.
    *answer.mutable_directory()->add_servers() = settings_.self();
  }
}

void Gossip::receive(PeerId from, const pb::DirectoryAnswer& answer) {
  may_ask_at_ = {};
  const pb::Directory& offered = answer.directory();
  if (offered.version() <= directory_.get().version() || !balance::is_well_formed(offered)) {
    return;
  }
  if (directory_.known()) return adopt(offered);
  if (is_meant_for(offered)) {
    if (recover_lineage(from, offered.cluster())) adopt(offered);
    return;
  }
  // A server that a cluster calls as its member must not found another. A founding poll asks all
  // who were heard, so it finds the caller's cluster and is refused. This server's own address
  // among them stands for the call itself.
  const pb::Directory::Server* caller = balance::find_server(offered, from);
  if (caller != nullptr && balance::find_server(offered, transport_.self()) != nullptr &&
      !is_drained(offered, transport_.self())) {
    note_heard(caller->address());
    note_heard(settings_.address);
  }
}

// What is on the disk says more than any address: replicas whose server has lost its identity, or
// the servers with which this one has agreed to found a cluster.
bool Gossip::is_meant_for(const pb::Directory& offered) {
  const auto is_listed = [&](const std::string& address) {
    return balance::find_server(offered, server_id(address)) != nullptr;
  };
  const std::set<std::string>& founders = identity_.founders();
  choice_.note_directory(offered);
  if (choice_.chosen() == offered.cluster() || replicas_.has_data_of(offered.cluster()) ||
      (!founders.empty() && std::ranges::all_of(founders, is_listed))) {
    return true;
  }
  if (choice_.is_disputed()) {
    warn_once("This server joins no cluster until --join is corrected. " + choice_.obstacle());
  } else if (is_listed(settings_.address) && !choice_.has_answered(offered.cluster())) {
    warn_once(fmt::format(
        "Cluster {:016x} has had a server at this address, but has not answered at any --join "
        "address. If this server is meant for it, add one of its running servers to --join.",
        offered.cluster()));
  }
  return false;
}

void Gossip::warn_once(const std::string& warning) {
  if (warnings_.size() < kMostWarnings && warnings_.insert(warning).second) {
    spdlog::warn("{}", warning);
  }
}

// A server that has lost its identity opens no replica until it has joined again. With no lineage,
// the eras of its replicas would then be ordered against any others by their numbers, which come
// from clocks. So it takes the lineage of the server whose directory is on offer, if that names its
// latest era. Returns false while it still looks for such a server.
bool Gossip::recover_lineage(PeerId from, uint64_t cluster) {
  const Era era = replicas_.latest_era_on_disk(cluster);
  if (era == Era{} || joining_) return true;
  if (net::names_era(era, transport_.senders_lineage())) {
    net::merge(transport_.senders_lineage(), transport_.lineage());
  } else {
    seek_lineage_until_ = std::min(seek_lineage_until_, clock_.now() + settings_.join_timeout);
    if (clock_.now() < seek_lineage_until_) {
      // Or the quickest server would be the only one that is ever asked.
      unhelpful_.insert(from);
      return false;
    }
    spdlog::warn("No other server knows of the rescue that this server's replicas come from.");
    net::add_rescue(net::rescue_id(era, static_cast<uint32_t>(random_.next())),
                    transport_.lineage());
    transport_.note_era(era);
  }
  identity_.set_lineage(transport_.lineage());
  return true;
}

// A copy must explain all that is on the disk. A rescue would give up any group that its directory
// does not know of, and a rescue that its lineage lacks would later look like a fork.
// The log's copy is old or missing if an older program has run since, or if it is damaged too.
std::optional<pb::Identity> Gossip::find_copy_of_identity() const {
  std::optional<pb::Identity> logged = identity_.parse_copy(replicas_.logged_identity());
  if (logged && replicas_.is_explained_by(*logged)) return logged;
  const replica::Checkpoint* top = replicas_.own_checkpoint_of(kTopGroup);
  pb::SavedGroup saved;
  if (clock_.now() < await_peers_until_ || top == nullptr || !saved.ParseFromString(top->machine) ||
      !balance::is_well_formed(saved.directory())) {
    return std::nullopt;
  }
  pb::Identity identity;
  if (logged && logged->directory().cluster() == saved.directory().cluster()) {
    if (logged->directory().version() >= saved.directory().version()) return std::nullopt;
    identity = std::move(*logged);
  }
  *identity.mutable_directory() = saved.directory();
  return replicas_.is_explained_by(identity) ? std::optional(identity) : std::nullopt;
}

void Gossip::restore_identity() {
  if (const std::optional<pb::Identity> copy = find_copy_of_identity()) {
    RT_REACHED("control: an identity was restored from the server's own disk");
    identity_.restore(*copy);
    transport_.lineage() = identity_.lineage();
    adopt(copy->directory());
  } else if (clock_.now() >= await_peers_until_) {
    warn_once(
        "No copy of that record on this disk is as new as its replicas, so this server keeps them "
        "and waits; start another server of its cluster, and give its address in --join.");
  }
}

void Gossip::tick(bool directory_is_current) {
  const Instant now = clock_.now();
  if (!directory_.known() && !joining_ && identity_.is_claimed()) restore_identity();
  std::erase_if(heard_, [&](const auto& entry) {
    return now - entry.second > settings_.join_timeout * kHeardLife;
  });
  std::erase_if(astray_since_, [&](const auto& entry) {
    if (now - entry.second < settings_.join_timeout) return false;
    transport_.hang_up(server_id(entry.first));
    return true;
  });
  if (!directory_.known() || now < check_join_until_) {
    for (size_t sent = 0; sent < kGreetingsPerTick.clamp(join_.size()); sent++) {
      greet(join_[next_join_++ % join_.size()]);
    }
  }
  // A save that is under way may be of a newer directory than the one in use.
  if (directory_.known() && !identity_.is_saving() && has_lineage_changed()) {
    if (transport_.lineage().halted_era() != identity_.lineage().halted_era()) {
      spdlog::warn(
          "Two rescues have carried on from different copies, and neither knew of the other. This "
          "server keeps its replicas from before that was found, and uses none of them; see "
          "`roamtree status`.");
    }
    identity_.set_lineage(transport_.lineage());
    identity_.save(directory_.get());
  }
  // The disk may be full by the time that the feature level rises.
  if (identity_.may_lack_spare()) identity_.save(directory_.get());
  if (directory_.known() && now >= gossip_at_) {
    gossip_at_ = now + settings_.gossip_period;
    const std::vector<std::string> near = neighbours();
    if (!near.empty()) greet(random_.pick(near));
    if (!directory_is_current) greet_next_contact();
  }
}

bool Gossip::lineage_is_saved() const { return identity_.is_saved() && !has_lineage_changed(); }

bool Gossip::has_lineage_changed() const {
  return serialize(identity_.lineage()) != serialize(transport_.lineage());
}

// A new disk is a new server, and would be taken for the drained one that had its address. The
// planner forgets that one after a silence.
bool Gossip::must_wait_to_join(const pb::Directory& directory) {
  if (identity_.is_claimed() || !is_drained(directory, transport_.self())) return false;
  if (!std::exchange(has_logged_wait_, true)) {
    spdlog::info(
        "A server at this address has just been drained. This new one joins once the cluster has "
        "forgotten that one, which takes {} s.",
        settings_.placement.forget_drained_after / 1s);
  }
  return true;
}

// After a fork, each side keeps its own directory, which says where its copies are.
bool Gossip::is_of_another_halted_era(uint64_t version) const {
  return directory_.known() && era_of(version) != era_of(directory_.get().version()) &&
         net::is_halted(era_of(version), transport_.lineage());
}

void Gossip::adopt(const pb::Directory& directory) {
  if (directory.feature_level() > raw(kNewestFeatureLevel)) {
    fatal_error_ = {store::Status::kFatal,
                    "This cluster uses features of a newer roamtree; upgrade this server."};
  } else if (!directory_.known()) {
    if (must_wait_to_join(directory) || std::exchange(joining_, true)) return;
    identity_.save(directory, [this, directory] {
      spdlog::info("Joined cluster {:016x}.", directory.cluster());
      use(directory);
    });
  } else if (directory.cluster() == transport_.cluster() &&
             directory.version() > directory_.get().version() &&
             !is_of_another_halted_era(directory.version())) {
    if (directory.feature_level() > directory_.get().feature_level()) {
      directory_.note_level(FeatureLevel{directory.feature_level()});
      // The identity must be saved first, so that older programs refuse the disk before anything of
      // the new level is written on it.
      return identity_.save(directory, [this, directory] { use(directory); });
    }
    identity_.save(directory);
    use(directory);
  }
}

void Gossip::catch_up(PeerId server, uint64_t version) {
  if (version <= directory_.get().version() || clock_.now() < may_ask_at_) return;
  if (is_of_another_halted_era(version)) return;
  if (unhelpful_.contains(server) && clock_.now() < seek_lineage_until_) return;
  // Several neighbours bring the same news, and a directory may be large.
  may_ask_at_ = clock_.now() + settings_.tick;
  transport_.to(server).add_control()->mutable_directory_query()->set_known_version(
      directory_.get().version());
}

void Gossip::note_heard(const std::string& address) {
  if (identity_.is_claimed()) return;
  if (heard_.size() < balance::kMaxServers || heard_.contains(address)) {
    heard_[address] = clock_.now();
  }
}

const store::Status& Gossip::fatal_error() const {
  return fatal_error_.ok() ? identity_.fatal_error() : fatal_error_;
}

void Gossip::use(const pb::Directory& directory) {
  transport_.set_cluster(directory.cluster());
  transport_.require_feature_level(FeatureLevel{directory.feature_level()});
  directory_.update(directory);
  for (const std::string& address : neighbours()) greet(address);
}

// A --join address may be a name for several servers, or a stale one, and a sound link is never
// dialled again by itself. `hello` is from whoever was reached, which may be this very server.
void Gossip::note_where_it_led(const pb::Hello& hello) {
  if (std::ranges::count(join_, hello.dialled()) == 0) return;
  const std::string& reached = hello.server().address();
  const bool is_of_use = hello.cluster() != 0 && reached != settings_.address &&
                         (!directory_.known() || hello.cluster() == transport_.cluster());
  if (is_of_use || reached == hello.dialled()) {
    astray_since_.erase(hello.dialled());
  } else {
    astray_since_.try_emplace(hello.dialled(), clock_.now());
  }
}

// The disk says which cluster this server is in, whoever has those addresses now.
void Gossip::check_join_server(const pb::Hello& answer) {
  if (answer.cluster() == transport_.cluster()) {
    check_join_until_ = {};
  } else if (answer.cluster() != 0) {
    warn_once(fmt::format(
        "This data directory belongs to cluster {:016x}, but {} is in another cluster, {:016x}; "
        "correct --join, and the addresses that clients are given.",
        transport_.cluster(), answer.dialled(), answer.cluster()));
  }
}

// An old directory's neighbours may all have gone, and nobody greets an unlisted server.
void Gossip::greet_next_contact() {
  std::vector<std::string> contacts(join_.begin(),
                                    join_.begin() + kMostContacts.clamp(join_.size()));
  for (size_t step = 1; step <= kMostContacts.clamp(directory_.servers().size()); step++) {
    if (address_after(step) != settings_.address) contacts.push_back(address_after(step));
  }
  if (!contacts.empty()) greet(contacts[next_contact_++ % contacts.size()]);
}

void Gossip::greet(const std::string& address) {
  hello_to(transport_.introduce(address)).set_dialled(address);
}

pb::Hello& Gossip::hello_to(PeerId server) {
  pb::Hello& hello = *transport_.to(server).add_control()->mutable_hello();
  *hello.mutable_server() = settings_.self();
  hello.set_cluster(transport_.cluster());
  hello.set_directory_version(directory_.get().version());
  return hello;
}

// The servers 1, 2, 4, 8... places on in the directory: news reaches everybody in a logarithmic
// number of steps, over few connections.
std::vector<std::string> Gossip::neighbours() const {
  std::vector<std::string> near;
  for (size_t step = 1; step < directory_.servers().size(); step *= 2) {
    near.push_back(address_after(step));
  }
  return near;
}

const std::string& Gossip::address_after(size_t steps) const {
  const std::vector<PeerId>& servers = directory_.servers();
  const size_t place = std::ranges::find(servers, transport_.self()) - servers.begin();
  return directory_.get().servers(static_cast<int>((place + steps) % servers.size())).address();
}

}  // namespace roamtree::control
