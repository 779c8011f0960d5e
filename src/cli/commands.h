// The words and flags of each command, and which function they lead to.
//
// A command's callback owns the request that its flags fill in. `cluster` must outlive `app`.
#pragma once

#include "cli/flags.h"

namespace roamtree::cli {

// get, ttl, insert, put, delete, explain; scan, dump, load; and those of the next.
void add_record_commands(CLI::App& app, ClusterFlags& cluster);
// backup, restore.
void add_backup_commands(CLI::App& app, ClusterFlags& cluster);
// These three also add to explain, so they come after those above.
// atomic, add, touch.
void add_step_commands(CLI::App& app, ClusterFlags& cluster);
void add_claim_command(CLI::App& app, ClusterFlags& cluster);
// take, count, delete-range, prepare.
void add_range_commands(CLI::App& app, ClusterFlags& cluster);
void add_watch_command(CLI::App& app, ClusterFlags& cluster);
// init, status, verify, drain, reset-time, topology, rescue.
void add_operator_commands(CLI::App& app, ClusterFlags& cluster);
void add_orphans_command(CLI::App& app);
// up, down; serve, gateway; certs.
void add_server_commands(CLI::App& app, ClusterFlags& cluster);

}  // namespace roamtree::cli
