// A bound on memory that a server's node stores keep only to be quicker, shared among them and
// their threads. Who asks first gets it.
#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <utility>

namespace roamtree::store {

class Allowance {
 public:
  // One holder's part, which it gives back when it is destroyed.
  class Share {
   public:
    // With null, there is never any room.
    explicit Share(std::shared_ptr<Allowance> allowance) : allowance_(std::move(allowance)) {}
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share() { give_back(); }

    // Makes this at least `bytes`. If there is no room, returns false and changes nothing.
    bool grow_to(size_t bytes) {
      if (bytes <= bytes_) return true;
      if (allowance_ == nullptr || !allowance_->take(bytes - bytes_)) return false;
      bytes_ = bytes;
      return true;
    }
    void give_back() {
      if (bytes_ != 0) allowance_->used_bytes_ -= std::exchange(bytes_, 0);
    }

   private:
    const std::shared_ptr<Allowance> allowance_;
    size_t bytes_ = 0;
  };

  explicit Allowance(size_t max_bytes) : max_bytes_(max_bytes) {}

  size_t used_bytes() const { return used_bytes_; }

 private:
  bool take(size_t bytes) {
    size_t used = used_bytes_;
    while (used + bytes <= max_bytes_) {
      if (used_bytes_.compare_exchange_weak(used, used + bytes)) return true;
    }
    return false;
  }

  const size_t max_bytes_;
  std::atomic<size_t> used_bytes_ = 0;
};

// As in DirectorySettings. Either may be null.
struct Allowances {
  std::shared_ptr<Allowance> fingerprints;
  std::shared_ptr<Allowance> buffers;
};

}  // namespace roamtree::store
