#include "net/credentials.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <system_error>

namespace roamtree::net {
namespace {

// A bad certificate that is caught here can be explained. At the other end of a link it would be
// only a failed handshake.
std::optional<std::string> check_own_certificate(SSL_CTX& context) {
  X509* certificate = SSL_CTX_get0_certificate(&context);
  if (!role_of(*certificate)) return "it names no role";
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(&context, &chain);
  X509_STORE_CTX* check = X509_STORE_CTX_new();
  X509_STORE_CTX_init(check, SSL_CTX_get_cert_store(&context), certificate, chain);
  std::optional<std::string> fault;
  if (X509_verify_cert(check) != 1) {
    fault = X509_verify_cert_error_string(X509_STORE_CTX_get_error(check));
  }
  X509_STORE_CTX_free(check);
  return fault;
}

}  // namespace

std::optional<Role> role_of(const X509& certificate) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int unit = X509_NAME_get_index_by_NID(subject, NID_organizationalUnitName, -1);
  if (unit < 0 || X509_NAME_get_index_by_NID(subject, NID_organizationalUnitName, unit) >= 0) {
    return std::nullopt;
  }
  const ASN1_STRING* name = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, unit));
  return parse_role({reinterpret_cast<const char*>(ASN1_STRING_get0_data(name)),
                     static_cast<size_t>(ASN1_STRING_length(name))});
}

std::optional<std::string> load_credentials(SSL_CTX& context, const std::filesystem::path& folder) {
  const auto refuse = [&](const char* file, std::string_view why) {
    return fmt::format("Cannot use {}: {}; give a folder that `roamtree certs` made.",
                       (folder / file).string(), why);
  };
  if (SSL_CTX_load_verify_file(&context, (folder / kAuthorityFile).c_str()) != 1) {
    return refuse(kAuthorityFile, take_openssl_error());
  }
  // The key goes first, so that a mismatch is found by one check with one message.
  if (SSL_CTX_use_PrivateKey_file(&context, (folder / kKeyFile).c_str(), SSL_FILETYPE_PEM) != 1) {
    return refuse(kKeyFile, take_openssl_error());
  }
  if (SSL_CTX_use_certificate_chain_file(&context, (folder / kCertificateFile).c_str()) != 1) {
    return refuse(kCertificateFile, take_openssl_error());
  }
  if (SSL_CTX_check_private_key(&context) != 1) {
    ERR_clear_error();
    return refuse(kKeyFile, "it is the key of another certificate");
  }
  if (const auto fault = check_own_certificate(context)) return refuse(kCertificateFile, *fault);
  return std::nullopt;
}

std::string take_openssl_error() {
  const auto error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::generic_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "no reason was given";
}

}  // namespace roamtree::net
