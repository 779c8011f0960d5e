#include "net/credentials.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <ctime>
#include <memory>
#include <system_error>

#include "net/certificate_screen.h"
#include "net/certificate_time.h"
#include "net/prefix_extension.h"
#include "net/system_clock.h"

namespace roamtree::net {
namespace {

constexpr std::string_view kUsualRemedy = "give a folder that `roamtree certs` made.";
constexpr std::string_view kRemedyForDates =
    "set this machine's clock, or else renew the credentials with `roamtree certs`.";

using ChainCheck = std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)>;

// During a jump of the clock, a holder that is good by its former course is judged by that.
void allow_for_a_jump(X509_STORE_CTX* check) {
  const std::optional<WallTime> former = CertificateTime::of_process().before_jump(SystemClock());
  if (!former) return;
  std::time_t time = std::chrono::system_clock::to_time_t(*former);
  const X509* holder = X509_STORE_CTX_get0_cert(check);
  if (X509_cmp_time(X509_get0_notBefore(holder), &time) < 0 &&
      X509_cmp_time(X509_get0_notAfter(holder), &time) > 0) {
    X509_STORE_CTX_set_time(check, 0, time);
  }
}

int verify_peer(X509_STORE_CTX* check, void* /*argument*/) {
  if (has_bad_prefixes(*X509_STORE_CTX_get0_cert(check))) {
    X509_STORE_CTX_set_error(check, X509_V_ERR_INVALID_EXTENSION);
    return 0;
  }
  allow_for_a_jump(check);
  return X509_verify_cert(check) == 1 ? 1 : 0;
}

// Builds the chain from the context's own certificate up to an authority, and verifies it.
ChainCheck check_chain(SSL_CTX& context) {
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(&context, &chain);
  ChainCheck check(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(&context),
                      SSL_CTX_get0_certificate(&context), chain);
  X509_STORE_CTX_set_verify_cb(check.get(), forgive_prefixes);
  // A clock by which no certificate has yet been good must not become the former course.
  if (CertificateTime::of_process().has_course()) allow_for_a_jump(check.get());
  if (X509_verify_cert(check.get()) != 1 && X509_STORE_CTX_get_error(check.get()) == X509_V_OK) {
    X509_STORE_CTX_set_error(check.get(), X509_V_ERR_UNSPECIFIED);
  }
  return check;
}

bool is_cheap_to_decode(const X509* certificate) {
  std::string encoded(std::max(i2d_X509(certificate, nullptr), 0), '\0');
  auto* to = reinterpret_cast<unsigned char*>(encoded.data());
  return i2d_X509(certificate, &to) > 0 && has_cheap_key(encoded);
}

// A bad certificate that is caught here can be explained. At the other end of a link it would be
// only a failed handshake.
std::optional<std::string> check_own_certificate(SSL_CTX& context) {
  const X509& own = *SSL_CTX_get0_certificate(&context);
  if (has_bad_prefixes(own)) return "its prefixes cannot be read, or are not marked critical";
  if (!role_of(own)) {
    return prefixes_of(own) ? "it names no role that can have prefixes" : "it names no role";
  }
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(&context, &chain);
  if (sk_X509_num(chain) >= static_cast<int>(kMostCertificates)) {
    return fmt::format("it holds more than {} certificates", kMostCertificates);
  }
  bool is_cheap = is_cheap_to_decode(SSL_CTX_get0_certificate(&context));
  for (int link = 0; link < sk_X509_num(chain); link++) {
    is_cheap = is_cheap && is_cheap_to_decode(sk_X509_value(chain, link));
  }
  if (!is_cheap) return "a key in it spells out its parameters, where it should name a curve";
  return std::nullopt;
}

}  // namespace

std::optional<Role> role_of(const X509& certificate) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int unit = X509_NAME_get_index_by_NID(subject, NID_organizationalUnitName, -1);
  if (unit < 0 || X509_NAME_get_index_by_NID(subject, NID_organizationalUnitName, unit) >= 0) {
    return std::nullopt;
  }
  const ASN1_STRING* name = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, unit));
  const std::optional<Role> role =
      parse_role({reinterpret_cast<const char*>(ASN1_STRING_get0_data(name)),
                  static_cast<size_t>(ASN1_STRING_length(name))});
  return role > Role::kReadWrite && prefixes_of(certificate) ? std::nullopt : role;
}

std::optional<std::string> load_credentials(SSL_CTX& context, const std::filesystem::path& folder) {
  const auto refuse = [&](const char* file, std::string_view why,
                          std::string_view remedy = kUsualRemedy) {
    return fmt::format("Cannot use {}: {}; {}", (folder / file).string(), why, remedy);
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
  const int verdict = X509_STORE_CTX_get_error(check_chain(context).get());
  if (verdict != X509_V_OK) {
    const bool is_of_dates =
        verdict == X509_V_ERR_CERT_NOT_YET_VALID || verdict == X509_V_ERR_CERT_HAS_EXPIRED;
    return refuse(kCertificateFile, X509_verify_cert_error_string(verdict),
                  is_of_dates ? kRemedyForDates : kUsualRemedy);
  }
  // Credentials that are loaded during a jump must not end its allowance.
  CertificateTime& time = CertificateTime::of_process();
  if (!time.has_course()) time.believe(SystemClock());
  SSL_CTX_set_cert_verify_callback(&context, verify_peer, nullptr);
  return std::nullopt;
}

bool may_be_the_clocks_fault(std::string_view problem) {
  return problem.ends_with(kRemedyForDates);
}

WallTime end_of_credentials(SSL_CTX& context) {
  const ChainCheck check = check_chain(context);
  const STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(check.get());
  WallTime earliest = WallTime::max();
  for (int link = 0; link < sk_X509_num(chain); link++) {
    std::tm end{};
    ASN1_TIME_to_tm(X509_get0_notAfter(sk_X509_value(chain, link)), &end);
    earliest = std::min(earliest, WallTime(std::chrono::seconds(timegm(&end))));
  }
  return earliest;
}

std::string take_openssl_error() {
  const auto error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::generic_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "no reason was given";
}

}  // namespace roamtree::net
