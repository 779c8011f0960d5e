// The gateway command. Each function throws a Failure that says what is wrong.
#pragma once

#include <string>
#include <string_view>

#include "gateway/settings.h"
#include "roamtree/client.h"

namespace roamtree::cli {

// A password comes from a file, since anybody on the machine can read a process's arguments.
std::string read_password(std::string_view flag, const std::string& file);

// Returns at SIGTERM or SIGINT, once the commands that were running have been answered.
void run_gateway(gateway::Settings settings, const ClientOptions& cluster);

}  // namespace roamtree::cli
