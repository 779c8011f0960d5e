// Makes certificates. See docs/security.md.
//
// An authority is a folder with its certificate and its key. Whoever can read that key can take
// any role, so no running process needs it. Failures are thrown as std::runtime_error.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include "base/roles.h"

namespace roamtree::net {

// What a new certificate is to say.
struct CertificateRequest {
  Principal principal;
  // Host names or IP addresses by which browsers and Redis clients may know the holder. Roamtree's
  // links ignore them.
  std::vector<std::string> hosts;
  std::chrono::seconds life = std::chrono::days(365);
};

// A file of an authority's folder or a holder's, which the caller is to write.
struct PemFile {
  std::string name;
  std::string text;
  bool is_secret = false;
};

// The authority's certificate comes last, so a folder that has that file is whole.
std::vector<PemFile> create_authority();
std::vector<PemFile> issue_credentials(const std::filesystem::path& authority,
                                       const CertificateRequest& request);
// Those of the certificate in a folder, valid or not. Null if there is none, or it has none.
std::shared_ptr<const Prefixes> prefixes_in_folder(const std::filesystem::path& folder);

}  // namespace roamtree::net
