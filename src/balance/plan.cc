#include "balance/plan.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

namespace roamtree::balance {
namespace {

using Server = Situation::Server;
using End = Move::End;

// The loads up to which a plan may fill its targets, as shares of their slack. So nothing is moved
// when all servers are beyond the last.
constexpr std::array kLevels{0.0F, 0.2F, 0.4F, 0.6F, 0.8F};
// A server that has used this share of its slack is saturated, and its price rises no further.
constexpr float kSaturated = 0.85F;
// Time that a move adds counts this many times. So a move and its reverse never both seem to save
// time, unless the measurements are out by that much.
constexpr float kCaution = 1.5F;
// What a move costs, for its log entries and its callers' stale routes, and for each page that is
// copied to replicas and mirrors. Callers wait for most of that, so it is counted generously.
constexpr float kSecondsPerMove = 0.02F;
constexpr float kSecondsPerPage = 0.002F;
// The pause in a range's operations costs this many seconds of their work.
constexpr float kPauseSeconds = 1;
// Work that is moved to a fuller server may have to be moved again in the next surge, with callers
// waiting. That risk costs this many seconds of the work.
constexpr float kUndoSeconds = 10;
// A smaller share of a server's work is lost in the noise of its sample.
constexpr float kLeastShare = 1.0F / 64;
// Less room than this may be only a lull, and would be filled with crumbs.
constexpr float kLeastRoom = 0.05F;
// A server that is short of time gives keys away only once it has this share of the usual server's
// spare time, or less. Near capacity, evening out smaller differences would never end.
constexpr float kTellingShareOfSpare = 0.5F;
// A plan that leaves every target some room is preferred if it saves this share of what the best
// does.
constexpr float kNearlyAsGood = 0.95F;

float level_at(float share_of_slack, const PlanSettings& settings) {
  return std::lerp(settings.comfortable_load, 1.0F, share_of_slack);
}

// The worth of a server's time up to this load, which is the integral of its price.
float worth_of(float load, const PlanSettings& settings) {
  const float slack = 1 - settings.comfortable_load;
  if (load <= settings.comfortable_load || slack <= 0) return load;
  const float steep_end = std::min(load, level_at(kSaturated, settings));
  const float scarcity = slack / (1 - steep_end);
  return settings.comfortable_load + slack * (scarcity * scarcity - 1) / 2 +
         (load - steep_end) * settings.price_at(load);
}

// What some moves would change: for each server, the work of its homes and of its followers.
class Outcome {
 public:
  explicit Outcome(const Situation& situation, std::span<const Move> moves = {})
      : situation_(situation) {
    for (const Move& move : moves) add(move);
  }

  // A scan that is cut in two is work for both homes, and one that is joined up for only one.
  void add(const Move& move) {
    const float work = situation_.heat.work_within(move.range);
    const float crossing =
        crossing_added(move.low, move.range.low) + crossing_added(move.high, move.range.high);
    crossing_ += crossing;
    const float passing_on = std::max(0.0F, crossing / 2);
    add(situation_.self().id, passing_on - work);
    add(move.target.server, std::max(0.0F, work + crossing - passing_on));
  }
  void add(PeerId home, float work) {
    changes_[home].led += work;
    for (const PeerId follower : situation_.server(home).followers) {
      changes_[follower].followed += work * situation_.followed;
    }
  }

  float work_added(PeerId id) const { return change_of(id).led; }
  float load_of(PeerId id) const { return load_of(situation_.server(id), change_of(id)); }

  // How much work the planning server must give up to come down to that load.
  float excess_over(float load) const {
    const Server& self = situation_.self();
    const float left = self.work + work_added(self.id);
    return -most_work(self, {.led = 1}, load, -left);
  }
  // How much of it another could take, with neither itself nor a follower going beyond that load.
  float room_in(const Server& server, float load) const {
    const auto follows_self = [&](PeerId id) {
      return id == situation_.self().id || std::ranges::count(situation_.self().followers, id) > 0;
    };
    const float followed = situation_.followed;
    float room = most_work(server, {1, follows_self(server.id) ? -followed : 0}, load, 0);
    for (const PeerId id : server.followers) {
      if (follows_self(id) || followed == 0) continue;
      const Server& follower = situation_.server(id);
      room = std::min(room, (load - load_of(id)) / (followed * follower.slowness));
    }
    return room;
  }

