// Keeps many calls of a bulk job under way, so that all the groups work on it at once.
//
// `load`, `restore`, `dump` and `backup` divide their keys into parts, and have one call at a time
// for each part. This window is as wide as the cluster has use for, and the client's own windows
// (client/windows.h) then give each group as many of those calls as it can bear.
//
// A window belongs to the command's thread. Its client may or may not have a thread of its own.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>

#include "client/request_dates.h"
#include "roamtree/client.h"

namespace roamtree::cli {

class CallWindow {
 public:
  // Enough for 200 MB a second, in calls of 128 KiB that take 60 ms. It bounds a job's memory.
  static constexpr size_t kGreatestWidth = 96;

  // The calls that are under way when it is destroyed go on, and their results are dropped.
  explicit CallWindow(Client& client);

  size_t width() const { return width_; }
  bool has_room() const { return under_way_ < width_; }
  bool is_idle() const { return under_way_ == 0; }

  // `call` runs on the client's thread. `then` gets its result on this one, inside the next two.
  void start(RequestDates::EngineCall call, Client::Callback then);
  // Waits until at least one call has ended. The window must not be idle.
  void await_any() { collect(/*waits=*/true); }
  void take_ended() { collect(/*waits=*/false); }

 private:
  struct Mailbox;

  void collect(bool waits);

  Client& client_;
  const std::shared_ptr<Mailbox> mailbox_;
  size_t width_;
  size_t under_way_ = 0;
};

}  // namespace roamtree::cli
