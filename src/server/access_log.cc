#include "server/access_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/keys.h"

namespace roamtree::server {
namespace {

// Any more callers in one period share an allowance.
constexpr size_t kMostCallers = 50;
constexpr std::string_view kOtherCallers = "other callers";

// Empty unless the message is a command that changes the cluster.
std::string command_in(const pb::ControlMessage& message) {
  switch (message.body_case()) {
    case pb::ControlMessage::kInitRequest:
      return "init";
    case pb::ControlMessage::kDrainRequest: {
      constexpr size_t kLongestAddress = 300;
      return "drain " + escape(message.drain_request().address().substr(0, kLongestAddress));
    }
    case pb::ControlMessage::kReplicasRequest:
      return fmt::format("replicas {}", message.replicas_request().replicas());
    case pb::ControlMessage::kResetTime:
      return "reset-time";
    case pb::ControlMessage::kSetTopology:
      return "topology";
    case pb::ControlMessage::kRescue:
    case pb::ControlMessage::kSalvageRequest:
      return "rescue";
    default:
      return "";
  }
}

}  // namespace

void AccessLog::note_refusal(std::string_view caller, std::string_view deed) {
  if (should_write(caller, deed)) {
    spdlog::warn("Refused {}, which may not {}.", escape(caller), deed);
  }
}

void AccessLog::note_command(std::string_view caller, const pb::ControlMessage& message) {
  const std::string command = command_in(message);
  if (!command.empty() && !caller.empty() && should_write(caller, command)) {
    spdlog::info("Command from {}: {}.", escape(caller), command);
  }
}

void AccessLog::turn(Instant now) {
  if (by_caller_.empty()) period_began_ = now;
  if (now - period_began_ < kPeriod) return;
  for (const auto& [caller, lines] : by_caller_) {
    if (lines.left_out == 0) continue;
    spdlog::warn("Left out {} more refusals or commands of {}.", lines.left_out, escape(caller));
  }
  by_caller_.clear();
}

bool AccessLog::should_write(std::string_view caller, std::string_view text) {
  std::string name(caller);
  if (by_caller_.size() >= kMostCallers && !by_caller_.contains(name)) name = kOtherCallers;
  Lines& lines = by_caller_[name];
  if (std::ranges::count(lines.written, text) != 0) return false;
  if (lines.written.size() == kMostLinesOfCaller) {
    lines.left_out++;
    return false;
  }
  lines.written.emplace_back(text);
  return true;
}

}  // namespace roamtree::server
