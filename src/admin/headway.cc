#include "admin/headway.h"

#include <utility>

namespace roamtree::admin {
namespace {

constexpr int kSetbacksExcused = 2;

}  // namespace

bool Headway::note_done(int64_t done) {
  if (!best_ || done > *best_) {
    best_ = done;
    is_set_back_ = false;
    return true;
  }
  if (done == *best_) return false;
  if (!std::exchange(is_set_back_, true)) setbacks_++;
  if (setbacks_ <= kSetbacksExcused) best_ = done;
  return false;
}

}  // namespace roamtree::admin
