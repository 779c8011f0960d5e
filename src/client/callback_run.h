// A run of callbacks that one thread makes with nothing long in between, such as those for the
// answers in one packet. A callback that hands its result to another thread can leave the waking of
// that thread to the end of the run, and so wakes it once.
#pragma once

namespace roamtree {

class CallbackRun {
 public:
  // Runs may nest, and then only the outermost counts.
  CallbackRun();
  ~CallbackRun();
  CallbackRun(const CallbackRun&) = delete;
  CallbackRun& operator=(const CallbackRun&) = delete;

  // Has `last` called once at the end of this thread's run, or now if it is in none. All callers
  // must give the same function.
  static void end_with(void (*last)());
};

}  // namespace roamtree
