// Keeps the holder of a certificate to its prefixes (base/prefixes.h). This is the only place that
// does so. It sees each message at the server where that first arrives, after net/permissions.h has
// checked the role. Servers believe each other, so no relay or home needs to know of prefixes.
//
// That is enough because of two rules:
//
//  - An operation is judged by every key that it could come to, on all of its way. It is refused
//    whole, and never cut short, so no answer can pass for that of a wider range.
//  - Nothing is allowed whose answer holds a node of a branch, since a leaf may have rows of
//  several
//    prefixes. So the holder keeps no mirrors. A relay's mirror still answers its reads, row by
//    row.
//
// Whatever is not named in prefix_check.cc is refused. prefix_view.h hides other keys in routes.
#pragma once

#include <optional>
#include <string>

#include "base/prefixes.h"
#include "net/section.h"
#include "proto/cluster.pb.h"
#include "proto/walk.pb.h"
#include "roamtree/client.h"

namespace roamtree::server {

// Empty if the message is allowed. Otherwise the first thing in it that is not, in printable words
// that can follow "may not". A continuation must be well formed (walk/continuation.h).
std::optional<std::string> find_forbidden(const Prefixes& prefixes,
                                          const pb::Continuation& continuation);
std::optional<std::string> find_forbidden(const Prefixes& prefixes, Policy policy,
                                          const net::FlatCall& call);
// The same for a control message, whatever the prefixes are.
std::optional<std::string> find_forbidden_with_prefixes(const pb::ControlMessage& message);

}  // namespace roamtree::server
