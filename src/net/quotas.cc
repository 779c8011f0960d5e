#include "net/quotas.h"

#include <utility>

namespace roamtree::net {

Quotas::Share Quotas::admit(const std::string& host) {
  Hosts::value_type& entry = *hosts_.try_emplace(host).first;
  Use& use = entry.second;
  if (use.links >= settings_.max_links || use.handshakes >= settings_.max_handshakes) return {};
  use.links++;
  use.handshakes++;
  handshakes_++;
  Share share;
  share.quotas_ = this;
  share.host_ = &entry;
  share.in_handshake_ = true;
  return share;
}

Quotas::Share::~Share() {
  if (host_ == nullptr) return;
  end_handshake();
  hold(0);
  if (--host_->second.links == 0) quotas_->hosts_.erase(quotas_->hosts_.find(host_->first));
}

void Quotas::Share::end_handshake() {
  if (!std::exchange(in_handshake_, false)) return;
  host_->second.handshakes--;
  quotas_->handshakes_--;
}

void Quotas::Share::swap(Share& other) noexcept {
  std::swap(quotas_, other.quotas_);
  std::swap(host_, other.host_);
  std::swap(held_bytes_, other.held_bytes_);
  std::swap(in_handshake_, other.in_handshake_);
}

bool Quotas::Share::change_held(size_t bytes) {
  if (host_ == nullptr) return true;
  const size_t before = std::exchange(held_bytes_, bytes);
  host_->second.held_bytes += bytes - before;
  quotas_->held_bytes_ += bytes - before;
  return bytes < before || (!is_host_over_limit() &&
                            quotas_->held_bytes_ <= quotas_->settings_.max_held_bytes_in_all);
}

}  // namespace roamtree::net
