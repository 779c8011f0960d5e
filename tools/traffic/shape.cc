#include "traffic/shape.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/random.h"
#include "traffic/key.h"

namespace roamtree::traffic {
namespace {

using enum Shape::Pattern;
using enum Shape::Motion;
using enum Shape::Profile;

// The draws for one property of one shape.
class Dice {
 public:
  Dice(uint64_t shape, uint64_t property) : random_(mix(shape, property)) {}

  bool percent(uint32_t chance) { return random_.below(100) < chance; }
  uint32_t between(uint32_t least, uint32_t most) {
    return Sizes{least, most}.pick(random_.next());
  }
  // Every order of magnitude is as likely as any other, and each end comes up once in twelve.
  uint32_t magnitude(uint32_t least, uint32_t most) {
    const double share = std::clamp(random_.fraction() * 1.2 - 0.1, 0.0, 1.0);
    return std::lround(least * std::pow(1.0 * most / least, share));
  }
  Duration ms(uint32_t least, uint32_t most) { return magnitude(least, most) * 1ms; }
  // A value may be listed more than once, to make it likelier.
  template <typename Value>
  Value one_of(std::initializer_list<Value> values) {
    return values.begin()[random_.below(values.size())];
  }

 private:
  Random random_;
};

Shape::Keys draw_keys(Dice dice) {
  // What a common prefix leaves for the key's number; and the most that leaves room for an item.
  constexpr uint32_t kAfterPrefix = 12;
  constexpr uint32_t kLongestPrefix = 224;
  Shape::Keys keys;
  keys.text = dice.percent(50);
  const bool has_prefix = dice.percent(35);
  const uint32_t shortest = has_prefix ? 32 : 4;
  keys.bytes.most = dice.magnitude(shortest, 256);
  keys.bytes.least = dice.percent(40) ? dice.magnitude(shortest, keys.bytes.most) : keys.bytes.most;
  if (has_prefix) keys.prefix_bytes = std::min(keys.bytes.least - kAfterPrefix, kLongestPrefix);
  return keys;
}

Sizes draw_value_bytes(Dice dice) {
  const uint32_t most = dice.percent(10)   ? 0
                        : dice.percent(15) ? dice.between(1, 15)
                                           : dice.magnitude(16, 1'000);
  return {dice.percent(40) ? dice.between(0, most / 2) : most, most};
}

Shape::Reads draw_reads(Dice dice) {
  Shape::Reads reads;
  reads.scan_percent = dice.percent(15) ? 0 : dice.percent(5) ? 100 : dice.between(5, 95);
  reads.rows.most = dice.magnitude(1, 1'000);
  reads.rows.least = dice.percent(25) ? reads.rows.most : 1;
  reads.reverse_percent = dice.one_of({0, 0, 50, 100});
  reads.bounded_percent = dice.one_of({0, 0, 50, 100});
  reads.miss_percent = dice.one_of({0, 10, 50});
  reads.lane_percent = dice.between(20, 100);
  return reads;
}

Shape::Writes draw_writes(Dice dice) {
  Shape::Writes writes;
  writes.percent = dice.percent(8) ? 0 : dice.percent(10) ? 1 : dice.between(2, 70);
  writes.pattern = dice.one_of({kOverwrite, kOverwrite, kToggle, kToggle, kHold, kScatteredFill,
                                kFill, kQueue, kQueue, kFillAndEmpty, kDrain, kRewrite});
  // Inserts and deletes that contend at random cannot lose less than half the time.
  writes.losing_percent = writes.pattern == kToggle ? dice.between(50, 99)
                          : dice.percent(55)        ? dice.between(0, 10)
                                                    : dice.between(11, 99);
  writes.apart = dice.percent(20);
  writes.lanes = dice.percent(50) ? 1 : dice.magnitude(2, 64);
  writes.descending = dice.percent(50);
  writes.at_edge = dice.percent(30);
  writes.backlog = dice.magnitude(10, 100'000);
  writes.period = dice.ms(3'000, 20'000);
  writes.newest_first = dice.percent(50);
  return writes;
}

Shape::Heat draw_heat(Dice dice) {
  Shape::Heat heat;
  heat.size_exponent_percent = dice.percent(20) ? dice.one_of({0, 100}) : dice.between(1, 99);
  heat.places = dice.percent(45) ? 1 : dice.percent(30) ? 0 : dice.magnitude(2, 256);
  if (heat.size_exponent_percent == 100) heat.places = 1;
  heat.percent = dice.percent(30) ? 100 : dice.between(50, 99);
  heat.skew_percent = dice.percent(40) ? 0 : dice.between(50, 130);
  heat.ranks_scattered = dice.percent(50);
  heat.motion = dice.one_of({kStays, kJumps, kSlides});
  heat.jump_period = dice.ms(3'000, 30'000);
  heat.slide_percent = dice.one_of({-1, 1});
  heat.slide_percent *= static_cast<int32_t>(dice.magnitude(2, 400));
  return heat;
}

// A run of 65 s sees the highest rate at least once.
Shape::Rate draw_rate(Dice dice, const Shape::Heat& heat) {
  Shape::Rate rate;
  rate.profile = dice.one_of({kFlat, kSteps, kSwings, kBursts});
  rate.low_percent = dice.between(10, 60);
  rate.period = dice.ms(4'000, 20'000);
  rate.burst = dice.ms(100, 3'000);
  rate.uneven_clients = dice.percent(25);
  // As at an opening, the rate may step just as the keys jump.
  if (dice.percent(50) && rate.profile == kSteps && heat.motion == kJumps) {
    rate.period = heat.jump_period;
  }
  return rate;
}

std::string describe(Sizes sizes) {
  return sizes.least == sizes.most ? std::to_string(sizes.most)
                                   : fmt::format("{}-{}", sizes.least, sizes.most);
}

std::string describe(Duration period) { return fmt::format("{:.1f} s", period / 1ms / 1e3); }

std::string count_of(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string describe_records(const Shape& shape) {
  const Shape::Keys& keys = shape.keys;
  return fmt::format("{} keys of {} bytes{}, values of {}", keys.text ? "text" : "binary",
                     describe(keys.bytes),
                     keys.prefix_bytes ? fmt::format(" ({} in common)", keys.prefix_bytes) : "",
                     describe(shape.value_bytes));
}

std::string describe_pattern(const Shape::Writes& writes) {
  switch (writes.pattern) {
    case kOverwrite:
      return "overwrite";
    case kToggle:
      return "contend to insert and delete";
    case kHold:
      return "insert and soon delete";
    case kScatteredFill:
      return "fill at random";
    case kFill:
      return "fill";
    case kQueue:
      return fmt::format("queue {} keys", writes.backlog);
    case kFillAndEmpty:
      return fmt::format("fill for {} and empty {} first", describe(writes.period),
                         writes.newest_first ? "newest" : "oldest");
    case kDrain:
      return "drain";
    case kRewrite:
      break;
  }
  return "rewrite";
}

std::string describe_writes(const Shape& shape) {
  const Shape::Writes& writes = shape.writes;
  if (writes.percent == 0) return "no writes";
  std::string text = fmt::format("{}% writes ({}% lose) {}", writes.percent, writes.losing_percent,
                                 describe_pattern(writes));
  if (!writes.has_lanes()) return text + (writes.apart ? " away from the reads" : "");
  return text + fmt::format(" {} in {}{}, with {}% of reads",
                            writes.descending ? "downwards" : "upwards",
                            count_of(writes.lanes, "lane"),
                            writes.at_edge && writes.pattern < kDrain ? " from the edge" : "",
                            shape.reads.lane_percent);
}

std::string describe_reads(const Shape::Reads& reads) {
  const std::string misses = fmt::format("{}% of reads miss", reads.miss_percent);
  if (reads.scan_percent == 0) return misses + ", no scans";
  return fmt::format("{}, {}% scan {} rows ({}% reverse, {}% bounded)", misses, reads.scan_percent,
                     describe(reads.rows), reads.reverse_percent, reads.bounded_percent);
}

std::string describe_heat(const Shape::Heat& heat, uint64_t keys) {
  const uint64_t size = heat.size(keys);
  const uint64_t places = heat.places == 0 ? size : std::min<uint64_t>(heat.places, size);
  std::string text = fmt::format("{}% on {} in {}", heat.percent, count_of(size, "key"),
                                 count_of(places, "place"));
  if (heat.skew_percent > 0) {
    text += fmt::format(", Zipf {:.2f}{}", heat.skew_percent / 100.0,
                        heat.ranks_scattered ? " scattered" : "");
  }
  if (heat.motion == kJumps) text += ", jumping every " + describe(heat.jump_period);
  if (heat.motion == kSlides) text += fmt::format(", sliding {:+}% a second", heat.slide_percent);
  return text;
}

std::string describe_rate(const Shape::Rate& rate) {
  const std::string how = rate.profile == kSteps    ? "steps"
                          : rate.profile == kSwings ? "swings"
                                                    : "bursts for " + describe(rate.burst);
  return (rate.profile == kFlat ? "flat rate"
                                : fmt::format("rate {} from {}% every {}", how, rate.low_percent,
                                              describe(rate.period))) +
         (rate.uneven_clients ? ", uneven clients" : "");
}

}  // namespace

uint64_t Shape::Heat::size(uint64_t index_keys) const {
  return std::clamp<uint64_t>(std::llround(std::pow(index_keys, size_exponent_percent / 100.0)), 1,
                              index_keys);
}

Shape draw_shape(uint64_t number) {
  Shape shape{.keys = draw_keys({number, 1}),
              .value_bytes = draw_value_bytes({number, 2}),
              .reads = draw_reads({number, 3}),
              .writes = draw_writes({number, 4}),
              .heat = draw_heat({number, 5})};
  shape.rate = draw_rate({number, 6}, shape.heat);
  return shape;
}

std::string describe(const Shape& shape, uint64_t keys) {
  return fmt::format("{}; {}; {}; {}; {}", describe_records(shape), describe_writes(shape),
                     describe_reads(shape.reads), describe_heat(shape.heat, keys),
                     describe_rate(shape.rate));
}

}  // namespace roamtree::traffic
