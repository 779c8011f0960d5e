// What the calls that end in a Result share.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "client/call.h"

namespace roamtree::client {

// Each returns a sentence on what is wrong with its arguments, or "".
std::string key_error(std::string_view key);
std::string row_error(std::string_view key, std::string_view value);
std::string range_error(std::string_view from, std::string_view to);
std::string ttl_error(std::optional<std::chrono::milliseconds> ttl);

class ResultCall : public Call {
 public:
  explicit ResultCall(Client::Callback done) : done_(std::move(done)) {}

  Next take(pb::Reply& reply) override {
    if (reply.has_value()) result_.value = std::move(*reply.mutable_value());
    result_.expires_at = expires_at(reply.expiry_ms());
    return Next::kFinish;
  }

  void set_ttl(std::chrono::milliseconds ttl) override { result_.ttl = ttl; }

  void finish(Outcome outcome, std::string message) override {
    result_.outcome = outcome;
    result_.message = std::move(message);
    done_(std::move(result_));
  }

 protected:
  Result result_;

 private:
  Client::Callback done_;
};

}  // namespace roamtree::client
