#include "base/bound.h"

#include "base/check.h"

namespace roamtree {
namespace {

// Made at its first use, since bounds in other files may be constructed before this file's own.
std::vector<const Bound*>& registry() {
  static std::vector<const Bound*> bounds;
  return bounds;
}

}  // namespace

Bound::Bound(std::string_view name, size_t usual, size_t least)
    : value_(usual),
      usual_(usual),
      least_(least),
      name_("bound: " + std::string(name)),
      probe_(name_.c_str()) {
  RT_CHECK(least < usual);
  registry().push_back(this);
}

const std::vector<const Bound*>& Bound::all() { return registry(); }

}  // namespace roamtree
