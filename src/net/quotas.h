// Limits the links, handshakes and memory that each host that dials in may take of this process,
// with TLS or without.
//
// Every accepted link has a Share, which gives back all that it took when it is destroyed. The
// Quotas must outlive their shares, and belong to one thread.
#pragma once

#include <absl/container/node_hash_map.h>

#include <cstddef>
#include <string>

namespace roamtree::net {

struct QuotaSettings {
  // A fifth of all that a server takes, and ten times the clients of the largest benchmark.
  size_t max_links = 4096;
  // Room for all the clients of a large machine to start at once.
  size_t max_handshakes = 512;
  // The bytes held in a host's unfinished frames and unread replies. This leaves room for a few
  // links at their own limits.
  size_t max_held_bytes = 256 << 20;
  // The same for all hosts together.
  size_t max_held_bytes_in_all = 512 << 20;
};

class Quotas {
 public:
  class Share;

  explicit Quotas(const QuotaSettings& settings) : settings_(settings) {}

  // Empty if the host has too many links or handshakes already.
  Share admit(const std::string& host);
  // The handshakes under way, with all hosts.
  size_t handshakes() const { return handshakes_; }

 private:
  struct Use {
    size_t links = 0;
    size_t handshakes = 0;
    size_t held_bytes = 0;
  };
  using Hosts = absl::node_hash_map<std::string, Use>;

  const QuotaSettings settings_;
  Hosts hosts_;
  size_t handshakes_ = 0;
  size_t held_bytes_ = 0;
};

class Quotas::Share {
 public:
  // An empty share is counted nowhere, and has no limit.
  Share() = default;
  Share(Share&& other) noexcept { swap(other); }
  Share& operator=(Share&& other) noexcept {
    swap(other);
    return *this;
  }
  ~Share();

  explicit operator bool() const { return host_ != nullptr; }
  bool is_of_same_host(const Share& other) const { return host_ == other.host_; }
  bool is_in_handshake() const { return in_handshake_; }
  size_t handshakes_of_host() const { return host_->second.handshakes; }
  void end_handshake();

  size_t held_bytes() const { return held_bytes_; }
  // Sets how many bytes this link holds. Returns false if that has grown, and has left the host, or
  // all hosts together, over the limit.
  bool hold(size_t bytes) { return bytes == held_bytes_ || change_held(bytes); }
  bool is_host_over_limit() const {
    return host_->second.held_bytes > quotas_->settings_.max_held_bytes;
  }

 private:
  friend Quotas;

  void swap(Share& other) noexcept;
  bool change_held(size_t bytes);

  Quotas* quotas_ = nullptr;
  Hosts::value_type* host_ = nullptr;
  size_t held_bytes_ = 0;
  bool in_handshake_ = false;
};

}  // namespace roamtree::net
