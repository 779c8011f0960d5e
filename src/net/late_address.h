// Tells an address that cannot be listened on yet from one that is wrong. After a power cut a
// server may start before its name server, or before its machine has been given its address.
#pragma once

#include <optional>
#include <string>

namespace roamtree::net {

// A sentence, if listening on the address would fail for a reason that may pass. This may block for
// seconds.
std::optional<std::string> why_not_yet(const std::string& address);

}  // namespace roamtree::net
