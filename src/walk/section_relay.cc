#include "walk/section_relay.h"

#include "base/probes.h"
#include "walk/flat_calls.h"

namespace roamtree::walk {
namespace {

// Answers are handed to the transport in sections of about this size, so that it can tell when it
// is full.
constexpr size_t kAnswerBytesAtOnce = 32 << 10;

}  // namespace

void SectionRelay::relay(const net::CallSection& section, TakeOut take_out) {
  flow::Timing timing(transport_.meter(), flow::Work::kForward, 0);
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
  CheckedRead* checked = nullptr;
  net::FlatCall call;
  for (net::CallReader reader(section.calls); reader.next(call);) {
    const bool may_go_on =
        is_open &&
        !(may_correct &&
          corrections.corrects(call.position(), {header.group, header.epoch}, header.peer));
    if (may_go_on && !(may_fetch && !call.is_write() && keep_for_mirrors(section, call, checked))) {
      continue;
    }
    kept_calls_.append(run, reader.last().data());
    run = reader.rest().data();
    (call.is_write() ? kept.writes : kept.reads)--;
    const uint16_t demand = std::min<uint16_t>(kept.header.demand, 1);
    kept.header.demand -= demand;
    if (may_go_on) {
      checked->calls += reader.last();
      continue;
    }
    RT_REACHED("relay: a call was taken out of its section");
    inflate(section, call, inflated_);
    inflated_.set_demand(demand);
    take_out(inflated_);
  }
  if (checked != nullptr) checks_.end_joining(*checked);
  if (kept.count() == 0) return;
  if (kept.count() < section.count()) {
    kept.calls = kept_calls_.append(run, section.calls.end());
  }
  timing.add_count(kept.count());
  shipper_.relay(kept);
}

// Fetch or ship. Returns true if the read has joined `checked`, which is begun if it is null.
bool SectionRelay::keep_for_mirrors(const net::CallSection& section, const net::FlatCall& read,
                                    CheckedRead*& checked) {
  const auto policy = static_cast<Policy>(section.header.policy);
  MirrorReader::Needs needs;
  Range* range = mirror_reader_.ranges().find(read.position());
  if (mirror_reader_.plan(policy, read, section.header.group, range, needs) == Move::kShip) {
    return false;
  }
  if (checked == nullptr) {
    checked = checks_.begin_read(sizeof(CheckedRead) + section.calls.size());
    if (checked == nullptr) return false;
    checked->section.emplace(section).calls = {};
  }
  return checks_.join(*checked, needs, policy, section.header.timeout_ms);
}

void SectionRelay::answer(CheckedRead& checked, absl::FunctionRef<void()> run_inflated) {
  const net::CallSection& section = *checked.section;
  const auto policy = static_cast<Policy>(section.header.policy);
  const net::AnswerHeader header{.group = section.header.group,
                                 .era = std::max(section.header.era, transport_.era()),
                                 .trace = section.header.trace};
  net::FlatCall read;
  net::FlatAnswer flat;
  for (net::CallReader reader(checked.calls); !reader.rest().empty();) {
    const bool may_answer =
        checked.status != pb::Reply::UNAVAILABLE && !transport_.is_full(section.owners_priority);
    net::AnswerWriter writer(answers_, header);
    while (answers_.size() < kAnswerBytesAtOnce && reader.next(read)) {
      checked.must_offer = mirror_reader_.is_offer_due(policy);
      if (may_answer && !checked.must_offer && mirror_reader_.answer(checked, read, flat)) {
        RT_REACHED("relay: a read was answered flat from a mirror");
        writer.add(flat);
        continue;
      }
      inflate(section, read, checked.continuation);
      checked.continuation.set_relayed(true);
      checked.continuation.clear_demand();
      run_inflated();
      checked.continuation.Clear();
    }
    writer.end();
    if (!answers_.empty())
      transport_.post_replies(section.sender, flow::Urgency::kBatched, answers_);
    answers_.clear();
  }
}

}  // namespace roamtree::walk
