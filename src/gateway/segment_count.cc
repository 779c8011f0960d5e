#include "gateway/segment_count.h"

// The C library's tcp_info lacks the count.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

namespace roamtree::gateway {

std::optional<Duration> SegmentCount::age_of_last_read(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return std::nullopt;
  const bool is_known = reads_ > 0 && info.tcpi_data_segs_in - segments_ == reads_;
  if (int unread = 0; ioctl(socket, FIONREAD, &unread) == 0 && unread == 0) {
    segments_ = info.tcpi_data_segs_in;
    reads_ = 0;
  }
  if (!is_known) return std::nullopt;
  return 1ms * info.tcpi_last_data_recv;
}

}  // namespace roamtree::gateway
