#include "walk/section_relay.h"

#include "base/probes.h"
#include "walk/flat_calls.h"

namespace roamtree::walk {

void SectionRelay::relay(const net::CallSection& section,
                         absl::FunctionRef<void(pb::Continuation&)> take_out) {
  flow::Timing timing(meter_, flow::Work::kForward, 0);
  const net::CallHeader& header = section.header;
  const auto policy = static_cast<Policy>(header.policy);
  routing::Corrections& corrections = shipper_.corrections();
  const bool is_open = shipper_.is_way_open(header.peer, header.group);
  const bool may_correct = corrections.has_any();
  const bool may_fetch = section.reads > 0 && mirror_reader_.may_fetch_any(policy);
  if (is_open && !may_correct && !may_fetch) {
    timing.add_count(section.count());
    return shipper_.relay(section);
  }

  net::CallSection kept = section;
  kept_calls_.clear();
  // The calls from here on have been kept so far, and are not in `kept_calls_` yet.
  const char* run = section.calls.data();
  net::FlatCall call;
  for (net::CallReader reader(section.calls); reader.next(call);) {
    const Position at = call.position();
    if (is_open &&
        !(may_correct && corrections.corrects(at, {header.group, header.epoch}, header.peer)) &&
        (!may_fetch || call.is_write() || mirror_reader_.chooses_to_ship(policy, at))) {
      continue;
    }
    RT_REACHED("relay: a call was taken out of its section");
    kept_calls_.append(run, reader.last().data());
    run = reader.rest().data();
    (call.is_write() ? kept.writes : kept.reads)--;
    inflate(section, call, inflated_);
    if (kept.header.demand > 0) {
      inflated_.set_demand(1);
      kept.header.demand--;
    }
    take_out(inflated_);
  }
  if (kept.count() == 0) return;
  if (kept.count() < section.count()) {
    kept.calls = kept_calls_.append(run, section.calls.end());
  }
  timing.add_count(kept.count());
  shipper_.relay(kept);
}

}  // namespace roamtree::walk