  // The objective. Callers pay for each packet too, and a scan that crosses a boundary makes its
  // caller wait for a further hop.
  float saving(const PlanSettings& settings) const {
    float saving = -crossing_ * (1 + situation_.packets.alone);
    for (const auto& [id, change] : changes_) {
      const Server& server = situation_.server(id);
      const float added = worth_of(load_of(id), settings) - worth_of(server.load, settings) +
                          packets_added(server, change.led);
      saving -= added > 0 ? kCaution * added : added;
    }
    return saving;
  }

 private:
  struct Change {
    float led = 0;
    float followed = 0;
  };

  float load_of(const Server& server, Change change) const {
    return server.load + server.slowness * (change.led + change.followed +
                                            kFirmPackets * packets_added(server, change.led));
  }
  // The most units of work, from `least` upwards, that keep a server within the load.
  float most_work(const Server& server, Change unit, float load, float least) const {
    constexpr int kHalvings = 16;
    const Change before = change_of(server.id);
    float most = 2 * situation_.self().work;
    for (int halving = 0; halving < kHalvings; halving++) {
      const float work = (least + most) / 2;
      const Change change{before.led + work * unit.led, before.followed + work * unit.followed};
      (load_of(server, change) <= load ? least : most) = work;
    }
    return least;
  }
  Change change_of(PeerId id) const {
    const auto found = changes_.find(id);
    return found == changes_.end() ? Change{} : found->second;
  }
  float packets_added(const Server& server, float work) const {
    const PacketCost& packets = situation_.packets;
    return packets.time_for(std::max(0.0F, server.work + work)) - packets.time_for(server.work);
  }
  float crossing_added(End end, const std::string& key) const {
    if (end == End::kKept) return 0;
    return (end == End::kCut ? 1.0F : -1.0F) * situation_.heat.work_crossing(key);
  }

  const Situation& situation_;
  absl::btree_map<PeerId, Change> changes_;
  float crossing_ = 0;
};

// The pieces that a plan has not given away yet, from which it cuts slices.
class Cutter {
 public:
  explicit Cutter(const Situation& situation) : situation_(situation) {
    for (const Situation::Piece& piece : situation.pieces) {
      const bool follows = !stock_.empty() &&
                           situation.pieces[stock_.size() - 1].branch == piece.branch &&
                           situation.pieces[stock_.size() - 1].range.high == piece.range.low;
      stock_.push_back({.work = situation.heat.work_within(piece.range),
                        .low_crossing = situation.heat.work_crossing(piece.range.low),
                        .high_crossing = situation.heat.work_crossing(piece.range.high),
                        .follows = follows});
    }
  }

  // Takes the slice that comes nearest to the `wanted` work, has at most `most`, and whose ends the
  // fewest scans cross. Of equals it takes the first, which leaves no gaps.
  std::optional<Move> take(float wanted, float most) {
    constexpr float kNearEnough = 0.9F;
    Run best;
    float best_score = 0;
    for (Run run; run.first < stock_.size(); advance(run)) {
      extend(run, wanted, most);
      if (run.end == run.first || run.work < kLeastShare * situation_.self().work) continue;
      const float score = std::min(run.work, kNearEnough * wanted) -
                          stock_[run.first].low_crossing - stock_[run.end - 1].high_crossing;
      if (score <= best_score) continue;
      best = run;
      best_score = score;
    }
    if (best.end == best.first) return std::nullopt;
    for (size_t index = best.first; index < best.end; index++) stock_[index].is_taken = true;

    const Situation::Branch& branch = situation_.branches[situation_.pieces[best.first].branch];
    const KeyRange range{situation_.pieces[best.first].range.low,
                         situation_.pieces[best.end - 1].range.high};
    return Move{.source = branch.group,
                .range = range,
                .pages = best.pages,
                .low = range.low == branch.range.low ? End::kKept : End::kCut,
                .high = range.high == branch.range.high ? End::kKept : End::kCut};
  }

 private:
  struct Stock {
    float work = 0;
    float low_crossing = 0;
    float high_crossing = 0;
    // It begins where the piece before it ends.
    bool follows = false;
    bool is_taken = false;
  };
  // The pieces in [first, end).
  struct Run {
    size_t first = 0;
    size_t end = 0;
    float work = 0;
    float pages = 0;
  };

