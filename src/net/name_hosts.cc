#include "net/name_hosts.h"

#include <set>
#include <system_error>
#include <thread>

#include "net/address.h"

namespace roamtree::net {
namespace {

std::vector<std::string> hosts_of(const std::string& address) {
  const std::optional<Address> parsed = Address::parse(address);
  if (!parsed) return {};
  std::set<std::string> hosts;
  for (const Endpoint& endpoint : Endpoint::look_up_all(*parsed)) {
    hosts.insert(endpoint.address().to_string());
  }
  return {hosts.begin(), hosts.end()};
}

}  // namespace

std::future<std::vector<std::string>> look_up_hosts(const std::string& address) {
  std::packaged_task task(hosts_of);
  std::future<std::vector<std::string>> hosts = task.get_future();
  try {
    std::thread(std::move(task), address).detach();
    return hosts;
  } catch (const std::system_error&) {
    std::promise<std::vector<std::string>> none;
    none.set_value({});
    return none.get_future();
  }
}

}  // namespace roamtree::net
