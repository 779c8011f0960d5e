#include "client/stamped_lookups.h"

#include "client/client_impl.h"

namespace roamtree {

void StampedLookups::start(Client& client, Timeout timeout, Client::Callback done) {
  const auto start_all = [this, timeout](client::Engine& engine, Client::Callback after_all) {
    missing_ = lookups.size();
    done_ = std::move(after_all);
    for (Lookup& lookup : lookups) {
      engine.get_stamped(lookup.key, {.timeout = timeout},
                         [this, &lookup](Result result) { take(lookup, std::move(result)); });
    }
  };
  client.impl_->post(std::move(done), start_all);
}

void StampedLookups::take(Lookup& lookup, Result result) {
  if (result.outcome > Outcome::kNo) {
    outcome_ = std::move(result);
  } else {
    lookup.value = std::move(result.value);
    lookup.stamp = result.count;
  }
  if (--missing_ == 0) std::exchange(done_, nullptr)(std::exchange(outcome_, {}));
}

}  // namespace roamtree
