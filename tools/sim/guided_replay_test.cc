// Salvages of three copies with three checkpoints, each of which has lost leaves that the writes
// in between needed (control/guided_replay.h). What the cluster held and answered before the
// damage is the exact model.
#include <set>

#include "group/request_id_table.h"
#include "sim/damage_story.h"
#include "tree/rows.h"

namespace roamtree::sim {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr uint64_t kAccounts = 60;
constexpr uint64_t kSeats = 120;

std::string in_words(const Result& result) {
  std::string words = fmt::format("{} at step {}: {}", static_cast<int>(result.outcome),
                                  result.failed_step, result.value.value_or("-"));
  for (const RowView row : result.rows) words += fmt::format(" {}={}", row.key, row.value);
  return words;
}

class Market {
 public:
  explicit Market(uint64_t seed) : site_(settings_for(seed)), random_(seed) {
    site_.fill(kAccounts, "100");
    // Some writes then have a part in another group.
    EXPECT_EQ(site_.cluster.move({"k025", "k035"}, site_.cluster.data_groups().back()), "");
  }

  // The servers stop taking checkpoints one after another, in a random order.
  void trade_between_checkpoints() {
    const uint64_t first = random_.below(3);
    for (uint64_t turn = 0; turn < 3; turn++) {
      trade();
      site_.cluster.wait(2s);
      SimulatedServer& server = site_.servers[(first + turn) % 3];
      server.kill();
      server.settings.replica.checkpoint_age = 1h;
      server.start();
      ASSERT_EQ(site_.cluster.wait_until_healthy(), "");
    }
    trade();
    site_.cluster.wait(2s);
    const Result all = site_.alice.scan({});
    ASSERT_TRUE(all.ok());
    site_.rows.clear();
    for (const RowView row : all.rows) site_.rows[std::string(row.key)] = row.value;
    site_.kill_all();
  }

  // No key is lost in all three copies.
  void lose_leaves(bool of_records) {
    KeyRanges lost_so_far{KeyRange{}};
    std::set<std::string> kept;
    for (SimulatedServer& server : site_.servers) {
      store::Drive::Store& store = server.drive.stores[kFirstGroup];
      // Even a copy that loses nothing is set aside.
      if (!store.rotten) store.rotten = NodeId{1};
      KeyRanges lost;
      for (const auto nodes = store.nodes; const auto& [id, node] : nodes) {
        if (!node->is_leaf() || group::request_id_table::could_be_leaf(*node) != of_records)
          continue;
        const KeyRanges keys{{std::string(node->low()), std::string(node->high())}};
        const bool is_last =
            &server == &site_.servers.back() && !intersection_of(lost_so_far, keys).empty();
        const bool is_lost = !is_last && random_.chance(0.45);
        for (size_t row = 0; of_records && row < node->count(); row++) {
          (is_lost ? records_in_no_copy_ : kept).insert(node->key_at(row));
        }
        if (!is_lost) continue;
        lost = union_of(lost, keys);
        store.nodes.erase(id);
        store.rotten = id;
      }
      lost_so_far = intersection_of(lost_so_far, lost);
    }
    for (const std::string& key : kept) records_in_no_copy_.erase(key);
  }

  void lose_inner_nodes() {
    for (SimulatedServer& server : site_.servers) {
      store::Drive::Store& store = server.drive.stores[kFirstGroup];
      for (const auto nodes = store.nodes; const auto& [id, node] : nodes) {
        if (!node->is_leaf() && random_.chance(0.3)) store.nodes.erase(id);
      }
    }
  }

  void expect_exact_rescue(bool may_have_doubts = false) {
    site_.start_all();
    const admin::AdminResult rescued = site_.rescue();
    ASSERT_EQ(rescued.outcome, Outcome::kDone) << rescued.message;
    EXPECT_THAT(rescued.message, HasSubstr("from a damaged copy"));
    for (const std::string_view mark : {"LOST", "DOUBTFUL", "STALE"}) {
      if (may_have_doubts && mark == "DOUBTFUL") continue;
      EXPECT_THAT(rescued.message, Not(HasSubstr(mark)));
    }
    site_.expect_every_row();
    for (const Made& made : calls_) {
      const Result again = run(made.call);
      if (again.outcome == Outcome::kUnknown && has_record_in_no_copy(made.id)) continue;
      ASSERT_EQ(in_words(again), made.result) << again.message;
    }
    site_.expect_to_last();
  }

 private:
  using Call = std::function<void(client::Engine&, client::Engine::Callback)>;
  struct Made {
    RequestId id;
    Call call;
    std::string result;
  };

  static ClusterSettings settings_for(uint64_t seed) {
    ClusterSettings settings = Site::settings_for(seed, 500ms);
    settings.server.home.tidy_interval = 1h;
    return settings;
  }

  template <typename Method, typename... Arguments>
  static Call call_of(Method method, Arguments... arguments) {
    return [=](client::Engine& engine, client::Engine::Callback done) {
      (engine.*method)(arguments..., std::move(done));
    };
  }

  std::string any_account() { return fmt::format("k{:03}", random_.below(kAccounts)); }

