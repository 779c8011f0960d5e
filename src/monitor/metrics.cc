#include "monitor/metrics.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <filesystem>

#include "client/outages.h"
#include "net/tracer.h"

namespace roamtree::monitor {
namespace {

struct Renaming {
  const char* counter;
  const char* metric;
  const char* help;
};

constexpr auto kCounters = std::to_array<Renaming>({
    {"busy_seconds", "roamtree_busy_seconds_total", "Time that the event loop has spent working."},
    {"packets_sent", "roamtree_sent_packets_total", "Packets sent to clients and servers."},
    {"packets_received", "roamtree_received_packets_total", "Packets from clients and servers."},
    {"bytes_sent", "roamtree_sent_bytes_total", "Bytes in the packets sent."},
    {"bytes_received", "roamtree_received_bytes_total", "Bytes in the packets received."},
    {"lookups", "roamtree_lookups_total", "Lookups answered by this server's homes."},
    {"scans", "roamtree_scans_total", "Pieces of scans answered by this server's homes."},
    {"writes", "roamtree_writes_total", "Writes run by this server's homes."},
    {"witnessed_batches", "roamtree_witnessed_batches_total",
     "Batches of replies that a follower was to confirm to their client or relay."},
    {"atomics", "roamtree_atomics_total", "Atomics, adds and touches that its homes logged."},
    {"prepares", "roamtree_prepares_total", "Parts of other groups' writes that its homes logged."},
    {"claims", "roamtree_claim_visits_total", "Visits of claims that its homes logged."},
    {"takes", "roamtree_take_visits_total", "Visits of takes that its homes logged."},
    {"range_deletions", "roamtree_delete_range_visits_total",
     "Visits of delete-ranges that its homes logged."},
    {"counts", "roamtree_counts_total", "Pieces of counts answered by this server's homes."},
    {"stream_reads", "roamtree_stream_reads_total", "Answers to watchers and backups."},
    {"streamed_changes", "roamtree_streamed_changes_total", "The changes in those answers."},
    {"stream_cursors_lost", "roamtree_stream_readers_behind_total",
     "Readers that asked for changes which are no longer kept."},
    {"attempts", "roamtree_spanning_attempts_total", "Attempts at writes that span groups."},
    {"attempts_that_gave_way", "roamtree_spanning_conflicts_total",
     "Those of the attempts that gave way to a rival, and began again."},
    {"fetches_of_keys", "roamtree_contended_fetches_total",
     "Turns that its homes have asked for at contended keys, each for many writes."},
    {"fetches", "roamtree_fetches_total", "Nodes that its homes have sent."},
    {"checks", "roamtree_version_checks_total", "Checks of mirrors, answered by its homes."},
    {"top_visits", "roamtree_top_visits_total", "Requests that reached the top branch's home."},
    {"rejected", "roamtree_rejected_total", "Attempts that a home gave up on or refused."},
    {"shipped_on", "roamtree_shipped_on_total", "Continuations passed on towards their home."},
    {"leader_stalls", "roamtree_leader_stalls_total",
     "Times that this server found a busy leader silent, and stood to replace it."},
    {"relayed", "roamtree_relayed_total", "Continuations for which this server was the relay."},
    {"mirrored_reads", "roamtree_mirrored_reads_total", "Reads that it answered from its mirrors."},
    {"mirrored_changes", "roamtree_mirrored_changes_total", "Changes replayed on its mirrors."},
    {"stale_routes", "roamtree_stale_routes_total", "Continuations that came to the wrong group."},
    {"traces", "roamtree_traces_total", "Sampled attempts that have come to this server."},
    {"bytes_scrubbed", "roamtree_scrubbed_bytes_total", "Bytes read to check the node stores."},
    {"replicas_set_aside", "roamtree_set_aside_replicas_total",
     "Replicas that were put into quarantine, for damage or by a rescue."},
});

// In the order of balance::Way.
constexpr std::array<const char*, balance::kWays> kWayNames = {
    "fetched", "shipped_read", "shipped_write", "relayed_read", "relayed_write"};

void add_traffic(const ServerSnapshot& snapshot, Exposition& out) {
  for (const auto& [counter, metric, help] : kCounters) {
    out.counter(metric, help, snapshot.counters.at(counter));
  }
  for (const net::Stage stage : net::kStagesAtServers) {
    out.counter("roamtree_traced_wait_seconds_total",
                "How long the sampled attempts have waited here, by stage.",
                snapshot.counters.at(net::counter_of(stage)),
                {{"stage", std::string(net::kStageNames[raw(stage)])}});
  }
  const pb::Tally& tally = snapshot.tally;
  for (int way = 0; way < balance::kWays; way++) {
    out.counter("roamtree_operations_total",
                "Operations on this server's leaves, by how they came.",
                balance::count_at(tally.operations(), way), {{"way", kWayNames.at(way)}});
  }
  for (int reason = 0; reason < pb::Handover::Reason_ARRAYSIZE; reason++) {
    out.counter("roamtree_moves_total", "Slices handed to other groups.",
                balance::count_at(tally.handovers(), reason),
                {{"reason", absl::AsciiStrToLower(pb::Handover::Reason_Name(reason))}});
  }
  out.gauge("roamtree_relays", "The cluster's relays; 0 while clients go straight to the homes.",
            snapshot.gauges.at("relays"));
  out.gauge("roamtree_is_relay", "Whether this server is one of them.",
            snapshot.gauges.at("is_relay"));
  out.gauge("roamtree_gap_seconds", "How long a link's packets may wait to fill.",
            snapshot.gauges.at("gap_seconds"));
  out.gauge("roamtree_clients", "The clients that are calling it; the idler ones count for less.",
            snapshot.gauges.at("clients"));
  out.gauge("roamtree_attached_clients", "The clients whose first relay it is.",
            snapshot.gauges.at("attached_clients"));
  out.gauge("roamtree_stream_bytes", "The memory that recent changes to watched keys take.",
            snapshot.gauges.at("stream_bytes"));
  out.gauge("roamtree_mirror_bytes", "The memory that its mirrors take.",
            snapshot.gauges.at("mirror_bytes"));
  out.gauge("roamtree_time_price", "How short of time it is: 1 when idle, 100 when saturated.",
            snapshot.price);
}

void add_latencies(const pb::Tally& tally, Exposition& out) {
  const pb::Calls& calls = tally.calls();
  for (const auto& [kind, latencies] : {std::pair("lookup", &calls.lookups()),
                                        {"scan", &calls.scans()},
                                        {"write", &calls.writes()}}) {
    out.histogram("roamtree_call_duration_seconds",
                  "Calls as clients timed them. They tell any server, so sum over all.", *latencies,
                  {{"kind", kind}});
  }
  for (const auto& [outcome, count] :
       {std::pair("refused", calls.refused()), {"unknown", calls.unknown()}}) {
    out.counter("roamtree_failed_calls_total", "Those of the calls that had no result.", count,
                {{"outcome", outcome}});
  }
  out.histogram("roamtree_commit_duration_seconds", "From a write's proposal to its effect.",
                tally.commits());
  out.histogram("roamtree_turn_duration_seconds", "The work in each turn of the event loop.",
                tally.turns());
}

void add_groups(const ServerSnapshot& snapshot, Exposition& out) {
  using Replica = ServerSnapshot::Replica;
  const auto for_each = [&](const char* name, const char* help, auto value_of) {
    for (const Replica& replica : snapshot.replicas) {
      out.gauge(name, help, std::invoke(value_of, replica),
                {{"group", std::to_string(raw(replica.group))}});
    }
  };
  for_each("roamtree_group_serving", "Whether this replica leads, and holds its lease.",
           &Replica::serving);
  for_each("roamtree_group_recovering", "Whether this replica is catching up, and cannot vote.",
           [](const Replica& replica) { return replica.status.role == raft::Role::kRecovering; });
  for_each("roamtree_group_replicas_in_step", "On the leader, the members that keep up; else 0.",
           [](const Replica& replica) {
             return std::ranges::count_if(replica.status.members, &raft::MemberStatus::up_to_date);
           });
  for_each("roamtree_group_term", "Raft's term, which rises with each change of leader.",
           [](const Replica& replica) { return raw(replica.status.term); });
  for_each("roamtree_group_keys", "Keys in this replica.", &Replica::rows);
  for_each("roamtree_group_pins", "Pins on its keys, by writes that span groups.", &Replica::pins);
  for_each("roamtree_group_unresolved_commits",
           "Writes that it has decided, and that other groups have yet to finish.",
           &Replica::commits);
  for_each("roamtree_group_branches", "Branches in this replica.", &Replica::branches);
  for_each("roamtree_group_scrub_age_seconds",
           "Since all of this replica's store was last checked.",
           [](const Replica& replica) { return replica.scrub_age / 1.0s; });
  for_each("roamtree_group_stored_bytes", "This replica's size on disk, at its last checkpoint.",
           [](const Replica& replica) { return replica.status.stored_bytes; });
}

// A member that hears no leader may only be cut off itself, so that cause is left to
// roamtree_group_serving, which can be judged over all the members.
void add_outages(const ServerSnapshot& snapshot, Exposition& out) {
  for (const ServerSnapshot::Replica& replica : snapshot.replicas) {
    uint64_t longest_ms = 0;
    std::string cause = "none";
    for (const pb::Outage& outage : snapshot.outages) {
      if (GroupId{outage.group()} != replica.group || outage.cause() == pb::Outage::NO_LEADER ||
          outage.duration_ms() <= longest_ms) {
        continue;
      }
      longest_ms = outage.duration_ms();
      cause = client::name_of(outage.cause());
    }
    out.gauge("roamtree_group_outage_seconds",
              "On the leader, how long some of the group's keys have been refused; else 0.",
              static_cast<double>(longest_ms) / 1000,
              {{"group", std::to_string(raw(replica.group))}, {"cause", cause}});
  }
}

void add_resources(const ServerSnapshot& snapshot, const std::string& directory, Exposition& out) {
  for (const auto& [state, bytes] :
       {std::pair("clean", snapshot.clean_bytes), {"dirty", snapshot.dirty_bytes}}) {
    out.gauge("roamtree_cache_bytes", "Nodes in memory. Dirty ones await a checkpoint.", bytes,
              {{"state", state}});
  }
  out.gauge("roamtree_quarantined_replicas", "Set aside, and kept until they have been replaced.",
            snapshot.quarantined);
  out.gauge("roamtree_log_bytes", "The part of the log that is still needed.", snapshot.log_bytes);
  out.gauge("roamtree_log_unsynced_bytes", "Logged, and not durable yet.", snapshot.unsynced_bytes);

  std::error_code failed;
  if (const auto space = std::filesystem::space(directory, failed); !failed) {
    out.gauge("roamtree_disk_size_bytes", "The size of the data's file system.", space.capacity);
    out.gauge("roamtree_disk_free_bytes", "The room left in it.", space.available);
  }
}

}  // namespace

void add_server(const ServerSnapshot& snapshot, const std::string& directory, Exposition& out) {
  out.gauge("roamtree_ready", "What /readyz says.", snapshot.obstacles().empty());
  out.gauge("roamtree_draining", "Whether the operator is emptying this server.",
            snapshot.draining);
  out.gauge("roamtree_replicas_per_group", "How many replicas each group is meant to have.",
            snapshot.replicas_per_group);
  out.gauge("roamtree_cluster_servers", "Servers in its directory.", snapshot.cluster_servers);
  out.gauge("roamtree_cluster_groups", "Groups in its directory.", snapshot.cluster_groups);
  out.gauge("roamtree_last_instant_age_seconds",
            "On the leader of group 0, since a backup last took an instant; else 0.",
            snapshot.last_instant_age / 1.0s);
  out.gauge("roamtree_standby_lag_seconds",
            "On the leader of a standby's group 0, the age of the instant that it holds; else 0.",
            snapshot.standby_lag / 1.0s);
  add_traffic(snapshot, out);
  add_latencies(snapshot.tally, out);
  add_groups(snapshot, out);
  add_outages(snapshot, out);
  add_resources(snapshot, directory, out);
}

}  // namespace roamtree::monitor
