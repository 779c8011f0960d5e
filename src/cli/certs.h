// The certs command, and how the other commands find their credentials.
//
// DIR holds the authority, in a folder of that name, and a folder of credentials for each holder.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "net/tls.h"

namespace roamtree::cli {

struct CertsRequest {
  std::filesystem::path directory;
  // If empty, each role that has none gets credentials under its own name.
  std::optional<Role> role;
  // The holder's name. If empty, the role's name is used.
  std::string name;
  std::vector<std::string> hosts;
  // The prefixes that the holder may read, and those that it may also write. If there are none, the
  // role is for all keys.
  std::vector<std::string> read;
  std::vector<std::string> write;
  int days = 365;
};

// Creates the authority unless it exists. Returns a line for each folder that it wrote.
std::string make_certificates(const CertsRequest& request);

// The flag's value, or else the environment's, or else "".
std::string credentials_or_default(const std::string& flag);
// Null if `folder` is empty. Throws a Failure if it cannot be used for that role.
std::shared_ptr<const net::TlsContext> load_tls(const std::string& folder, Role needed,
                                                net::TlsUse use = net::TlsUse::kDialling);
// The same for a server or a gateway. A clock is often wrong early in a boot, so credentials that
// are out of date get the exit code after which a service is restarted.
std::shared_ptr<const net::TlsContext> load_tls_of_service(
    const std::string& folder, Role needed, net::TlsUse use = net::TlsUse::kDialling);

}  // namespace roamtree::cli
