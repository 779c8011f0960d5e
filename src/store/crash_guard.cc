#include "store/crash_guard.h"

#include <csetjmp>
#include <csignal>
#include <mutex>

namespace roamtree::store {
namespace {

thread_local sigjmp_buf* volatile jump_target = nullptr;

template <int kSignal>
void catch_signal() {
  static struct sigaction previous;
  struct sigaction ours {};
  ours.sa_flags = SA_SIGINFO | SA_ONSTACK;
  ours.sa_sigaction = [](int, siginfo_t* info, void* context) {
    // Restoring the mask here, and not in the jump, saves every guard a system call.
    pthread_sigmask(SIG_SETMASK, &static_cast<ucontext_t*>(context)->uc_sigmask, nullptr);
    const bool is_fault = info->si_code > 0;
    if (is_fault) abandon_guarded_work();
    sigaction(kSignal, &previous, nullptr);
    // A fault happens again by itself, once this returns.
    if (!is_fault) raise(kSignal);
  };
  sigaction(kSignal, &ours, &previous);
}

}  // namespace

bool run_guarded(absl::FunctionRef<void()> work) {
  static std::once_flag installed;
  std::call_once(installed, [] {
    catch_signal<SIGBUS>();
    catch_signal<SIGSEGV>();
  });

  sigjmp_buf here;
  if (sigsetjmp(here, 0) != 0) {
    jump_target = nullptr;
    return false;
  }
  jump_target = &here;
  work();
  jump_target = nullptr;
  return true;
}

void abandon_guarded_work() {
  if (jump_target != nullptr) siglongjmp(*jump_target, 1);
}

}  // namespace roamtree::store