  void extend(Run& run, float wanted, float most) const {
    for (; run.end < stock_.size() && run.work < wanted; run.end++) {
      const Stock& next = stock_[run.end];
      const float pages = run.pages + situation_.pieces[run.end].pages;
      const bool fits = run.end == run.first || (next.follows && pages <= situation_.slice_pages);
      if (next.is_taken || !fits || run.work + next.work > most) return;
      run.work += next.work;
      run.pages = pages;
    }
  }
  void advance(Run& run) const {
    run.work -= stock_[run.first].work;
    run.pages -= situation_.pieces[run.first].pages;
    if (++run.first >= run.end) run = {.first = run.first, .end = run.first};
  }

  const Situation& situation_;
  std::vector<Stock> stock_;
};

// The server that would take work most cheaply, if it were filled up to `level`. That favours quick
// machines, and those that already pay for packets from every caller.
const Server* cheapest_of(std::span<const Server* const> servers, const Outcome& outcome,
                          float level, float wanted, const PlanSettings& settings) {
  const Server* cheapest = nullptr;
  float least_price = 0;
  const float saving = outcome.saving(settings);
  for (const Server* server : servers) {
    const float room = outcome.room_in(*server, level);
    const float work = std::min(wanted, room);
    if (work <= 0 || room < kLeastRoom) continue;
    Outcome filled = outcome;
    filled.add(server->id, work);
    const float price = (saving - filled.saving(settings)) / work;
    if (cheapest != nullptr && price >= least_price) continue;
    cheapest = server;
    least_price = price;
  }
  return cheapest;
}

// Fills one server after another up to `level`, until this one's load is down to `kept`.
std::vector<Move> fill(const Situation& situation, const PlanSettings& settings, Cutter cutter,
                       float level, float kept) {
  std::vector<const Server*> unused;
  for (const Server& server : std::span(situation.servers).subspan(1)) unused.push_back(&server);
  std::vector<Move> moves;
  Outcome outcome(situation);
  const auto excess = [&] { return outcome.excess_over(kept); };
  while (const Server* server = cheapest_of(unused, outcome, level, excess(), settings)) {
    std::erase(unused, server);
    const size_t moves_before = moves.size();
    for (const GroupId group : server->groups) {
      const float room = outcome.room_in(*server, level);
      std::optional<Move> move = cutter.take(std::min(room, excess()), room);
      if (!move) break;
      move->target = {group, server->id};
      outcome.add(*move);
      moves.push_back(std::move(*move));
    }
    // The rest would fit no better on a server that has no more room.
    if (moves.size() > moves_before) continue;
    const float room = outcome.room_in(*server, level);
    std::erase_if(unused, [&](const Server* other) {
      return outcome.room_in(*other, level) <= kCaution * room;
    });
  }
  return moves;
}

// Filling leaves all the spare room on the last server, and none on the others. But a slice's work
// is known only from a sample, so half of those would get too much, and have to pass some on. This
// gives the same servers the same work in all, and leaves each an equal share of its room.
std::vector<Move> even_out(const Situation& situation, Cutter cutter, std::span<const Move> filled,
                           float level) {
  std::vector<const Server*> servers;
  float work = 0;
  for (const Move& move : filled) {
    const Server* server = &situation.server(move.target.server);
    if (servers.empty() || servers.back() != server) servers.push_back(server);
    work += situation.heat.work_within(move.range);
  }
  std::vector<Move> moves;
  Outcome outcome(situation);
  const auto room_in = [&](const Server* server) {
    return std::max(0.0F, outcome.room_in(*server, level));
  };
  for (auto server = servers.begin(); server != servers.end(); ++server) {
    const float all_room =
        std::transform_reduce(server, servers.end(), kNegligibleWork, std::plus(), room_in);
    float share = std::next(server) == servers.end() ? work : work * room_in(*server) / all_room;
    for (const GroupId group : (*server)->groups) {
      if (share < kLeastShare * situation.self().work) break;
      std::optional<Move> move = cutter.take(share, room_in(*server));
      if (!move) break;
      move->target = {group, (*server)->id};
      outcome.add(*move);
      share -= situation.heat.work_within(move->range);
      work -= situation.heat.work_within(move->range);
      moves.push_back(std::move(*move));
    }
  }
  return moves;
}

}  // namespace

float PlanSettings::price_at(float load) const {
  if (load <= comfortable_load || comfortable_load >= 1) return 1;
  const float scarcity = (1 - comfortable_load) / (1 - std::min(load, level_at(kSaturated, *this)));
  return scarcity * scarcity * scarcity;
}

const Server& Situation::server(PeerId id) const {
  const auto found = std::ranges::find(servers, id, &Server::id);
  return found == servers.end() ? typical : *found;
}

std::vector<Move> spread(const Situation& situation, const PlanSettings& settings) {
  if (settings.comfortable_load >= 1) return {};
  const float load = situation.self().load;
  if (load > settings.comfortable_load && load < 1 &&
      1 - load > kTellingShareOfSpare * (1 - situation.typical.load)) {
    return {};
  }
  const Cutter cutter(situation);
  std::vector<Move> best;
  float best_saving = kNegligibleWork;
  float best_level = 0;
  const auto consider = [&](float level, float kept) {
    if (kept >= load) return;
    std::vector<Move> moves = fill(situation, settings, cutter, level, kept);
    const float saving = saving_of(moves, situation, settings);
    if (saving <= best_saving) return;
    best = std::move(moves);
    best_saving = saving;
    best_level = level;
  };
  consider(settings.comfortable_load, 0);
  for (const float share : kLevels) consider(level_at(share, settings), level_at(share, settings));
  if (best.empty() || best.front().target.server == best.back().target.server) return best;
  // Keys cannot be cut everywhere, and so the even plan may be the worse one.
  std::vector<Move> even = even_out(situation, cutter, best, best_level);
  return saving_of(even, situation, settings) >= kNearlyAsGood * best_saving ? even : best;
}

std::optional<Move> join(const Situation& situation, const PlanSettings& settings,
                         const Situation::Branch& branch) {
  const auto to = [&](const Situation::Target& target, End low, End high) {
    return Move{branch.group, branch.range, branch.pages, target, low, high, branch.is_loose};
  };
  std::vector<Move> moves;
  if (branch.left) moves.push_back(to(*branch.left, End::kJoined, End::kKept));
  // A larger branch goes a slice at a time, from its low end.
  if (branch.right && branch.pages <= situation.slice_pages) {
    moves.push_back(to(*branch.right, End::kKept, End::kJoined));
  }
  // A join is no way to spread: the neighbour may be the very server that the keys have just left.
  std::erase_if(moves, [&](const Move& move) {
    const Outcome outcome(situation, {&move, 1});
    return outcome.work_added(move.target.server) > kNegligibleWork &&
           outcome.load_of(move.target.server) > settings.comfortable_load;
  });
  if (moves.empty()) return std::nullopt;
  return std::ranges::max(moves, {}, [&](const Move& move) {
    return saving_of({&move, 1}, situation, settings) / cost_of({&move, 1}, situation, settings);
  });
}

float saving_of(std::span<const Move> moves, const Situation& situation,
                const PlanSettings& settings) {
  // Loose branches all go the same way, so that a row of them ends up in one place.
  const auto tidies = [](const Move& move) { return move.is_loose && move.low == End::kJoined; };
  const auto boundaries = static_cast<float>(std::ranges::count_if(moves, tidies));
  return Outcome(situation, moves).saving(settings) +
         boundaries * (kSecondsPerMove + kSecondsPerPage) /
             static_cast<float>(settings.join_after / 1.0s);
}

// The backlog of a move is cleared in its target's time, so moves are dear when all are short of
// it.
float cost_of(std::span<const Move> moves, const Situation& situation,
              const PlanSettings& settings) {
  const Outcome outcome(situation, moves);
  float cost = 0;
  for (const Move& move : moves) {
    const float load = outcome.load_of(move.target.server);
    const float added = Outcome(situation, {&move, 1}).work_added(move.target.server);
    const float seconds = kSecondsPerMove + kSecondsPerPage * move.pages +
                          kPauseSeconds * situation.heat.work_within(move.range) +
                          (load > situation.self().load ? kUndoSeconds * added : 0);
    cost += settings.price_at(situation.server(move.target.server).load) * seconds;
  }
  return cost;
}

float load_after(std::span<const Move> moves, const Situation& situation, PeerId server) {
  return Outcome(situation, moves).load_of(server);
}

}  // namespace roamtree::balance
