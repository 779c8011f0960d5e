// The settings of a server's homes, grouped by the part that reads them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>

#include "balance/load_meter.h"
#include "base/clock.h"
#include "group/retry_records.h"

namespace roamtree::home {

struct ExpirySettings {
  // Rows that expire within this of each other are erased by one entry.
  Duration interval = 10ms;
  // A backlog is cleared as fast as the members have time to spare (home/time/expirer.h). This is
  // the least that a leaf is taken to cost them, which matters until they have measured it.
  Duration time_per_leaf = 5us;
  // About a millisecond of work for each replica.
  size_t leaves_per_entry = 128;
  // No read sees a row that is further overdue. Far above the interval and a commit, so that reads
  // wait only when something has held the erasure up.
  Duration grace = 100ms;
};

struct OutageSettings {
  // Keys that have been refused for this long are an outage. An election or a move takes far less.
  Duration threshold = 2s;
  // How often a server examines its replicas for whatever would keep them from serving.
  Duration check_interval = 100ms;
  // A refusal after a shorter wait than this says more about the caller's timeout than the home.
  Duration least_wait = 25ms;
  // How many ranges of one group are watched at a time because operations in them were refused.
  size_t max_watched_ranges = 4;
};

struct WaitSettings {
  // An operation waits for a lease, a move or the disk for at most this long, and for at most half
  // of its caller's timeout.
  Duration max_wait = 1s;
  // A queue that holds this many operations rejects further ones as overload.
  size_t max_waiting = 20'000;
  // So does a queue that takes a sixteenth of this memory, while all the server's queues together
  // take this much.
  size_t max_waiting_bytes = 32 << 20;
  // One turn spends this long on retrying operations that wait. An election lets thousands go at
  // once, and the winner would lose its place if it served them all before its next heartbeat.
  Duration max_retry_time = 15ms;
};

struct FeedSettings {
  // The memory that a home spends on the changes that mirrors have yet to ask for.
  size_t max_bytes = 8 << 20;
  // A feed is closed when nobody has read or checked its range for this long.
  Duration life = 2s;
  // The share of repeated reads whose replies offer a mirror. An offer is as long as a short reply.
  double offer_chance = 0.125;
  // What sending a byte of changes costs. That is spent in the kernel, where it cannot be measured.
  float ns_per_byte = 1;
};

struct MoveSettings {
  // The most that one move carries, in 4 KiB pages: its pause is a few round trips.
  uint64_t slice_pages = 64;
  // A slice may grow by this factor between being measured and being sealed.
  uint64_t max_slice_growth = 4;
  // A question about a move is asked again if it has had no answer for this long.
  Duration move_retry = 150ms;
  // A home whose offers have had no answer for this long hands its group to another member, in case
  // the fault is its own. A home that took the move over waits for the second time, since the
  // fault is then more likely the target's.
  Duration offer_timeout = 10s;
  Duration resumed_offer_timeout = 30s;
  // The rest between the slices of a large move.
  Duration slice_pause = 10ms;
  // A bulk load is handed on to a lighter group after at least this many bytes.
  uint64_t load_streak_bytes = 1 << 20;
};

struct LoadSettings {
  // See balance/plan.h.
  float comfortable_load = balance::PlanSettings{}.comfortable_load;
  balance::MeterSettings meter;
};

// Sixteen bytes from the kernel's source of randomness.
std::string draw_secret();

// Three of the structs above are bases, so that their settings have short names.
struct Settings : WaitSettings, MoveSettings, LoadSettings {
  // A group's first home logs these five, and they are then fixed for the life of the group. A node
  // of this size fills one page of a store.
  uint32_t node_bytes = 4080;
  Duration retention = 10min;
  uint64_t session_bytes = group::kUsualSessionBytes;
  uint64_t request_id_table_bytes = group::kUsualRequestIdTableBytes;
  // Bounds the lists in which a group keeps its request IDs' dates (group/group_time.h).
  uint32_t max_date_intervals = 32;

  FeedSettings feeds;
  ExpirySettings expiry;
  OutageSettings outages;

  // Wall clocks that differ from a group's time by more than this are reported. If they are ahead,
  // and stay so for `jump_wait`, the time is relabelled (group/group_time.h).
  Duration least_relabelling = 1s;
  Duration jump_wait = 10min;
  // A write waits while the writes that its home has logged, and not yet applied, take this much
  // memory.
  size_t max_logged_bytes = 32 << 20;
  // A follower passes nothing on to a leader that has been silent this long: over two heartbeats.
  Duration leader_silence = 150ms;
  // How often a home looks for old retry records. A branch that is too small to stand alone is
  // joined to its neighbour after twice this time.
  Duration tidy_interval = 2s;
  // A scan sends this much and then waits to be asked for more.
  uint32_t scan_window_bytes = 256 << 10;
  // The memory for the streams of changes of all the server's replicas.
  size_t max_stream_bytes = 64 << 20;
  // Gives the secret of a group's stream of changes. The simulator must be able to repeat it.
  std::function<std::string()> stream_secret = draw_secret;
};

}  // namespace roamtree::home
