// How a caller that stops waiting says so, for the C interface and the command.
//
// A write whose caller has stopped waiting must not take effect after that caller's later calls. So
// every way to stop waiting ends the call in Engine::give_up, before a later call is launched, and
// that has the write cancelled (abandoned_writes.h). The ways are:
//
//  - The call's deadline passes, or its `should_give_up` returns true.
//  - The caller gives up its label, as Python does for a cancelled task and at Ctrl-C.
//  - The client is closed, or a signal stops the command. Later calls then come from another
//    client, so this one first waits for its cancellations, though not for ever (runner.h).
//  - The process is killed. Its connections are reset, so what has not been read is dropped.
#pragma once

#include <cstdint>
#include <utility>

#include "roamtree/client.h"

namespace roamtree {

struct GivingUp {
  // A caller's own name for a call, such as a queue and a tag. Several calls may share one.
  using Label = std::pair<const void*, uint64_t>;

  // Labels the asynchronous calls that this thread begins from now on. An empty label is none.
  static void set_label(Label label);
  static Label label();
  // Gives up the calls that have been begun with this label, and returns at once.
  static void give_up(Client& client, Label label);
  // Has the client's own thread end all calls as its destructor would, and then call `last`. This
  // is safe in a signal handler.
  static void give_up_all(Client& client, void (*last)());
};

}  // namespace roamtree
