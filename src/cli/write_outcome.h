// The request ID of a command that writes, and what the command says if the outcome is unknown.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "roamtree/client.h"

namespace roamtree::cli {

// Throws a Failure if --request-id was given, and is no UUIDv7.
std::optional<RequestId> parse_request_id(const std::optional<std::string>& given);

// Every write gets an ID, since only afterwards is it known whether the user will need one.
template <typename Options>
Options identified(Options options, const std::optional<std::string>& given_id) {
  options.request_id = parse_request_id(given_id);
  options.make_request_id = true;
  return options;
}

// Prints `output`, and throws a Failure unless the write is done. `no` is what kNo means. If the
// outcome is unknown, or the output is lost, the Failure says which ID to repeat the command with.
void report_write(const Result& result, std::optional<RequestId> given_id, std::string_view output,
                  std::string_view no);

}  // namespace roamtree::cli
