// Looks at the certificates that a peer shows, before OpenSSL does.
//
// OpenSSL decodes the key of every certificate before it verifies any, so a stranger chooses what
// that costs. A key that spells out a curve of its own can take a fifth of a second.
#pragma once

#include <cstddef>
#include <string_view>

namespace roamtree::net {

// A holder's certificate, and more authorities above it than any usual chain has.
inline constexpr size_t kMostCertificates = 6;

// Whether a certificate, in DER, has a key whose parameters are at most a name, such as P-256.
// False too if the way to its key is not strict DER, since OpenSSL might then find another key.
bool has_cheap_key(std::string_view certificate);

// Judges the body of a Certificate message of TLS 1.3, or else of TLS 1.2. Returns X509_V_OK, or
// the X509_V_ERR constant that says why it must not be decoded.
int screen_certificates(std::string_view body, bool is_tls13);

}  // namespace roamtree::net
