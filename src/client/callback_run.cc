#include "client/callback_run.h"

#include <utility>

namespace roamtree {
namespace {

constinit thread_local int open_runs = 0;
using Ending = void (*)();
constinit thread_local Ending end_of_run = nullptr;

}  // namespace

CallbackRun::CallbackRun() { open_runs++; }

CallbackRun::~CallbackRun() {
  if (--open_runs == 0 && end_of_run != nullptr) std::exchange(end_of_run, nullptr)();
}

void CallbackRun::end_with(void (*last)()) {
  if (open_runs == 0) return last();
  end_of_run = last;
}

}  // namespace roamtree
