#include "walk/prices.h"

#include <fmt/format.h>

#include <algorithm>

namespace roamtree::walk {
namespace {

using flow::Work;

// A leaf's bytes take about this long in the kernel and in TLS, where that cannot be measured.
constexpr float kLeafBytesNs = 2000;
// What a process assumes before it has shipped or served a read.
constexpr Duration kUnmeasured = 1us;

// What a kind of work usually takes, in units of a shipped read (journal/mirrors.md).
float usual_share(Work work) {
  if (work == Work::kChange) return 0.2;
  return work == Work::kLeaf ? 2 : 1;
}

// One process's costs, in nanoseconds.
struct Costs {
  // `Work::kForward` is half of what a holder spends on a shipped read. The reply is the other
  // half.
  static Costs of_holder(const flow::Signal& own) {
    return {own, 2 * measured(own, Work::kForward)};
  }
  static Costs of_home(const flow::Signal& own) { return {own, measured(own, Work::kRead)}; }
  static float measured(const flow::Signal& own, Work work) {
    return static_cast<float>((own.cost(work) == 0ns ? kUnmeasured : own.cost(work)) / 1ns);
  }

  // Work that is not being done is not being measured. One slow measurement must not rule it out
  // for good, so an outdated cost is taken to be no more than usual.
  float of(Work work) const {
    const float usual = usual_share(work) * shipped_read;
    if (own.cost(work) == 0ns) return usual;
    return own.outdated[work] ? std::min(measured(own, work), usual) : measured(own, work);
  }
  float of_leaf() const { return of(Work::kLeaf) + kLeafBytesNs; }

  const flow::Signal& own;
  const float shipped_read;
};

}  // namespace

void quote_as_home(const flow::Signal& own, float change_ns, float spared_reads_per_s,
                   pb::Prices& prices) {
  const Costs costs = Costs::of_home(own);
  flow::Signal without_mirrors = own;
  without_mirrors.busy = std::min(own.busy + spared_reads_per_s * costs.shipped_read / 1e9F, 1.0F);
  prices.set_read(without_mirrors.price() * costs.shipped_read);

  const float price = own.price();
  prices.set_check(price * costs.of(Work::kCheck));
  prices.set_change(price * change_ns);
  prices.set_leaf(price * costs.of_leaf());
}

void quote_as_relay(const flow::Signal& own, const pb::Prices& home, pb::Prices& prices) {
  const Costs costs = Costs::of_holder(own);
  prices = home;
  prices.set_read(own.price() * costs.of(Work::kMirroredRead));
  prices.set_check(home.check() + own.price() * costs.shipped_read);
}

Prices total_prices(const flow::Signal& own, const pb::Prices& quoted, float mirror_factor) {
  const Costs costs = Costs::of_holder(own);
  const float price = own.price();
  const float saved_ns = costs.shipped_read - mirror_factor * costs.of(Work::kMirroredRead);
  // A check is shipped and answered as a read is, which `Work::kCheck` leaves out.
  const float check_ns = std::max(costs.of(Work::kCheck), costs.shipped_read);
  return {.read = quoted.read() + price * saved_ns,
          .check = mirror_factor * (quoted.check() + price * check_ns),
          .change = mirror_factor * (quoted.change() + price * costs.of(Work::kChange)),
          .leaf = mirror_factor * (quoted.leaf() + price * costs.of_leaf())};
}

std::string describe(const Prices& prices) {
  return fmt::format(
      "in weighted microseconds, a shipped read costs {:.1f}, a check {:.1f}, a change {:.2f} and "
      "a leaf {:.1f}",
      prices.read / 1e3, prices.check / 1e3, prices.change / 1e3, prices.leaf / 1e3);
}

}  // namespace roamtree::walk
