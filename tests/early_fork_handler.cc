// Uses a Client from a fork handler that was registered before the library's own, and so runs
// while the library keeps its threads still.
//
//   early_fork_handler ADDRESS prepare|parent|child|other_thread
//
// With `other_thread`, the handler waits for another thread's call, as one does that takes a lock.
// It exits with 0 if that call, and a later one in each process, was answered.
#include <pthread.h>
#include <sys/wait.h>
#include <unistd.h>

#include <string_view>
#include <thread>

#include "roamtree/client.h"

namespace {

constexpr unsigned kAlarmS = 40;

roamtree::Client* client = nullptr;
std::string_view mode;
bool has_failed = false;

void call() { has_failed |= client->get("no such seat").outcome != roamtree::Outcome::kNo; }

void prepare() {
  if (mode == "prepare") call();
  if (mode == "other_thread") std::thread(call).join();
}

void in_parent() {
  if (mode == "parent") call();
}

void in_child() {
  alarm(kAlarmS);
  if (mode == "child") call();
}

[[gnu::constructor(101)]] void register_early() { pthread_atfork(prepare, in_parent, in_child); }

}  // namespace

int main(int /*argc*/, char** argv) {
  alarm(kAlarmS);
  roamtree::Client own({.cluster = {argv[1]}, .timeout = std::chrono::seconds(kAlarmS)});
  client = &own;
  mode = argv[2];
  call();
  const pid_t child = fork();
  call();
  if (child == 0) _exit(has_failed ? 1 : 0);
  int status = 0;
  return waitpid(child, &status, 0) == child && status == 0 && !has_failed ? 0 : 1;
}
