#include "net/resolver.h"

#include <resolv.h>

#include <mutex>
#include <set>
#include <system_error>
#include <thread>

#include "net/fork_gate.h"

namespace roamtree::net {
namespace {

// For a thread that looks up nothing more.
std::optional<Endpoint> look_up_once(const Address& address) {
  const LookingUp looking_up;
  const std::optional<Endpoint> endpoint = Endpoint::look_up(address);
#ifdef __GLIBC__
  // Otherwise the thread's exit does this, and takes the resolver's lock when no fork waits for it.
  if (_res.nscount != 0) res_nclose(&_res);
  _res.nscount = 0;
#endif
  return endpoint;
}

}  // namespace

struct Resolver::Shared {
  std::mutex mutex;
  Answer answer;
  std::set<std::string> pending;
};

Resolver::Resolver(Answer answer) : shared_(std::make_shared<Shared>()) {
  shared_->answer = std::move(answer);
}

Resolver::~Resolver() {
  const std::scoped_lock lock(shared_->mutex);
  shared_->answer = nullptr;
}

bool Resolver::look_up(const Address& address) {
  {
    const std::scoped_lock lock(shared_->mutex);
    if (!shared_->pending.insert(address.to_string()).second) return true;
  }
  const auto task = [shared = shared_, address] {
    const std::optional<Endpoint> endpoint = look_up_once(address);
    const std::scoped_lock lock(shared->mutex);
    shared->pending.erase(address.to_string());
    if (shared->answer) shared->answer(address, endpoint);
  };
  try {
    std::thread(task).detach();
    return true;
  } catch (const std::system_error&) {
    const std::scoped_lock lock(shared_->mutex);
    shared_->pending.erase(address.to_string());
    return false;
  }
}

}  // namespace roamtree::net
