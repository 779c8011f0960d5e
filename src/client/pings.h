// The calls to Client::ping that have not ended. A ping sends nothing of its own: it waits until
// Discovery has had a recent answer, so any number of pings cost the servers one query a second.
#pragma once

#include <map>
#include <string>

#include "client/callback_guard.h"
#include "client/discovery.h"
#include "roamtree/client.h"

namespace roamtree::client {

class Pings {
 public:
  // Unless `input_error` is empty, every ping ends in kBadInput with that sentence.
  Pings(Discovery& discovery, const std::string& input_error, const CallbackGuard& guard)
      : discovery_(discovery), input_error_(input_error), guard_(guard) {}

  void add(Instant deadline, Client::Callback done) { waiting_.emplace(deadline, std::move(done)); }
  size_t size() const { return waiting_.size(); }

  // Ends every ping if the outcome is known, and otherwise those whose deadlines have come.
  void finish_due(Instant now);
  // Has Discovery ask for those that still wait, and returns when `finish_due` is next needed.
  Instant turn();

 private:
  bool is_decided() const { return !input_error_.empty() || discovery_.is_in_contact(); }

  Discovery& discovery_;
  const std::string& input_error_;
  const CallbackGuard& guard_;
  std::multimap<Instant, Client::Callback> waiting_;
};

}  // namespace roamtree::client
