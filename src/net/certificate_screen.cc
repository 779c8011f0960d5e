#include "net/certificate_screen.h"

#include <openssl/x509_vfy.h>

#include <cstdint>
#include <optional>

namespace roamtree::net {
namespace {

using Bytes = std::optional<std::string_view>;

// The tags of DER.
constexpr char kInteger = 0x02;
constexpr char kNull = 0x05;
constexpr char kObjectId = 0x06;
constexpr char kSequence = 0x30;
constexpr char kVersion = '\xa0';
// The parameters of such a key only name hash functions.
constexpr std::string_view kRsaPss = "\x2a\x86\x48\x86\xf7\x0d\x01\x01\x0a";

// Takes a length of `width` bytes from the front of `input`, and then that many bytes.
Bytes take_sized(std::string_view& input, size_t width) {
  if (input.size() < width) return std::nullopt;
  size_t size = 0;
  for (const char byte : input.substr(0, width)) size = size << 8 | static_cast<uint8_t>(byte);
  if (input.size() - width < size) return std::nullopt;
  const std::string_view taken = input.substr(width, size);
  input.remove_prefix(width + size);
  return taken;
}

// Takes an element with this tag and a definite length, and returns its contents.
Bytes take_element(std::string_view& input, char tag) {
  if (input.size() < 2 || input[0] != tag) return std::nullopt;
  const auto first = static_cast<uint8_t>(input[1]);
  if (first == 0x80 || first > 0x82) return std::nullopt;
  input.remove_prefix(first < 0x80 ? 1 : 2);
  return take_sized(input, first == 0x82 ? 2 : 1);
}

}  // namespace

bool has_cheap_key(std::string_view certificate) {
  Bytes whole = take_element(certificate, kSequence);
  Bytes fields = whole ? take_element(*whole, kSequence) : std::nullopt;
  if (!fields) return false;
  if (fields->starts_with(kVersion) && !take_element(*fields, kVersion)) return false;
  // The serial number, the signature's algorithm, the issuer, the dates and the subject.
  for (const char tag : {kInteger, kSequence, kSequence, kSequence, kSequence}) {
    if (!take_element(*fields, tag)) return false;
  }
  Bytes key = take_element(*fields, kSequence);
  Bytes algorithm = key ? take_element(*key, kSequence) : std::nullopt;
  const Bytes name = algorithm ? take_element(*algorithm, kObjectId) : std::nullopt;
  if (!name) return false;
  return algorithm->empty() || algorithm->starts_with(kNull) || algorithm->starts_with(kObjectId) ||
         name == kRsaPss;
}

int screen_certificates(std::string_view body, bool is_tls13) {
  constexpr int kMalformed = X509_V_ERR_UNSPECIFIED;
  // TLS 1.3 adds a context to the message, and extensions to each certificate.
  if (is_tls13 && !take_sized(body, 1)) return kMalformed;
  Bytes list = take_sized(body, 3);
  if (!list) return kMalformed;
  for (size_t count = 1; !list->empty(); count++) {
    const Bytes certificate = take_sized(*list, 3);
    if (!certificate || (is_tls13 && !take_sized(*list, 2))) return kMalformed;
    if (!has_cheap_key(*certificate)) return X509_V_ERR_EC_KEY_EXPLICIT_PARAMS;
    if (count > kMostCertificates) return X509_V_ERR_CERT_CHAIN_TOO_LONG;
  }
  return X509_V_OK;
}

}  // namespace roamtree::net
