#include "client/beginning_check.h"

#include <utility>

namespace roamtree::client {

BeginningCheck::BeginningCheck(Engine& engine, const ChangeReader& first,
                               std::function<void()> wake)
    : first_(first),
      wake_(std::move(wake)),
      second_(engine, StreamPlace(first.place().range()), {}, *this) {}

std::optional<bool> BeginningCheck::is_even() const {
  if (is_in_doubt_) return false;
  if (!second_.is_in_force()) return std::nullopt;
  if (!second_.place().is_settled()) return false;
  if (first_.place().has_reached(second_.place())) return true;
  // Its home may have been deposed.
  if (first_.has_read_to_end_since(requests_of_first_)) return false;
  return std::nullopt;
}

void BeginningCheck::progressed() {
  requests_of_first_ = first_.requests();
  if (second_.is_in_force()) second_.pause(true);
  wake_();
}

void BeginningCheck::failed(const Result& /*result*/) {
  is_in_doubt_ = true;
  wake_();
}

}  // namespace roamtree::client
