// Cancels an object's callbacks when it is destroyed.
#pragma once

#include <memory>
#include <utility>

namespace roamtree::store {

class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  // Wraps `callback` so that it does nothing once this Lifetime is gone. The wrapper must be called
  // on the thread that destroys the Lifetime.
  template <typename Callback>
  auto guard(Callback callback) const {
    return [alive = std::weak_ptr(token_), callback = std::move(callback)](auto&&... args) mutable {
      if (!alive.expired()) callback(std::forward<decltype(args)>(args)...);
    };
  }

 private:
  std::shared_ptr<const bool> token_ = std::make_shared<const bool>();
};

}  // namespace roamtree::store
