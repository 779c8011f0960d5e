#include "client/call_report.h"

#include "balance/latencies.h"
#include "walk/continuation.h"

namespace roamtree::client {
namespace {

// Short against the second in which a server files it. A report is under a hundred bytes.
constexpr Duration kReportPeriod = 100ms;
// The reports that matter most are made while some server is dead, and must not go to that one.
constexpr Duration kLongestSilence = 1s;

}  // namespace

CallReport::Kind CallReport::kind_of(const pb::Continuation& continuation) {
  if (continuation.has_inspect() || walk::is_load(continuation)) return Kind::kOther;
  if (continuation.has_write()) return Kind::kWrite;
  return continuation.has_scan() ? Kind::kScan : Kind::kLookup;
}

void CallReport::note(Kind kind, Outcome outcome, Duration took) {
  if (kind == Kind::kOther) return;
  has_news_ = true;
  if (kind == Kind::kLookup) balance::note(*calls_.mutable_lookups(), took);
  if (kind == Kind::kScan) balance::note(*calls_.mutable_scans(), took);
  if (kind == Kind::kWrite) balance::note(*calls_.mutable_writes(), took);
  if (outcome == Outcome::kRefused) calls_.set_refused(calls_.refused() + 1);
  if (outcome == Outcome::kUnknown) calls_.set_unknown(calls_.unknown() + 1);
}

void CallReport::send_if_due(net::Transport& transport, Instant now) {
  if (!has_news_ || now < due_) return;
  pb::Packet* packet = transport.any_outgoing(now - kLongestSilence);
  if (packet == nullptr) return;
  *packet->mutable_calls() = std::exchange(calls_, {});
  has_news_ = false;
  due_ = now + kReportPeriod;
}

}  // namespace roamtree::client
