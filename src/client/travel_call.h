// What the calls for a claim, a take and a delete-range share: the place that the operation has
// reached, and the request ID that all its visits carry (walk/travel.h).
#pragma once

#include <optional>
#include <string>

#include "client/result_call.h"
#include "proto/travel.pb.h"

namespace roamtree::client {

class TravelCall : public ResultCall {
 public:
  void describe(pb::Continuation& continuation) const override;
  Next take(pb::Reply& reply) override;
  void finish(Outcome outcome, std::string message) override;

  bool wants_request_id() const override { return makes_request_id_ && !given_id_; }
  void set_request_id(const RequestId& id) override;
  bool keeps_request_id() const override { return made_id_ && place().visits() > 0; }
  void switch_to_request_id() override { makes_request_id_ = true; }
  bool renews_deadline() const override { return false; }
  bool should_give_up() const override { return may_be_given_up() && should_give_up_(); }
  bool may_be_given_up() const override { return should_give_up_ != nullptr; }

 protected:
  TravelCall(pb::Write::Kind kind, const auto& options, Client::Callback done)
      : ResultCall(std::move(done)),
        kind_(kind),
        given_id_(options.request_id),
        should_give_up_(options.should_give_up),
        returns_request_id_(options.make_request_id),
        makes_request_id_(options.make_request_id) {}

  const pb::Place& place() const { return travel_.place(); }
  void report(Outcome outcome, std::string message) {
    ResultCall::finish(outcome, std::move(message));
  }
  // Fills in the request ID for the present visit.
  void identify(pb::Write& write) const;
  // Goes to the operation's first place.
  virtual void restart() = 0;
  // Goes to a later place. Returns false if nothing is left there.
  virtual bool go_to(const pb::Place& next);
  // Takes the result of the visit that ended the operation.
  virtual void conclude(const pb::Visit& /*visit*/, const pb::Reply& /*reply*/) {}

  // The present visit.
  pb::Travel travel_;
  // A claim's packed steps.
  std::string steps_;

 private:
  const pb::Write::Kind kind_;
  const std::optional<RequestId> given_id_;
  const std::function<bool()> should_give_up_;
  const bool returns_request_id_;
  bool makes_request_id_;
  std::optional<RequestId> made_id_;
};

}  // namespace roamtree::client