  Call draw_call(const RequestId& id) {
    using client::Engine;
    using Steps = std::vector<AtomicStep>;
    const std::string payer = any_account();
    const AtomicStep pay = AtomicStep::add(payer, -60, {.min = 0});
    const uint64_t number = random_.below(kSeats);
    const std::string seat = fmt::format("s{:03}", number);
    const std::string later_seat = fmt::format("s{:03}", number + 1 + random_.below(30));
    // Such a hold ends before the next checkpoint.
    const Ttl ttl = random_.chance(0.3) ? Ttl(1ms + random_.below(300) * 1ms) : Ttl();
    switch (random_.below(12)) {
      case 0:
      case 1:
      case 2:
        return call_of(
            &Engine::claim, std::vector<Span>{{"s", number, kSeats + 10, 3}}, 3U,
            "sold to " + payer,
            ClaimOptions{
                .ttl = ttl, .with = {AtomicStep::add(payer, -20, {.min = 0})}, .request_id = id});
      case 3:
        return call_of(&Engine::take, seat, later_seat, TakeOptions{.limit = 3, .request_id = id});
      case 4:
        return call_of(&Engine::erase_range, seat, fmt::format("s{:03}", number + 5),
                       EraseRangeOptions{.request_id = id});
      case 5:
        return call_of(&Engine::insert, seat, payer, WriteOptions{.request_id = id});
      case 6:
        return call_of(&Engine::put, payer, std::string("200"),
                       WriteOptions{.if_value = "40", .request_id = id});
      case 7:
        return call_of(&Engine::atomic, Steps{AtomicStep::insert(seat, payer, ttl), pay},
                       AtomicOptions{.request_id = id});
      case 8:
        return call_of(&Engine::atomic,
                       Steps{AtomicStep::add(payer, 60), AtomicStep::expect_present(seat),
                             AtomicStep::erase(seat)},
                       AtomicOptions{.request_id = id});
      default:
        return call_of(&Engine::atomic, Steps{pay, AtomicStep::add(any_account(), 60)},
                       AtomicOptions{.request_id = id});
    }
  }

  void move_some_keys() {
    are_keys_away_ = !are_keys_away_;
    const GroupId target = are_keys_away_ ? site_.cluster.data_groups().back() : kFirstGroup;
    ASSERT_EQ(site_.cluster.move({"s040", "s070"}, target), "");
  }

  void trade() {
    for (int count = 1; count <= 50; count++) {
      const RequestId id = site_.cluster.new_request_id();
      Made& made = calls_.emplace_back(Made{id, draw_call(id)});
      const Result result = run(made.call);
      ASSERT_TRUE(result.ok() || result.outcome == Outcome::kNo) << result.message;
      made.result = in_words(result);
      if (count == 25) move_some_keys();
      if (count % 10 != 0) continue;
      // The logs hold retries too.
      const Made& earlier = random_.pick(calls_);
      ASSERT_EQ(in_words(run(earlier.call)), earlier.result);
      const std::vector<Row> rows{{any_account(), "70"},
                                  {fmt::format("s{:03}", random_.below(kSeats)), "loaded"}};
      ASSERT_TRUE(run(random_.chance(0.5)
                          ? call_of(&client::Engine::load, rows, Timeout{})
                          : call_of(&client::Engine::load_absent, rows, std::nullopt))
                      .ok());
    }
  }

  Result run(const Call& call) {
    std::optional<Result> result;
    site_.alice.host().post(
        [&] { call(site_.alice.engine(), [&](Result done) { result = std::move(done); }); });
    EXPECT_TRUE(site_.cluster.wait_for(result));
    return std::move(result).value_or(Result{Outcome::kUnknown});
  }

  DamagedSite site_;
  Random random_;
  bool are_keys_away_ = false;
  std::vector<Made> calls_;
  // Keys of the request ID table. Such a record was made after the checkpoint of the copy whose
  // leaf is sound.
  std::set<std::string> records_in_no_copy_;

  // The records of a call's later visits differ from its ID only in their last half.
  bool has_record_in_no_copy(const RequestId& id) const {
    const std::string first_half(id.bytes.begin(), id.bytes.begin() + id.bytes.size() / 2);
    return std::ranges::any_of(records_in_no_copy_, [&](const std::string& key) {
      return key.find(first_half) != std::string::npos;
    });
  }
};

class RandomDamage : public testing::TestWithParam<int> {};

TEST_P(RandomDamage, ToRowsCostsNoRowAndNoResult) {
  Market market(GetParam());
  ASSERT_NO_FATAL_FAILURE(market.trade_between_checkpoints());
  market.lose_leaves(/*of_records=*/false);
  market.expect_exact_rescue();
}

TEST_P(RandomDamage, ToRecordsTooCostsOnlyResultsThatNoCopyHas) {
  Market market(GetParam());
  ASSERT_NO_FATAL_FAILURE(market.trade_between_checkpoints());
  for (const bool of_records : {false, true}) market.lose_leaves(of_records);
  market.expect_exact_rescue();
}

// The mended tree has another shape, so the last claims and takes are named though they are right.
TEST_P(RandomDamage, ToInnerNodesTooCostsNoRow) {
  Market market(GetParam());
  ASSERT_NO_FATAL_FAILURE(market.trade_between_checkpoints());
  market.lose_leaves(/*of_records=*/false);
  market.lose_inner_nodes();
  market.expect_exact_rescue(/*may_have_doubts=*/true);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomDamage, testing::Range(1, 9));

}  // namespace
}  // namespace roamtree::sim
