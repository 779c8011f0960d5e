#include "walk/witnesses.h"

#include <algorithm>
#include <tuple>

#include "base/bound.h"
#include "base/probes.h"
#include "net/answer_section.h"

namespace roamtree::walk {
namespace {

const Bound kMostKeptBytes{"bytes of replies that wait for witnesses", 8 << 20, /*least=*/4096};
// About what a message takes besides its replies.
constexpr size_t kBytesPerMessage = 1024;
constexpr size_t kMostSpares = 32;
// No group has more members (raft/membership.h).
constexpr int kMostWitnesses = 16;
// How long replies are kept once every witness has been asked. Well short of an attempt's timeout.
constexpr Duration kLongestWait = 50ms;
// About as long as an election or a recovery takes.
constexpr Duration kUselessTime = 500ms;

bool is_well_formed(const pb::ProvisionalReplies& message) {
  const int count = message.witnesses_size();
  return message.needed() > 0 && message.flush() > 0 && count <= kMostWitnesses &&
         message.digests_size() == count &&
         message.steady_ids_size() == message.deadlines_ms_size() &&
         (message.steady_ids().empty() || message.steady_ids_size() == count);
}

}  // namespace

void replace_with_refusals(std::string& replies, pb::Reply::Status status,
                           net::Transport& transport) {
  const std::string unconfirmed = std::exchange(replies, {});
  net::for_each_answer_section(unconfirmed, [&](const net::AnswerSection& section) {
    net::append_refusals(replies, section, status);
  });
  transport.for_each_reply_in(unconfirmed, [&](const pb::Reply& reply) {
    pb::Reply& refusal = transport.reply_into(replies);
    refusal.set_call(reply.call());
    refusal.set_status(status);
    refusal.set_relayed(reply.relayed());
    *refusal.mutable_path() = reply.path();
  });
  transport.finish_reply();
}

Witnesses::Word& Witnesses::Group::word_of(PeerId witness) {
  auto* const found = std::ranges::find(words, witness, &Word::witness);
  if (found != words.end()) return *found;
  if (words.size() > kMostWitnesses) words.erase(words.begin());
  return words.emplace_back(Word{.witness = witness});
}

// ---- Asking ----

void Witnesses::note_other_read(PeerId home, GroupId group) {
  last_read_ = {group, home};
  if (directory_.gap() > 0ns && !is_own_witness(group)) return;
  auto found = groups_.find(group);
  if (found == groups_.end()) {
    if (group == kTopGroup || !directory_.lists(group, home)) return;
    found = groups_.try_emplace(group).first;
  }
  Group& known = found->second;
  if (known.read_in == transport_.next_flush() && known.home == home) return;
  known.read_in = transport_.next_flush();
  known.home = home;
  read_.emplace_back(group, home);
}

bool Witnesses::is_own_witness(GroupId group) const {
  return local_homes_ != nullptr && local_homes_->term_digest(group) != 0;
}

Instant Witnesses::ask(Instant now) {
  for (const auto& [group, home] : read_) choose_witnesses(group, home, now);
  read_.clear();
  last_read_ = {};
  questions_.send();
  Instant wake = kNever;
  for (const auto& kept : waiting_) wake = std::min(wake, kept->due_at);
  return wake;
}

// A follower that is sent a packet anyway comes first, and then the quicker one.
void Witnesses::choose_witnesses(GroupId id, PeerId home, Instant now) {
  const bool may_ask = directory_.gap() == 0ns;
  const std::vector<PeerId> members = directory_.members_of(id);
  if (members.size() < 2) return;
  const size_t wanted = members.size() / 2 - (is_own_witness(id) ? 1 : 0);
  if (wanted > 0 && !may_ask) return;

  Group& group = groups_[id];
  absl::InlinedVector<std::tuple<bool, Duration, PeerId>, 4> prompt;
  for (const PeerId member : members) {
    if (wanted == 0 || member == home || member == transport_.self()) continue;
    if (now < group.word_of(member).useless_until) continue;
    if (const std::optional<Duration> delay = questions_.delay_of(member, now)) {
      prompt.emplace_back(!transport_.has_packet_for(member), *delay, member);
    } else {
      questions_.probe(member, id, now);
    }
  }
  if (prompt.size() < wanted) return;
  std::ranges::sort(prompt);
  for (size_t index = 0; index < wanted; index++) {
    ask(group.word_of(std::get<PeerId>(prompt[index])), id, now);
  }
  auto& named = *transport_.witnessed_for(home).mutable_groups();
  if (std::ranges::count(named, raw(id)) == 0) named.Add(raw(id));
  // The reads must leave no later than the questions, or those would not count.
  if (wanted > 0) transport_.to(home);
}

void Witnesses::ask(Word& word, GroupId id, Instant now) {
  if (std::exchange(word.asked, transport_.next_flush()) == transport_.next_flush()) return;
  questions_.ask(word.witness, id, now);
}

// ---- Receiving ----

void Witnesses::receive(pb::Packet& packet, Instant now) {
  const PeerId sender{packet.sender()};
  if (!packet.witness_questions().empty()) answer_questions(packet);
  if (packet.witness_answers().empty() && packet.provisional().empty()) return;
  for (const pb::WitnessAnswer& answer : packet.witness_answers()) take_answer(sender, answer, now);
  for (pb::ProvisionalReplies& message : *packet.mutable_provisional()) keep(sender, message);
  settle_all(now);
}

void Witnesses::answer_questions(const pb::Packet& packet) {
  const PeerId sender{packet.sender()};
  if (local_homes_ == nullptr || transport_.is_backlogged(sender)) return;
  const SteadyTime steady = clock_.steady();
  int left = kMostGroupsWitnessed;
  for (const pb::WitnessQuestion& question : packet.witness_questions()) {
    left -= std::max(question.groups_size(), 1);
    auto& answers = *transport_.to(sender).mutable_witness_answers();
    if (left < 0 || answers.size() >= kMostOpenQuestions) return;
    pb::WitnessAnswer& answer = *answers.Add();
    answer.set_nonce(question.nonce());
    answer.set_steady_id(steady.id);
    answer.set_steady_ms(steady.ms);
    for (const uint32_t group : question.groups()) {
      answer.add_digests(local_homes_->term_digest(GroupId{group}));
    }
  }
}

void Witnesses::take_answer(PeerId witness, const pb::WitnessAnswer& answer, Instant now) {
  const std::optional<WitnessQuestions::Question> question = questions_.close(witness, answer, now);
  if (!question) return;
  for (int index = 0; index < answer.digests_size(); index++) {
    Word& word = groups_[question->groups[index]].word_of(witness);
    word.answered = question->flush;
    word.digest = answer.digests(index);
    word.steady_id = answer.steady_id();
    word.steady_ms = answer.steady_ms();
    word.useless_until = word.digest == 0 ? now + kUselessTime : Instant{};
  }
}

void Witnesses::keep(PeerId home, pb::ProvisionalReplies& message) {
  if (spare_.empty()) spare_.push_back(std::make_unique<Kept>());
  std::unique_ptr<Kept> kept = std::move(spare_.back());
  spare_.pop_back();
  spare_bytes_ -= kept->bytes;
  kept->message.Swap(&message);
  kept->home = home;
  kept->bytes = kept->message.replies().capacity() + kBytesPerMessage;
  kept->due_at = kNever;
  kept->has_asked_all = false;
  // A flush that has yet to happen here is that of a copy of this client.
  const bool can_wait = is_well_formed(kept->message) &&
                        kept->message.flush() < transport_.next_flush() &&
                        groups_.contains(GroupId{kept->message.group()}) &&
                        !kMostKeptBytes.is_reached_by(kept_bytes_);
  kept_bytes_ += kept->bytes;
  if (!can_wait) refuse(*kept, pb::Reply::OVERLOADED);
  (can_wait ? waiting_ : settled_).push_back(std::move(kept));
}

// ---- Judging ----

Witnesses::Verdict Witnesses::verdict_of(const pb::ProvisionalReplies& message, int index,
                                         Group& group) {
  Word& word = group.word_of(PeerId{message.witnesses(index)});
  if (local_homes_ != nullptr && word.witness == transport_.self()) {
    const SteadyTime steady = clock_.steady();
    word.answered = transport_.next_flush();
    word.digest = local_homes_->term_digest(GroupId{message.group()});
    word.steady_id = steady.id;
    word.steady_ms = steady.ms;
  }
  if (word.answered < (planted(Bug::kBelieveEarlierWitness) ? 1 : message.flush())) {
    return word.asked >= message.flush() ? Verdict::kAwaited : Verdict::kNotAsked;
  }
  if (word.digest != message.digests(index) && !planted(Bug::kBelieveAnyWitness)) {
    return Verdict::kDenies;
  }
  const bool is_in_time =
      message.steady_ids().empty() || planted(Bug::kIgnoreWitnessClock) ||
      (word.steady_id == message.steady_ids(index) && word.steady_ms < message.deadlines_ms(index));
  return is_in_time ? Verdict::kConfirms : Verdict::kTooLate;
}

void Witnesses::settle_all(Instant now) {
  for (std::unique_ptr<Kept>& kept : waiting_) {
    if (settle(*kept, now)) settled_.push_back(std::move(kept));
  }
  std::erase(waiting_, nullptr);
}

bool Witnesses::settle(Kept& kept, Instant now) {
  const pb::ProvisionalReplies& message = kept.message;
  Group& group = groups_[GroupId{message.group()}];
  absl::InlinedVector<Verdict, kMostWitnesses> verdicts;
  for (int index = 0; index < message.witnesses_size(); index++) {
    verdicts.push_back(verdict_of(message, index, group));
  }
  const auto count = [&](Verdict verdict) { return std::ranges::count(verdicts, verdict); };
  const int64_t missing = int64_t{message.needed()} - count(Verdict::kConfirms);
  if (RT_REACHED_IF("witness: replies were confirmed", missing <= 0)) return true;

  if (missing > count(Verdict::kAwaited) + count(Verdict::kNotAsked)) {
    const bool is_denied = RT_REACHED_IF("witness: a home was denied", count(Verdict::kDenies) > 0);
    refuse(kept, is_denied ? pb::Reply::UNAVAILABLE : pb::Reply::OVERLOADED);
    return true;
  }
  if (missing > count(Verdict::kAwaited) && !kept.has_asked_all) ask_all(kept, now);
  if (kept.due_at == kNever) {
    const auto awaited = std::ranges::find(verdicts, Verdict::kAwaited) - verdicts.begin();
    const PeerId witness{message.witnesses(static_cast<int>(awaited))};
    const std::optional<Duration> delay = questions_.delay_of(witness, now);
    kept.due_at = delay ? now + WitnessQuestions::patience(*delay) : now;
  }
  return false;
}

void Witnesses::ask_all(Kept& kept, Instant now) {
  RT_REACHED("witness: the others were asked");
  const GroupId id{kept.message.group()};
  for (const uint64_t witness : kept.message.witnesses()) {
    Word& word = groups_[id].word_of(PeerId{witness});
    if (std::max(word.asked, word.answered) >= kept.message.flush()) continue;
    if (!transport_.is_down(word.witness)) ask(word, id, now);
  }
  kept.has_asked_all = true;
  kept.due_at = now + kLongestWait;
}

void Witnesses::give_up_late(Instant now) {
  for (std::unique_ptr<Kept>& kept : waiting_) {
    if (now < kept->due_at) continue;
    if (RT_REACHED_IF("witness: none answered", kept->has_asked_all)) {
      refuse(*kept, pb::Reply::OVERLOADED);
      settled_.push_back(std::move(kept));
    } else {
      ask_all(*kept, now);
    }
  }
  std::erase(waiting_, nullptr);
}

// After OVERLOADED a caller tries the same home again, and after UNAVAILABLE another member.
void Witnesses::refuse(Kept& kept, pb::Reply::Status status) {
  replace_with_refusals(*kept.message.mutable_replies(), status, transport_);
}

void Witnesses::release(absl::FunctionRef<void(PeerId home, std::string_view replies)> take) {
  for (std::unique_ptr<Kept>& kept : settled_) {
    take(kept->home, kept->message.replies());
    kept_bytes_ -= kept->bytes;
    // A spare counts in full once it is used again, so it must leave room for others.
    if (spare_.size() < kMostSpares && spare_bytes_ + kept->bytes <= kMostKeptBytes.value() / 8) {
      spare_bytes_ += kept->bytes;
      kept->message.Clear();
      spare_.push_back(std::move(kept));
    }
  }
  settled_.clear();
}

}  // namespace roamtree::walk
