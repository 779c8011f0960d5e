// How a certificate carries its prefixes (base/prefixes.h): as a UTF8String in a critical
// extension.
//
// X.509 has every program refuse a certificate with a critical extension that it does not know. So
// whatever cannot enforce the prefixes refuses their holder: an older server or gateway, the
// gateway's own port, and the HTTP port. Only a verifier that calls `forgive_prefixes` accepts it.
#pragma once

#include <openssl/types.h>

#include <memory>

#include "base/prefixes.h"

namespace roamtree::net {

// Made from a UUID, so it needs no registration.
inline constexpr const char* kPrefixesOid = "2.25.42638673911514406032930085527923588478";

[[nodiscard]] bool add_prefixes(X509& certificate, const Prefixes& prefixes);
// Null if the certificate has no such extension. Prefixes that cannot be read allow nothing.
std::shared_ptr<const Prefixes> prefixes_of(const X509& certificate);
// Whether the extension is there, but cannot be read, is repeated, or is not critical.
bool has_bad_prefixes(const X509& certificate);

// A callback for OpenSSL's verification, which lets this extension pass in a holder's certificate.
int forgive_prefixes(int is_trusted, X509_STORE_CTX* chain);

}  // namespace roamtree::net
