// Loads a process's own certificate and the authorities that it trusts. See docs/security.md.
//
// Credentials are a folder of three files, as `roamtree certs` writes them. Everything here may be
// called from any thread.
#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <optional>
#include <string>

#include "base/clock.h"
#include "base/roles.h"

namespace roamtree::net {

// The three files: one or more authorities, the holder's certificate, and its key.
inline constexpr const char* kAuthorityFile = "ca.pem";
inline constexpr const char* kCertificateFile = "cert.pem";
inline constexpr const char* kKeyFile = "key.pem";
// The environment variable that names the folder, for programs that were given no flag for it.
inline constexpr const char* kCredentialsVariable = "ROAMTREE_CREDENTIALS";

// A certificate's role is the one organisational unit of its subject. One with prefixes has none,
// unless that is read-only or read-write.
std::optional<Role> role_of(const X509& certificate);

// Makes `context` show the folder's certificate, and trust its authorities and no others. Whether
// the other side must show one too is left to the caller; certificate_time.h says how its dates are
// judged. Empty on success; otherwise a sentence that says what is wrong and what to do.
[[nodiscard]] std::optional<std::string> load_credentials(SSL_CTX& context,
                                                          const std::filesystem::path& folder);
// Whether that sentence says that the clock is outside the dates of a certificate.
bool may_be_the_clocks_fault(std::string_view problem);

// When credentials that were loaded stop being valid: the earliest end of the holder's certificate
// and of those that vouch for it.
WallTime end_of_credentials(SSL_CTX& context);

// Takes the reason for this thread's last failure in OpenSSL, such as "bad certificate".
std::string take_openssl_error();

}  // namespace roamtree::net
