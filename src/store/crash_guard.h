// Turns a crash inside LMDB into an error.
//
// LMDB reads through a memory map, so a sector that goes bad or a file that is cut short under a
// running server arrives as SIGBUS, and a page that goes bad as SIGSEGV or a failed assertion.
// Faults anywhere else go to whoever handled them before.
#pragma once

#include <absl/functional/function_ref.h>

namespace roamtree::store {

// Runs `work`, and returns false if it faulted. A fault leaves `work` by a long jump, so it must
// hold nothing that has a destructor, and what it was changing must not be touched again. Calls do
// not nest.
bool run_guarded(absl::FunctionRef<void()> work);

// Leaves the `run_guarded` that this thread is in, as a fault would. Returns if the thread is in
// none.
void abandon_guarded_work();

}  // namespace roamtree::store
