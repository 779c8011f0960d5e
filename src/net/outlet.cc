#include "net/outlet.h"

#include <utility>

#include "base/check.h"

namespace roamtree::net {
namespace {

void drop_start(std::string& bytes, size_t count) {
  bytes.erase(0, count);
  if (bytes.empty()) bytes.shrink_to_fit();
}

}  // namespace

void Outlet::finish() {
  const std::scoped_lock lock(mutex_);
  write({});
}

void Outlet::close() {
  const std::scoped_lock lock(mutex_);
  write({});
  has_failed_ = true;
}

size_t Outlet::write(std::string_view bytes) {
  if (backlog() > 0) drop_start(left_, take(left_));
  const size_t taken = left_.empty() && encrypted_.empty() ? take(bytes) : 0;
  backlog_.store(left_.size() + encrypted_.size(), std::memory_order_relaxed);
  return taken;
}

void Outlet::leave(std::string bytes) {
  RT_CHECK(backlog() == 0);
  left_ = std::move(bytes);
  backlog_.store(left_.size(), std::memory_order_relaxed);
}

size_t Outlet::take(std::string_view bytes) {
  if (tls_ == nullptr) return transmit(bytes);
  size_t taken = 0;
  while (transmit_encrypted() && taken < bytes.size()) {
    const std::string_view piece = bytes.substr(taken, kMostBytesAtOnce);
    const auto lock = lock_session();
    has_failed_ = !tls_->fault().empty() || !tls_->encrypt(piece);
    encrypted_ = tls_->take_output();
    taken += piece.size();
  }
  return taken;
}

// Returns whether more may be encrypted.
bool Outlet::transmit_encrypted() {
  if (!encrypted_.empty()) drop_start(encrypted_, transmit(encrypted_));
  return encrypted_.empty() && !has_failed_;
}

size_t Outlet::transmit(std::string_view bytes) {
  if (bytes.empty() || has_failed_) return 0;
  const std::optional<size_t> sent = send_some(socket_, bytes);
  has_failed_ = !sent;
  return sent.value_or(0);
}

}  // namespace roamtree::net
