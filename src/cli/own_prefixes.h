// For commands of many calls, which must be refused before the first and not halfway.
#pragma once

#include <memory>

#include "base/prefixes.h"
#include "client/engine.h"
#include "client/request_dates.h"

namespace roamtree::cli {

// Null unless the client's certificate is limited to some.
inline std::shared_ptr<const Prefixes> prefixes_of(Client& client) {
  std::shared_ptr<const Prefixes> prefixes;
  RequestDates::on_engine(client, [&](client::Engine& engine, const Client::Callback& done) {
    prefixes = engine.settings().prefixes;
    done({});
  });
  return prefixes;
}

}  // namespace roamtree::cli
