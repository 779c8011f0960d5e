// A bound on memory that a server's node stores keep only to be quicker, shared among them and
// their threads. Who asks first gets it.
#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <span>
#include <utility>
#include <vector>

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

// The entries of one page of a store's table, kept in memory while an allowance has room. Any
// thread may fill it, but only the first does.
template <typename Entry>
class KeptVector {
 public:
  explicit KeptVector(std::shared_ptr<Allowance> allowance) : share_(std::move(allowance)) {}

  // Null if there are none.
  const std::vector<Entry>* get() const { return is_filled_ ? &entries_ : nullptr; }
  // Does nothing if the allowance has no room.
  void offer(std::span<const Entry> entries) {
    // Most pages are nearly full, and the allocator rounds those up.
    constexpr size_t kChargedBytes = 4096;
    if (is_claimed_.exchange(true)) return;
    if (!share_.grow_to(kChargedBytes)) {
      is_claimed_ = false;
      return;
    }
    entries_.assign(entries.begin(), entries.end());
    is_filled_ = true;
  }

 private:
  std::atomic<bool> is_claimed_ = false;
  std::atomic<bool> is_filled_ = false;
  std::vector<Entry> entries_;
  Allowance::Share share_;
};

// The first two are as in DirectorySettings. Any may be null.
struct Allowances {
  std::shared_ptr<Allowance> fingerprints;
  std::shared_ptr<Allowance> buffers;
  // This one has no bound. It counts what page files cannot do without: their maps.
  std::shared_ptr<Allowance> maps;
};

}  // namespace roamtree::store
