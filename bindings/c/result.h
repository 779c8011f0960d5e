// A result of the C interface: the C++ library's own, with a C struct that points into it. No key
// or value is copied. This is the only file of the bindings that knows how a scan's rows are held.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "roamtree/c.h"
#include "roamtree/client.h"

namespace roamtree::c {

class OwnedResult : public roamtree_result {
 public:
  OwnedResult(uint64_t callers_tag, Result result, std::vector<Step> steps = {})
      : roamtree_result{.tag = callers_tag}, result_(std::move(result)), steps_(std::move(steps)) {
    outcome = static_cast<int32_t>(result_.outcome);
    message = result_.message.c_str();
    if (result_.value) {
      value_ = view_of(*result_.value);
      value = &value_;
    }
    expires_at_ms = unix_ms(result_.expires_at);
    if (result_.ttl) ttl_ms = result_.ttl->count();
    if (result_.request_id) {
      request_id_ = result_.request_id->to_string();
      request_id = request_id_.c_str();
    }
    ended_rows = result_.ended_rows;
    if (!result_.row_steps.empty()) row_steps = result_.row_steps.data();
    failed_step = result_.failed_step;
    count = result_.count;
    point_at_rows();
    point_at_path();
  }

  OwnedResult(uint64_t callers_tag, Watched watched)
      : OwnedResult(callers_tag, std::move(watched.result)) {
    if (!result_.ok()) return;
    in_force = watched.in_force ? 1 : 0;
    is_instant = watched.is_instant ? 1 : 0;
    watched_ =
        std::make_unique<OfWatch>(OfWatch{std::move(watched.changes), std::move(watched.token)});
    point_at_changes();
  }

  // It points into itself.
  OwnedResult(const OwnedResult&) = delete;
  OwnedResult& operator=(const OwnedResult&) = delete;

 private:
  struct OfWatch {
    std::vector<KeyChange> changes;
    std::string token;
    std::vector<roamtree_change> views;
    std::vector<roamtree_bytes> previous;
  };

  static roamtree_bytes view_of(std::string_view bytes) { return {bytes.data(), bytes.size()}; }
  static int64_t unix_ms(std::optional<WallTime> time) {
    return time ? time->time_since_epoch().count() : 0;
  }

  void point_at_rows() {
    rows_.reserve(result_.rows.size());
    for (const auto& row : result_.rows) {
      rows_.push_back({view_of(row.key), view_of(row.value), unix_ms(row.expires_at)});
    }
    rows = rows_.data();
    row_count = rows_.size();
  }

  void point_at_path() {
    for (const Step& step : steps_) {
      path_.push_back(
          {step.node.c_str(), step.where.c_str(), step.move.c_str(), step.why.c_str(), step.group});
    }
    path = path_.data();
    path_length = path_.size();
  }

  void point_at_changes() {
    static_assert(static_cast<int>(KeyChange::Kind::kEraseRange) == ROAMTREE_CHANGE_DELETE_RANGE);
    watched_->previous.reserve(watched_->changes.size());
    for (const KeyChange& change : watched_->changes) {
      watched_->views.push_back(
          {static_cast<int32_t>(change.kind),
           {view_of(change.key), view_of(change.value), unix_ms(change.expires_at)},
           view_of(change.to),
           change.previous ? &watched_->previous.emplace_back(view_of(*change.previous))
                           : nullptr});
    }
    changes = watched_->views.data();
    change_count = watched_->views.size();
    token = watched_->token.c_str();
  }

  const Result result_;
  const std::vector<Step> steps_;
  roamtree_bytes value_{};
  std::string request_id_;
  std::vector<roamtree_row> rows_;
  std::vector<roamtree_path_step> path_;
  std::unique_ptr<OfWatch> watched_;
};

}  // namespace roamtree::c
