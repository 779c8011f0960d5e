#include "net/prefix_extension.h"

#include <openssl/x509v3.h>

namespace roamtree::net {
namespace {

using Oid = std::unique_ptr<ASN1_OBJECT, decltype(&ASN1_OBJECT_free)>;
using String = std::unique_ptr<ASN1_STRING, decltype(&ASN1_STRING_free)>;
using Extension = std::unique_ptr<X509_EXTENSION, decltype(&X509_EXTENSION_free)>;

Oid make_oid() { return {OBJ_txt2obj(kPrefixesOid, /*no_name=*/1), ASN1_OBJECT_free}; }

bool has_other_unknown_extension(const X509& certificate) {
  const Oid oid = make_oid();
  if (!oid) return true;
  for (int index = 0; index < X509_get_ext_count(&certificate); index++) {
    X509_EXTENSION* extension = X509_get_ext(&certificate, index);
    if (X509_EXTENSION_get_critical(extension) != 0 && X509_supported_extension(extension) == 0 &&
        OBJ_cmp(X509_EXTENSION_get_object(extension), oid.get()) != 0) {
      return true;
    }
  }
  return false;
}

Prefixes read_prefixes(X509_EXTENSION* extension) {
  const String text(static_cast<ASN1_STRING*>(ASN1_item_unpack(X509_EXTENSION_get_data(extension),
                                                               ASN1_ITEM_rptr(ASN1_UTF8STRING))),
                    ASN1_STRING_free);
  if (!text || X509_EXTENSION_get_critical(extension) == 0) return {};
  return Prefixes::parse({reinterpret_cast<const char*>(ASN1_STRING_get0_data(text.get())),
                          static_cast<size_t>(ASN1_STRING_length(text.get()))})
      .value_or(Prefixes());
}

}  // namespace

bool add_prefixes(X509& certificate, const Prefixes& prefixes) {
  const String text(ASN1_UTF8STRING_new(), ASN1_STRING_free);
  if (!text || ASN1_STRING_set(text.get(), prefixes.text().c_str(), -1) != 1) return false;
  const String encoded(ASN1_item_pack(text.get(), ASN1_ITEM_rptr(ASN1_UTF8STRING), nullptr),
                       ASN1_STRING_free);
  if (!encoded) return false;
  const Extension extension(
      X509_EXTENSION_create_by_OBJ(nullptr, make_oid().get(), /*crit=*/1, encoded.get()),
      X509_EXTENSION_free);
  return extension && X509_add_ext(&certificate, extension.get(), -1) == 1;
}

std::shared_ptr<const Prefixes> prefixes_of(const X509& certificate) {
  const Oid oid = make_oid();
  if (!oid) return std::make_shared<Prefixes>();
  const int index = X509_get_ext_by_OBJ(&certificate, oid.get(), -1);
  if (index < 0) return nullptr;
  if (X509_get_ext_by_OBJ(&certificate, oid.get(), index) >= 0) return std::make_shared<Prefixes>();
  return std::make_shared<Prefixes>(read_prefixes(X509_get_ext(&certificate, index)));
}

bool has_bad_prefixes(const X509& certificate) {
  const std::shared_ptr<const Prefixes> prefixes = prefixes_of(certificate);
  return prefixes && prefixes->readable().empty();
}

int forgive_prefixes(int is_trusted, X509_STORE_CTX* chain) {
  if (is_trusted != 0 || X509_STORE_CTX_get_error_depth(chain) > 0 ||
      X509_STORE_CTX_get_error(chain) != X509_V_ERR_UNHANDLED_CRITICAL_EXTENSION ||
      has_other_unknown_extension(*X509_STORE_CTX_get_current_cert(chain))) {
    return is_trusted;
  }
  X509_STORE_CTX_set_error(chain, X509_V_OK);
  return 1;
}

}  // namespace roamtree::net
