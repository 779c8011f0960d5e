#include "home/move/record_finder.h"

#include <algorithm>

#include "base/bound.h"
#include "base/probes.h"
#include "base/serialize.h"

namespace roamtree::home {
namespace {

// Of the writes and their questions. It is enough for the IDs in flight when the hottest row moves.
const Bound kMostSearchBytes{"bytes of writes that wait for former owners", 16 << 20, /*least=*/1};
// A caller's timeout may be far longer than its writes should be kept for.
constexpr uint32_t kLongestSearchMs = 2000;

}  // namespace

bool RecordFinder::take(pb::Continuation& write) {
  const group::FormerOwners& owners = leadership_.group().retry_records().former_owners();
  const auto logged = group::LoggedWrite::of(write.key(), write.write());
  if (!owners.may_concern(logged) || owners.findings_for(logged)) return false;
  if (kMostSearchBytes.is_reached_by(bytes_)) {
    responder_.reject(write, pb::Reply::OVERLOADED);
    return true;
  }
  RT_REACHED("move: a write waited for its key's former owners");
  auto [groups, epoch] = owners.relevant_to(logged);
  auto search = std::make_unique<Search>();
  search->findings.set_key(write.key());
  search->findings.set_caller_id(write.write().caller_id());
  search->findings.set_epoch(epoch);
  search->write = std::move(write);
  search->write.mutable_write()->clear_findings();
  search->bytes = (1 + groups.size()) * walk::footprint(search->write);
  search->awaited = groups.size();
  search->groups = std::move(groups);
  bytes_ += search->bytes;
  searches_[++last_number_] = std::move(search);
  unasked_.push_back(last_number_);
  return true;
}

// A question may go to another home on this server, so none leaves while a call is being run.
void RecordFinder::ask() {
  for (const uint64_t number : std::exchange(unasked_, {})) {
    for (const GroupId group : searches_.at(number)->groups) ask(number, group);
  }
}

void RecordFinder::ask(uint64_t number, GroupId group) {
  // Its records have expired, by its own time.
  if (directory_.is_retired(group)) {
    pb::Findings findings;
    findings.set_kind(pb::Findings::MAY_BE_DROPPED);
    pb::Reply reply;
    reply.set_value(serialize(findings));
    return hear(number, reply);
  }
  const pb::Continuation& write = searches_.at(number)->write;
  pb::Continuation question;
  question.set_key(write.key());
  question.set_group(raw(group));
  question.mutable_record_query()->set_group(raw(group));
  *question.mutable_record_query()->mutable_write() = write.write();
  walker_.request(question, std::min(write.timeout_ms(), kLongestSearchMs),
                  [this, number, alive = std::weak_ptr(alive_)](const pb::Reply& reply) {
                    if (!alive.expired()) hear(number, reply);
                  });
}

void RecordFinder::hear(uint64_t number, const pb::Reply& reply) {
  const auto entry = searches_.find(number);
  if (entry == searches_.end()) return;
  Search& search = *entry->second;
  pb::Findings found;
  if (reply.status() == pb::Reply::DONE && reply.has_value() &&
      found.ParseFromString(reply.value())) {
    // Each group counts the shifts of its holds from its own beginning (group/hold_shift.h).
    if (pb::WriteResult& result = *found.mutable_result(); result.expiry_ms() != tree::kNoExpiry) {
      const auto own_ms = static_cast<uint64_t>(leadership_.group().hold_shift().total_ms());
      result.set_total_shift_ms(static_cast<int64_t>(own_ms + result.total_shift_ms()));
    }
    group::merge(found, search.findings);
  } else {
    const bool is_busy = reply.status() == pb::Reply::OVERLOADED;
    search.status = is_busy ? pb::Reply::OVERLOADED : pb::Reply::UNAVAILABLE;
  }
  if (--search.awaited == 0) ended_.push_back(number);
}

std::vector<pb::Continuation> RecordFinder::take_ready() {
  std::vector<pb::Continuation> ready;
  for (const uint64_t number : std::exchange(ended_, {})) {
    const std::unique_ptr<Search> search = std::move(searches_.extract(number).mapped());
    bytes_ -= search->bytes;
    if (search->status != pb::Reply::DONE) {
      responder_.reject(search->write, search->status);
      continue;
    }
    search->write.mutable_write()->set_findings(serialize(search->findings));
    ready.push_back(std::move(search->write));
  }
  return ready;
}

void RecordFinder::step_down(std::vector<pb::Continuation>& waiting) {
  for (auto& [number, search] : std::exchange(searches_, {})) {
    waiting.push_back(std::move(search->write));
  }
}

bool RecordFinder::answer(const pb::Continuation& question) {
  const group::Group& group = leadership_.group();
  // A question for a group that has since been retired is sent on to the key's owner.
  if (GroupId{question.record_query().group()} != group.id() || group.is_frozen()) {
    responder_.reject(question, pb::Reply::UNAVAILABLE);
    return true;
  }
  const std::optional<pb::Findings> findings = group.find_left_record(
      group::LoggedWrite::of(question.key(), question.record_query().write()));
  if (findings) responder_.answer(leadership_, question).set_value(serialize(*findings));
  return findings.has_value();
}

}  // namespace roamtree::home
