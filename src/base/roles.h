// What a certificate says of its holder. src/net/permissions.cc says what each role may send.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

namespace roamtree {

// Each role may do all that the roles before it may.
enum class Role { kReadOnly, kReadWrite, kOperator, kServer };

// "read-only", "read-write", "operator" or "server".
std::string_view name_of(Role role);
std::optional<Role> parse_role(std::string_view name);

class Prefixes;

struct Principal {
  Role role = Role::kReadOnly;
  // Any number of processes may share a name.
  std::string name;
  // Null if the role is for all keys (base/prefixes.h).
  std::shared_ptr<const Prefixes> prefixes;
};

}  // namespace roamtree
