#include "net/resolver.h"

#include <resolv.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <set>
#include <system_error>
#include <thread>

#include "net/fork_gate.h"

namespace roamtree::net {
namespace {

// For a thread that looks up nothing more.
std::vector<Endpoint> look_up_once(const Address& address) {
  const LookingUp looking_up;
  std::vector<Endpoint> endpoints = Endpoint::look_up_all(address);
#ifdef __GLIBC__
  // Otherwise the thread's exit does this, and takes the resolver's lock when no fork waits for it.
  if (_res.nscount != 0) res_nclose(&_res);
  // The next thread on this stack inherits the state, and must find it uninitialised.
  _res.nscount = 0;
  _res.options = 0;
#endif
  return endpoints;
}

}  // namespace

struct Resolver::Shared {
  std::mutex mutex;
  Answer answer;
  std::set<std::string> pending;
  struct Choice {
    std::string host;
    sa_family_t family = AF_UNSPEC;
    bool has_connected = false;
  };
  // For each address that has had several hosts.
  std::map<std::string, Choice> last_choice;

  // Name servers shuffle their answers, so the turns go by the hosts' numbers.
  std::optional<Endpoint> choose(const Address& address, const std::vector<Endpoint>& endpoints) {
    if (endpoints.empty()) return std::nullopt;
    if (endpoints.size() == 1) return endpoints.front();
    Choice& last = last_choice[address.to_string()];
    const auto turn = [&](const Endpoint& endpoint) {
      std::string host = endpoint.address().host;
      const bool leaves_a_working_family =
          last.has_connected && endpoint.storage.ss_family != last.family;
      const bool has_had_its_turn = host <= last.host;
      return std::tuple(leaves_a_working_family, has_had_its_turn, std::move(host));
    };
    const Endpoint chosen =
        last.host.empty() ? endpoints.front() : std::ranges::min(endpoints, {}, turn);
    last = {chosen.address().host, chosen.storage.ss_family};
    return chosen;
  }
};

Resolver::Resolver(Answer answer) : shared_(std::make_shared<Shared>()) {
  shared_->answer = std::move(answer);
}

Resolver::~Resolver() {
  const std::scoped_lock lock(shared_->mutex);
  shared_->answer = nullptr;
}

void Resolver::note_connected(const std::string& address) {
  const std::scoped_lock lock(shared_->mutex);
  const auto last = shared_->last_choice.find(address);
  if (last != shared_->last_choice.end()) last->second.has_connected = true;
}

bool Resolver::look_up(const Address& address) {
  {
    const std::scoped_lock lock(shared_->mutex);
    if (!shared_->pending.insert(address.to_string()).second) return true;
  }
  const auto task = [shared = shared_, address] {
    const std::vector<Endpoint> endpoints = look_up_once(address);
    const std::scoped_lock lock(shared->mutex);
    shared->pending.erase(address.to_string());
    if (shared->answer) shared->answer(address, shared->choose(address, endpoints));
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
