#include "walk/witness_questions.h"

#include <algorithm>

namespace roamtree::walk {
namespace {

// A slower witness is far or overworked, and the home, whose packets it takes first, does better.
// This is also well within the 100 ms for which an answer that shows a hold is good.
constexpr Duration kLongestDelay = 25ms;
constexpr Duration kLeastPatience = 1ms;
// The usual delay is an average over about this many answers.
constexpr int kMemory = 8;
// A program that makes only a few calls opens no link for a witness.
constexpr int kTurnsBeforeProbing = 8;
constexpr Duration kProbeInterval = 500ms;

}  // namespace

void WitnessQuestions::ask(PeerId server, GroupId group, Instant now) {
  std::vector<Question>& open = servers_[server].open;
  if (std::ranges::count(unsent_, server) == 0) {
    unsent_.push_back(server);
    if (open.size() == kMostOpenQuestions) open.erase(open.begin());
    open.push_back({.flush = transport_.next_flush(), .asked_at = now});
    // This schedules its packet, which makes the server the first choice for other groups.
    transport_.to(server);
  }
  open.back().groups.push_back(group);
}

void WitnessQuestions::send() {
  if (!unsent_.empty() && salt_ == 0) salt_ = random_.next();
  for (const PeerId server : unsent_) {
    Question& question = servers_[server].open.back();
    pb::WitnessQuestion& message = *transport_.to(server).add_witness_questions();
    message.set_nonce(question.nonce.emplace(salt_ + question.flush));
    for (const GroupId group : question.groups) message.add_groups(raw(group));
  }
  unsent_.clear();
}

std::optional<WitnessQuestions::Question> WitnessQuestions::close(PeerId server,
                                                                  const pb::WitnessAnswer& answer,
                                                                  Instant now) {
  const auto found = servers_.find(server);
  if (found == servers_.end()) return std::nullopt;
  std::vector<Question>& open = found->second.open;
  const auto answered = std::ranges::find(open, std::optional(answer.nonce()), &Question::nonce);
  if (answered == open.end() || std::ssize(answered->groups) != answer.digests_size()) {
    return std::nullopt;
  }
  Question question = std::move(*answered);
  open.erase(open.begin(), answered + 1);

  Duration& delay = found->second.delay;
  const Duration took = std::min(now - question.asked_at, 2 * kLongestDelay);
  delay = delay > kLongestDelay ? took : delay + (took - delay) / kMemory;
  return question;
}

std::optional<Duration> WitnessQuestions::delay_of(PeerId server, Instant now) const {
  const auto found = servers_.find(server);
  if (found == servers_.end() || found->second.delay > kLongestDelay) return std::nullopt;
  const Server& known = found->second;
  const bool is_late = !known.open.empty() &&
                       now - known.open.front().asked_at > known.delay + patience(known.delay);
  if (is_late || !transport_.has_link(server)) return std::nullopt;
  return known.delay;
}

Duration WitnessQuestions::patience(Duration delay) { return std::max(delay, kLeastPatience); }

void WitnessQuestions::probe(PeerId server, GroupId group, Instant now) {
  Server& known = servers_[server];
  known.times_wanted = std::min(known.times_wanted + 1, kTurnsBeforeProbing);
  if (known.times_wanted < kTurnsBeforeProbing || now < known.probe_at) return;
  known.probe_at = now + kProbeInterval;
  if (!transport_.is_down(server)) ask(server, group, now);
}

}  // namespace roamtree::walk
