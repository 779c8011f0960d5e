#include "admin/survey.h"

#include <algorithm>

#include "balance/layout.h"

namespace roamtree::admin {

Survey::Survey(const AdminSettings& settings, const Clock& clock, const Network& network,
               net::Transport& transport)
    : settings_(settings),
      clock_(clock),
      network_(network),
      transport_(transport),
      began_(clock.now()) {}

void Survey::receive(PeerId from, const pb::ControlMessage& message) {
  if (message.has_server_status() && asked_at_) {
    answers_[from] = message.server_status();
    if (message.server_status().directory_version() > newest_version_) {
      newest_version_ = message.server_status().directory_version();
      ask_for_directory(from);
    }
  } else if (message.has_directory_answer()) {
    const pb::Directory& offered = message.directory_answer().directory();
    if (!found_cluster()) {
      choice_.note_answer(transport_.dialled_address(), offered.cluster());
      choice_.note_directory(offered);
      choice_.note_failed_links(transport_);
      if (offered.cluster() != choice_.chosen()) return;
    }
    if (offered.version() <= directory_.version() || !balance::is_well_formed(offered)) return;
    directory_ = offered;
    newest_version_ = std::max(newest_version_, offered.version());
    transport_.set_cluster(offered.cluster());
    ask_for_statuses();
  }
}

void Survey::ask_for_activity(uint32_t seconds, uint32_t most_keys) {
  // A survey of activity is not a command with a timeout, and its first round may come long after
  // the Survey was made.
  first_due_ = kNever;
  activity_seconds_ = seconds;
  most_keys_per_second_ = most_keys / seconds;
}

void Survey::ask() {
  if (found_cluster()) return ask_for_statuses();
  for (const std::string& address : settings_.cluster) {
    ask_for_directory(transport_.introduce(address));
  }
}

std::optional<ClusterStatus> Survey::conclude() {
  if (!found_cluster()) choice_.note_failed_links(transport_);
  if (!asked_at_) return std::nullopt;
  const bool held_up = is_held_up();
  bool complete = directory_.version() == newest_version_;
  for (const pb::Directory::Server& server : directory_.servers()) {
    const PeerId id = server_id(server.address());
    if (transport_.is_down(id)) unreachable_.insert(id);
    complete = complete && (answers_.contains(id) || (!held_up && unreachable_.contains(id)));
  }
  Instant due = *asked_at_ + settings_.answer_timeout + (own_time() - own_time_when_asked_);
  if (!held_up) due = std::min(due, first_due_);
  if (!complete && clock_.now() < due) return std::nullopt;
  asked_at_.reset();
  first_due_ = kNever;
  newest_version_ = directory_.version();
  last_answers_ = std::exchange(answers_, {});
  return summarise(directory_, last_answers_);
}

bool Survey::found_no_cluster() const {
  if (found_cluster()) return false;
  return choice_.is_disputed() ||
         (choice_.finds_only_free_servers() &&
          (choice_.have_all_answered() || clock_.now() >= began_ + settings_.answer_timeout));
}

bool Survey::is_held_up() const {
  return asked_at_ && own_time() - own_time_when_asked_ >= settings_.answer_timeout;
}

Duration Survey::own_time() const {
  const LoopTimes times = network_.loop_times();
  const Duration this_turn = times.turn_began == kNever ? 0ns : clock_.now() - times.turn_began;
  return times.busy + this_turn + times.lateness;
}

void Survey::ask_for_directory(PeerId server) {
  transport_.to(server).add_control()->mutable_directory_query()->set_known_version(
      directory_.version());
}

void Survey::ask_for_statuses() {
  if (!asked_at_) {
    asked_at_ = clock_.now();
    own_time_when_asked_ = own_time();
    unreachable_.clear();
  }
  pb::StatusQuery query;
  if (activity_seconds_ > 0) {
    query.mutable_activity()->set_seconds(activity_seconds_);
    query.mutable_activity()->set_keys_per_second(most_keys_per_second_ /
                                                  std::max(directory_.servers_size(), 1));
  }
  for (const pb::Directory::Server& server : directory_.servers()) {
    const PeerId id = transport_.introduce(server.address());
    if (!answers_.contains(id)) *transport_.to(id).add_control()->mutable_status_query() = query;
  }
}

}  // namespace roamtree::admin
