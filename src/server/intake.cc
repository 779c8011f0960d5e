#include "server/intake.h"

#include <algorithm>

#include "base/probes.h"
#include "server/prefix_check.h"
#include "server/prefix_view.h"
#include "walk/continuation.h"
#include "walk/flat_calls.h"
#include "walk/operation.h"
#include "walk/steps.h"

namespace roamtree::server {
namespace {

constexpr uint64_t kManyRows = 1000;

// A relay's walker counts for itself, since it may answer a read instead of passing it on. So does
// a home, which answers a read in a later turn.
bool is_counted_on_arrival(const pb::Continuation& continuation) {
  return continuation.relay_to() == 0 &&
         (walk::changes_state(continuation) || continuation.fetch().top());
}

// The same at every server. Zero if there is no owner.
uint32_t hash_of_owner(std::string_view owner) {
  return owner.empty() ? 0 : static_cast<uint32_t>(raw(server_id(owner)));
}

uint64_t rows_asked_by_scan(uint64_t limit) {
  return limit == 0 ? kManyRows : std::min(limit, kManyRows);
}

// A rough measure of what an operation may cost, which is known before it is run.
uint64_t rows_asked_by(const pb::Continuation& continuation) {
  constexpr uint64_t kRowsInLeaf = 32;
  if (continuation.has_scan()) return rows_asked_by_scan(continuation.scan().limit());
  if (continuation.has_check()) return kRowsInLeaf * std::max(continuation.check().items_size(), 1);
  if (continuation.has_fetch()) return kRowsInLeaf;
  if (const size_t bytes = walk::steps_of(continuation).size(); bytes != 0) {
    constexpr size_t kUsualStepBytes = 64;
    return std::min<uint64_t>(1 + bytes / kUsualStepBytes, kManyRows);
  }
  return walk::is_load(continuation) || continuation.has_inspect() ? kManyRows : 1;
}

}  // namespace

size_t Intake::take_calls(LinkId from, const pb::Packet& packet, Instant now) {
  if (!transport_.has_continuations() && !transport_.has_call_sections()) return 0;
  const PeerId sender{packet.sender()};
  const Principal* holder = network_.principal_of(from);
  const Source source{.link = from,
                      .peer = sender,
                      .prefixes = holder != nullptr ? holder->prefixes.get() : nullptr,
                      .owner = hash_of_owner(network_.owner_of(from)),
                      .is_backlogged = RT_REACHED_IF("bound: a caller's unread replies",
                                                     transport_.is_backlogged(sender))};
  size_t calls = 0;
  homes_.begin_packet(packet, now);
  transport_.for_each_continuation([&](pb::Continuation& continuation) {
    admit(source, continuation);
    calls++;
  });
  transport_.for_each_call_section([&](net::CallSection& section) {
    admit(source, section);
    calls += section.count();
  });
  if (!sections_.empty()) homes_.take_sections(sections_);
  sections_.clear();
  homes_.end_packet();
  return calls;
}

void Intake::renew(Instant now) {
  admission_.end_turn();
  demand_.decay(now);
}

Instant Intake::run_bulk_work(Instant now) {
  return bulk_lane_.turn(now, [this](pb::Continuation& bulk) { homes_.walker().arrive(bulk); });
}

void Intake::admit(const Source& source, pb::Continuation& continuation) {
  if (continuation.owner() == 0) continuation.set_owner(source.owner);
  if (continuation.owner() != 0) {
    continuation.set_priority(demand_.add(continuation.owner(), rows_asked_by(continuation)));
  }
  continuation.add_path(raw(source.peer));
  // Admission comes first, because even to check a load takes long.
  const bool is_costly = walk::is_load(continuation);
  // It ends work that has been admitted already, and that others may be waiting for.
  const bool ends_work =
      continuation.write().kind() == pb::Write::RESOLVE || continuation.is_urgent();
  if (!source.is_backlogged &&
      (ends_work || admission_.try_admit(continuation.priority(), is_costly))) {
    return check_and_run(source, continuation);
  }
  homes_.load_meter().note_refusal(continuation);
  homes_.walker().refuse(continuation, pb::Reply::OVERLOADED);
}

void Intake::admit(const Source& source, net::CallSection& section) {
  net::CallHeader& header = section.header;
  const Survey found = survey(source, section);
  if (!found.is_readable) return homes_.walker().refuse(section, pb::Reply::MALFORMED);
  if (section.count() == 0) return;
  if (header.owner == 0) header.owner = source.owner;
  section.owners_priority = header.owner != 0 ? demand_.add(header.owner, found.rows) : 0;
  const bool is_to_relay = header.way == net::CallHeader::Way::kToRelay;
  if (source.is_backlogged ||
      !admission_.try_admit(section.owners_priority, /*is_costly=*/false, section.count())) {
    if (!is_to_relay) homes_.load_meter().note_refusals(section.count(), header.demand);
    return homes_.walker().refuse(section, pb::Reply::OVERLOADED);
  }
  if (!found.may_stay_flat) {
    net::FlatCall call;
    for (net::CallReader reader(section.calls); reader.next(call);) {
      walk::inflate(section, call, inflated_);
      check_and_run(source, inflated_);
    }
    return;
  }
  bulk_lane_.note_short_calls(header.owner, section.count());
  if (is_to_relay) return homes_.walker().relay(section);
  sections_.push_back(section);
}

Intake::Survey Intake::survey(const Source& source, net::CallSection& section) {
  Survey found;
  uint32_t writes = 0;
  uint32_t count = 0;
  const auto policy = static_cast<Policy>(section.header.policy);
  net::CallReader reader(section.calls);
  for (net::FlatCall call; count < net::kMostCallsInSection && reader.next(call); count++) {
    writes += call.is_write() ? 1 : 0;
    found.rows += call.is_scan() ? rows_asked_by_scan(call.limit) : 1;
    if (!walk::is_well_formed(section.header, call) ||
        (call.is_scan() && BulkLane::is_page(call.limit)) ||
        (source.prefixes != nullptr && find_forbidden(*source.prefixes, policy, call))) {
      found.may_stay_flat = false;
    }
  }
  section.writes = writes;
  section.reads = count - writes;
  found.is_readable = reader.rest().empty();
  found.may_stay_flat &= section.header.group != kTopGroup && !name_of(policy).empty();
  return found;
}

void Intake::check_and_run(const Source& source, pb::Continuation& continuation) {
  walk::Walker& walker = homes_.walker();
  if (!walk::is_well_formed(continuation)) return walker.refuse(continuation, pb::Reply::MALFORMED);
  if (source.prefixes != nullptr && refuse_if_forbidden(source, continuation)) return;
  if (source.prefixes != nullptr) translate_places(*source.prefixes, continuation);
  if (bulk_lane_.take(continuation)) return;
  if (!is_counted_on_arrival(continuation)) return walker.arrive(continuation);
  const flow::Timing timing(
      transport_.meter(),
      walk::changes_state(continuation) ? flow::Work::kWrite : flow::Work::kLeaf,
      walk::is_load(continuation) ? 0 : 1);
  walker.arrive(continuation);
}

bool Intake::refuse_if_forbidden(const Source& source, const pb::Continuation& continuation) {
  const std::optional<std::string> deed = find_forbidden(*source.prefixes, continuation);
  if (!deed) return false;
  access_log_.note_refusal(network_.owner_of(source.link), *deed);
  pb::Reply& reply = transport_.reply_to(source.peer, flow::Urgency::kBatched);
  reply.set_call(continuation.call());
  reply.set_status(pb::Reply::MALFORMED);
  reply.set_value(*deed);
  return true;
}

}  // namespace roamtree::server
