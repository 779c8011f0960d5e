#include "cli/certs.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cstdlib>

#include "base/keys.h"
#include "cli/failure.h"
#include "net/authority.h"
#include "net/credentials.h"

namespace roamtree::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kAuthorityFolder = "authority";
// X.509's limit on a common name.
constexpr size_t kMostNameBytes = 64;

bool is_made_of(std::string_view text, std::string_view besides_letters_and_digits) {
  return !text.empty() && std::ranges::all_of(text, [&](char byte) {
    return absl::ascii_isalnum(byte) || besides_letters_and_digits.find(byte) != text.npos;
  });
}

void check(const CertsRequest& request) {
  const std::string& name = request.name;
  if (!request.role && (!name.empty() || !request.hosts.empty())) {
    throw bad_input("--name and --host are for one certificate; give its --role too.");
  }
  if (!name.empty() && (!is_made_of(name, ".-_") || name.starts_with('.') ||
                        name.size() > kMostNameBytes || name == kAuthorityFolder)) {
    throw bad_input("--name cannot be '{}'; use another, of up to {} letters, digits and hyphens.",
                    escape(name), kMostNameBytes);
  }
  if (const std::optional<Role> named = parse_role(name); named && named != request.role) {
    throw bad_input("--name cannot be that of another role; use one such as box-office.");
  }
  for (const std::string& host : request.hosts) {
    if (is_made_of(host, ".-_:*")) continue;
    throw bad_input("--host cannot be '{}'; give a name or a number.", escape(host));
  }
}

std::string issue(const CertsRequest& request, Role role) {
  net::CertificateRequest certificate{.principal = {role, request.name},
                                      .hosts = request.hosts,
                                      .life = std::chrono::days(request.days)};
  if (request.name.empty()) certificate.principal.name = name_of(role);
  // All servers may share one certificate, so "localhost" is the name that fits any of them.
  if (role == Role::kServer) {
    certificate.hosts.insert(certificate.hosts.end(), {"localhost", "127.0.0.1", "::1"});
  }
  const fs::path folder = request.directory / certificate.principal.name;
  net::issue_credentials(request.directory / kAuthorityFolder, certificate, folder);
  return fmt::format("{}: {} credentials for {} days.\n", folder.string(), name_of(role),
                     request.days);
}

std::string write_folders(const CertsRequest& request) {
  std::string report;
  const fs::path authority = request.directory / kAuthorityFolder;
  if (!fs::exists(authority / net::kAuthorityFile)) {
    // Beside credentials whose authority is kept elsewhere, a new one could only mislead.
    if (fs::exists(request.directory / name_of(Role::kServer))) {
      throw std::runtime_error("there are credentials there, but not their authority");
    }
    net::create_authority(authority);
    report = fmt::format("{}: the authority. Keep it off the servers.\n", authority.string());
  }
  if (request.role) return report + issue(request, *request.role);
  for (const Role role : {Role::kServer, Role::kOperator, Role::kReadWrite, Role::kReadOnly}) {
    if (fs::exists(request.directory / name_of(role) / net::kAuthorityFile)) continue;
    report += issue(request, role);
  }
  return report.empty() ? "All are there already; give a --role to renew its own.\n" : report;
}

}  // namespace

std::string make_certificates(const CertsRequest& request) {
  check(request);
  try {
    return write_folders(request);
  } catch (const std::runtime_error& error) {
    throw bad_input("Cannot make certificates in {}: {}; mend that and try again.",
                    request.directory.string(), error.what());
  }
}

std::string credentials_or_default(const std::string& flag) {
  const char* variable = std::getenv(net::kCredentialsVariable);
  return flag.empty() && variable != nullptr ? variable : flag;
}

std::shared_ptr<const net::TlsContext> load_tls(const std::string& folder, Role needed) {
  if (folder.empty()) return nullptr;
  const auto loaded = net::TlsContext::load(folder, needed);
  if (const auto* problem = std::get_if<std::string>(&loaded)) throw bad_input("{}", *problem);
  return std::get<0>(loaded);
}

}  // namespace roamtree::cli
