#include "cli/certs.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cstdlib>

#include "base/keys.h"
#include "base/prefixes.h"
#include "cli/durable_files.h"
#include "cli/failure.h"
#include "net/authority.h"
#include "net/credentials.h"
#include "roamtree/client.h"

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

std::vector<std::string> unescaped(std::vector<std::string> prefixes) {
  for (std::string& prefix : prefixes) {
    std::optional<std::string> bytes = unescape(prefix);
    if (!bytes) throw bad_input("A backslash in a prefix must begin \\xNN; write one as \\x5c.");
    prefix = std::move(*bytes);
  }
  return prefixes;
}

// Null if the request names none.
std::shared_ptr<const Prefixes> prefixes_in(const CertsRequest& request) {
  if (request.read.empty() && request.write.empty()) return nullptr;
  if (request.role != Role::kReadWrite &&
      (request.role != Role::kReadOnly || !request.write.empty())) {
    throw bad_input(
        "--write needs --role read-write, and --read needs that or read-only; give one.");
  }
  if (request.name.empty() || parse_role(request.name)) {
    throw bad_input("Credentials with prefixes need a name of their own; give a --name.");
  }
  if (!request.hosts.empty()) {
    throw bad_input(
        "Redis clients and browsers refuse a certificate with prefixes; make another for --host.");
  }
  std::optional<Prefixes> prefixes =
      Prefixes::parse(Prefixes::text_of(unescaped(request.read), unescaped(request.write)));
  if (!prefixes) {
    throw bad_input("A prefix has 1 to {} bytes, and all together about {}; give others.",
                    kMaxKeyBytes, Prefixes::kMostTextBytes);
  }
  return std::make_shared<Prefixes>(std::move(*prefixes));
}

// A renewal that forgot the prefixes would give their holder every key.
void check_renewal(const fs::path& folder, const Principal& principal) {
  const std::shared_ptr<const Prefixes> former = net::prefixes_in_folder(folder);
  if (!former || principal.prefixes) return;
  throw bad_input(
      "The credentials in {} have prefixes ({}); give --read or --write again, or delete that "
      "folder to allow all keys.",
      folder.string(), former->text());
}

void check(const CertsRequest& request) {
  prefixes_in(request);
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

void write_folder(const fs::path& folder, const std::vector<net::PemFile>& files) {
  make_folders(folder);
  for (const net::PemFile& file : files) {
    save_file(folder / file.name, file.text, file.is_secret ? Readers::kOwner : Readers::kAll);
  }
}

std::string issue(const CertsRequest& request, Role role) {
  net::CertificateRequest certificate{.principal = {role, request.name, prefixes_in(request)},
                                      .hosts = request.hosts,
                                      .life = std::chrono::days(request.days)};
  if (request.name.empty()) certificate.principal.name = name_of(role);
  // All servers may share one certificate, so "localhost" is the name that fits any of them.
  if (role == Role::kServer) {
    certificate.hosts.insert(certificate.hosts.end(), {"localhost", "127.0.0.1", "::1"});
  }
  const fs::path folder = request.directory / certificate.principal.name;
  check_renewal(folder, certificate.principal);
  write_folder(folder, net::issue_credentials(request.directory / kAuthorityFolder, certificate));
  const std::shared_ptr<const Prefixes>& prefixes = certificate.principal.prefixes;
  return fmt::format("{}: {} credentials for {} days{}.\n", folder.string(), name_of(role),
                     request.days, prefixes ? " (" + prefixes->text() + ")" : "");
}

std::string write_folders(const CertsRequest& request) {
  make_folders(request.directory);
  const net::Descriptor lock = lock_directory(request.directory);
  std::string report;
  const fs::path authority = request.directory / kAuthorityFolder;
  if (!fs::exists(authority / net::kAuthorityFile)) {
    // Beside credentials whose authority is kept elsewhere, a new one could only mislead.
    if (fs::exists(request.directory / name_of(Role::kServer))) {
      throw std::runtime_error("there are credentials there, but not their authority");
    }
    write_folder(authority, net::create_authority());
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
  } catch (const Failure&) {
    throw;
  } catch (const std::runtime_error& error) {
    throw bad_input("Cannot make certificates in {}: {}; mend that and try again.",
                    request.directory.string(), error.what());
  }
}

std::string credentials_or_default(const std::string& flag) {
  const char* variable = std::getenv(net::kCredentialsVariable);
  return flag.empty() && variable != nullptr ? variable : flag;
}

std::shared_ptr<const net::TlsContext> load_tls(const std::string& folder, Role needed,
                                                net::TlsUse use) {
  if (folder.empty()) return nullptr;
  const auto loaded = net::TlsContext::load(folder, needed, use);
  if (const auto* problem = std::get_if<std::string>(&loaded)) throw bad_input("{}", *problem);
  return std::get<0>(loaded);
}

std::shared_ptr<const net::TlsContext> load_tls_of_service(const std::string& folder, Role needed,
                                                           net::TlsUse use) {
  try {
    return load_tls(folder, needed, use);
  } catch (const Failure& failure) {
    if (!net::may_be_the_clocks_fault(failure.what())) throw;
    throw Failure(Outcome::kRefused, failure.what());
  }
}

}  // namespace roamtree::cli
