#include "home/mirror_service.h"

#include <xxhash.h>

#include <array>
#include <thread>

#include "base/bound.h"
#include "base/probes.h"
#include "walk/prices.h"

namespace roamtree::home {
namespace {

// About as many leaves as a holder has room for. A leaf that is read again only after more others
// than that would have left its mirror.
constexpr size_t kReadingsKept = 1 << 13;
// A request of a few bytes must not cost much more than this. The reads that are left out are
// shipped.
const Bound kMostAnswerBytes{"bytes in the answer to a check", 1 << 20, /*least=*/1};
const Bound kMostPinnedSpans{"spans of pinned keys in an update", 16, /*least=*/1};

float mean(uint64_t total, uint64_t count) {
  return static_cast<float>(total) / static_cast<float>(std::max<uint64_t>(count, 1));
}

// Returns about the bytes that this adds. If the keys are many, neighbours are named together.
size_t name_pinned_keys(const group::Intents& intents, const KeyRange& range, pb::Update& update) {
  std::vector<std::string_view> keys;
  intents.visit_pins(range.low, range.high, group::Access::kRead,
                     [&](const pb::Pin& pin, uint64_t /*arrival*/) { keys.push_back(pin.key()); });
  if (planted(Bug::kReadPastIntents)) keys.clear();
  const size_t spans = kMostPinnedSpans.clamp(keys.size());
  size_t bytes = 0;
  for (size_t span = 0; span < spans; span++) {
    pb::Update::Keys& named = *update.add_pinned();
    named.mutable_first()->assign(keys[span * keys.size() / spans]);
    named.mutable_last()->assign(keys[(span + 1) * keys.size() / spans - 1]);
    bytes += named.first().size() + named.last().size();
  }
  return bytes;
}

}  // namespace

void MirrorService::note_read(const pb::Continuation& read, const group::OwnedBranch& owned,
                              const tree::Node& leaf, pb::Reply& reply, Instant now) {
  const Policy policy = walk::policy_of(read);
  if (read.has_trace()) {
    pb::Prices own;
    walk::quote_as_home(transport_.meter().signal(),
                        settings_.ns_per_byte * mean(leaf.size(), leaf.count()), 0, own);
    pb::Trace& trace = *reply.mutable_trace();
    *trace.mutable_steps()->rbegin()->mutable_why() +=
        "; here, " + walk::describe({own.read(), own.check(), own.change(), own.leaf()});
  }
  if (read.path().empty()) return;
  const bool is_for_relay = policy == Policy::kAdaptive && read.relayed() && read.path_size() > 1;
  const PeerId holder{read.path(is_for_relay ? 1 : 0)};
  const std::optional<bool> decided = std::exchange(next_offer_, std::nullopt);
  if (!(decided ? *decided : repeats(policy, holder, leaf) && chooses_to_offer(policy))) return;
  const Feed* feed = feed_at(walk::position_of(read), owned, now);
  if (feed == nullptr) return;
  describe(*feed, 0, *reply.mutable_offer());
  if (policy != Policy::kRepeat) return;
  RT_REACHED("home: a repeated read was offered a mirror");
  reply.mutable_offer()->mutable_repeated()->set_key(read.key());
  reply.mutable_offer()->mutable_repeated()->set_before(read.before());
}

bool MirrorService::repeats(Policy policy, PeerId holder, const tree::Node& leaf) {
  if (policy != Policy::kAdaptive && policy != Policy::kRepeat) return false;
  readings_.resize(kReadingsKept);
  const uint64_t version = policy == Policy::kRepeat ? leaf.version() : 0;
  const std::array<uint64_t, 3> reading = {raw(holder), raw(leaf.id()), version};
  const uint64_t hash = XXH3_64bits(&reading, sizeof reading);
  const auto mark = static_cast<uint32_t>(hash >> 32);
  return std::exchange(readings_[hash % kReadingsKept], mark) == mark;
}

// A feed's range is that of a node of level 1, or of the branch if that is a single leaf. So no
// leaf lies in two feeds. Null if the node is not in memory.
Feed* MirrorService::feed_at(Position at, const group::OwnedBranch& owned, Instant now) {
  const tree::Node* parent = tree::descend(leadership_.nodes(), owned.branch, at, 1);
  return parent == nullptr ? nullptr
                           : &feeds_.open(parent->low(), parent->high(), owned.epoch, now);
}

void MirrorService::describe(const Feed& feed, float spared_reads_per_s, pb::Offer& offer) const {
  offer.set_low(feed.range.low);
  offer.set_high(feed.range.high);
  offer.set_group(raw(leadership_.group().id()));
  offer.set_feed(feed.id);
  offer.set_change_count(feed.change_count);
  const float change_bytes = mean(feed.version(), feed.change_count);
  walk::quote_as_home(transport_.meter().signal(), change_bytes * settings_.ns_per_byte,
                      spared_reads_per_s, *offer.mutable_prices());
}

void MirrorService::check(const pb::Continuation& check, Instant now) {
  counters_.checks++;
  Answer answer{.reply = responder_.answer(leadership_, check),
                .takes_pins = check.check().takes_pins()};
  for (const pb::Check::Item& item : check.check().items()) {
    spared_reads_.add(now, static_cast<float>(item.reads()));
    answer_item(item, answer, now);
  }
  static const long slow = getenv("RT_SLOW_NS") ? atol(getenv("RT_SLOW_NS")) : 0;
  if (slow) std::this_thread::sleep_for(std::chrono::nanoseconds(slow * check.check().items_size() + slow * answer.bytes / 1000));
}

void MirrorService::answer_item(const pb::Check::Item& item, Answer& answer, Instant now) {
  const Position at{item.key(), item.before()};
  const group::OwnedBranch* owned = leadership_.group().owned_branches().find(at);
  if (owned == nullptr || (owned->sealed_for && !planted(Bug::kVouchForSealedLeaf))) return;
  Feed* feed = feed_at(at, *owned, now);
  if (feed == nullptr) return;
  const group::Intents& intents = leadership_.group().intents();
  if (!answer.takes_pins &&
      intents.blocks(feed->range.low, feed->range.high, group::Access::kRead)) {
    return;
  }
  feed->is_followed = true;

  pb::Update*& update = answer.by_feed[feed->id];
  if (update == nullptr) {
    update = answer.reply.add_updates();
    describe(*feed, spared_reads_.per_second(now), *update->mutable_offer());
    if (intents.has_pins()) answer.bytes += name_pinned_keys(intents, feed->range, *update);
    if (!planted(Bug::kMirrorOverdueRows)) update->set_overdue_ms(expirer_.overdue_ms());
    if (leadership_.group().earliest_expiry_ms() != tree::kNoExpiry) {
      leadership_.clocks().tell_rows_time(*update);
    }
    if (item.feed() == feed->id && feed->reaches_back_to(item.version()) &&
        !kMostAnswerBytes.is_exceeded_by(answer.bytes + feed->version() - item.version())) {
      update->set_base(item.version());
      update->mutable_changes()->assign(feed->changes, item.version() - feed->oldest_version);
      answer.bytes += update->changes().size();
      return;
    }
    // The holder will find that this does not follow from its version, and begin again.
    update->set_base(feed->version());
  }

  if (kMostAnswerBytes.is_reached_by(answer.bytes)) return;
  flow::Timing timing(transport_.meter(), flow::Work::kLeaf, 0);
  const tree::Node* leaf = tree::descend(leadership_.nodes(), owned->branch, at);
  if (leaf == nullptr || !answer.leaves.insert(leaf->id()).second) return;
  timing.add_count(1);
  counters_.fetches++;
  update->add_leaves()->assign(leaf->bytes());
  answer.bytes += leaf->size();
}

}  // namespace roamtree::home
