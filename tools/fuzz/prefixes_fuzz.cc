// The prefixes of a certificate mean the same when they are written out and read again.
#include <cstdint>

#include "base/check.h"
#include "base/prefixes.h"
#include "base/text.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using roamtree::Prefixes;
  const std::optional<Prefixes> read = Prefixes::parse({reinterpret_cast<const char*>(data), size});
  if (!read || read->text().size() > Prefixes::kMostTextBytes) return 0;
  RT_CHECK(roamtree::is_printable(read->text()));
  RT_CHECK(difference_of(read->writable(), read->readable()).empty());
  const Prefixes again = Prefixes::parse(read->text()).value_or(Prefixes());
  RT_CHECK(again.readable() == read->readable() && again.writable() == read->writable());
  return 0;
}
