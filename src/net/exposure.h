// The one rule for everything that listens: what is not behind TLS stays on this machine, unless
// the operator says otherwise.
#pragma once

#include <optional>
#include <string>

namespace roamtree::net {

// Whether other machines may reach a listener at HOST:PORT. Looking the host up may block.
bool is_exposed(const std::string& address);

// Empty if `address` may be listened on; otherwise a sentence that says why not and what to do.
// `insecure` is the flag of that name.
[[nodiscard]] std::optional<std::string> check_exposure(const std::string& address, bool has_tls,
                                                        bool insecure);

}  // namespace roamtree::net
