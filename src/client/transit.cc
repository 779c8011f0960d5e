#include "client/transit.h"

#include <algorithm>

#include "walk/distance.h"

namespace roamtree::client {

bool Transit::note_reply(PeerId server, Instant asked_at, bool is_result_of_read, Instant now) {
  Replies& replies = replies_[server];
  replies.asked_at = std::max(replies.asked_at, asked_at);
  // Unless it waits for distant servers, a home keeps a read for half of an attempt's timeout.
  const Duration excess = now - asked_at - attempt_timeout_ * 3 / 4;
  if (!is_result_of_read || excess < 0ns ||
      excess < transport_.round_trip_to(server) + walk::time_between_servers(transport_, server)) {
    return false;
  }
  replies.late_at = now;
  return true;
}

Duration Transit::time_since_progress(PeerId server, Instant asked_at, Instant now) const {
  if (server != kNobody) return on_link_to(server, asked_at, now);
  Duration least = Duration::max();
  for (const PeerId any : directory_.servers()) {
    least = std::min(least, on_link_to(any, asked_at, now));
  }
  return least;
}

Duration Transit::time_since_progress(const Windows::Window& window, Instant asked_at,
                                      Instant now) const {
  const bool is_late = window.answered_at - window.asked_at >= attempt_timeout_ / 2;
  const bool is_overtaken = window.asked_at > asked_at + attempt_timeout_ / 2;
  return is_late && !is_overtaken ? now - window.answered_at : Duration::max();
}

bool Transit::is_mid_packet(PeerId server) const {
  const auto is_arriving = [this](PeerId from) { return transport_.arriving_bytes(from) > 0; };
  return server != kNobody ? is_arriving(server)
                           : std::ranges::any_of(directory_.servers(), is_arriving);
}

Duration Transit::on_link_to(PeerId server, Instant asked_at, Instant now) const {
  const auto found = replies_.find(server);
  const Replies replies = found != replies_.end() ? found->second : Replies{};
  if (replies.asked_at > asked_at + attempt_timeout_ / 2) return Duration::max();
  return std::min(transport_.time_since_transfer(server),
                  replies.late_at ? now - *replies.late_at : Duration::max());
}

}  // namespace roamtree::client
