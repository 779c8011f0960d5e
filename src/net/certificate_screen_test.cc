#include "net/certificate_screen.h"

#include <gtest/gtest.h>
#include <openssl/core_names.h>
#include <openssl/rsa.h>
#include <openssl/x509.h>

#include <memory>
#include <string>
#include <vector>

namespace roamtree::net {
namespace {

// Takes the key.
std::string certificate_for(EVP_PKEY* key) {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> held(key, EVP_PKEY_free);
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> signer(EVP_EC_gen("P-256"),
                                                                   EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  X509_set_version(certificate.get(), X509_VERSION_3);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 0);
  EXPECT_EQ(X509_set_pubkey(certificate.get(), key), 1);
  EXPECT_GT(X509_sign(certificate.get(), signer.get(), EVP_sha256()), 0);
  std::string encoded(i2d_X509(certificate.get(), nullptr), '\0');
  auto* to = reinterpret_cast<unsigned char*>(encoded.data());
  i2d_X509(certificate.get(), &to);
  return encoded;
}

std::string with_spelled_out_curve() {
  EVP_PKEY* key = EVP_EC_gen("P-256");
  EVP_PKEY_set_utf8_string_param(key, OSSL_PKEY_PARAM_EC_ENCODING, OSSL_PKEY_EC_ENCODING_EXPLICIT);
  return certificate_for(key);
}

std::string sized(const std::string& bytes) {
  return std::string{0, static_cast<char>(bytes.size() >> 8), static_cast<char>(bytes.size())} +
         bytes;
}

std::string message(const std::vector<std::string>& chain, bool is_tls13) {
  std::string list;
  for (const std::string& each : chain) list += sized(each) + std::string(is_tls13 ? 2 : 0, '\0');
  return std::string(is_tls13 ? 1 : 0, '\0') + sized(list);
}

TEST(CertificateScreen, TheUsualKeysPass) {
  for (EVP_PKEY* key : {EVP_EC_gen("P-256"), EVP_EC_gen("P-384"), EVP_RSA_gen(2048),
                        EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519")}) {
    EXPECT_TRUE(has_cheap_key(certificate_for(key)));
  }
}

TEST(CertificateScreen, AChainIsShortAndNamesItsCurves) {
  const std::string good = certificate_for(EVP_EC_gen("P-256"));
  for (const bool is_tls13 : {false, true}) {
    const auto verdict = [&](const std::vector<std::string>& chain) {
      return screen_certificates(message(chain, is_tls13), is_tls13);
    };
    EXPECT_EQ(verdict({}), X509_V_OK);
    EXPECT_EQ(verdict(std::vector(kMostCertificates, good)), X509_V_OK);
    EXPECT_EQ(verdict(std::vector(kMostCertificates + 1, good)), X509_V_ERR_CERT_CHAIN_TOO_LONG);
    EXPECT_EQ(verdict({good, with_spelled_out_curve()}), X509_V_ERR_EC_KEY_EXPLICIT_PARAMS);
    const std::string whole = message({good, good}, is_tls13);
    for (size_t size = 0; size < whole.size(); size++) {
      ASSERT_NE(screen_certificates(whole.substr(0, size), is_tls13), X509_V_OK);
    }
  }
}

// OpenSSL also reads BER, in which a length may be left open and a tag may be spelled at length.
TEST(CertificateScreen, AnotherEncodingHidesNoCurve) {
  const std::string costly = with_spelled_out_curve();
  ASSERT_TRUE(costly.starts_with("\x30\x82"));
  EXPECT_FALSE(has_cheap_key("\x30\x80" + costly.substr(4) + std::string(2, '\0')));
  EXPECT_FALSE(has_cheap_key("\x3f\x10" + costly.substr(1)));
}

}  // namespace
}  // namespace roamtree::net
