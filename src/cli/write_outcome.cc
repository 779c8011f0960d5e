#include "cli/write_outcome.h"

#include <csignal>

#include "cli/failure.h"
#include "cli/terminal.h"
#include "client/request_id.h"
#include "net/system_clock.h"

namespace roamtree::cli {
namespace {

// As promised in roamtree/client.h.
constexpr std::chrono::minutes kRequestIdLife = 10min;

bool is_worth_retrying(const RequestId& id) {
  return net::SystemClock().wall() - client::created_at(id) < kRequestIdLife;
}

Failure unknown(std::string message, const std::optional<RequestId>& id) {
  if (id) {
    message +=
        fmt::format(" To find out, repeat the command with --request-id {} within {} minutes.",
                    id->to_string(), kRequestIdLife.count());
  }
  return {Outcome::kUnknown, message};
}

}  // namespace

std::optional<RequestId> parse_request_id(const std::optional<std::string>& given) {
  if (!given) return std::nullopt;
  if (const std::optional<RequestId> id = RequestId::parse(*given)) return id;
  throw bad_input(
      "The request ID is not a UUID of version 7; give one, such as {}, or leave it out.",
      RequestId::generate().to_string());
}

void report_write(const Result& result, std::optional<RequestId> given_id, std::string_view output,
                  std::string_view no) {
  const auto id = given_id && is_worth_retrying(*given_id) ? given_id : result.request_id;
  if (result.outcome == Outcome::kUnknown) throw unknown(result.message, id);
  if (!result.ok() && result.outcome != Outcome::kNo) throw Failure(result.outcome, result.message);
  try {
    // Rows that were taken are nowhere else, so a closed pipe must not end the command in silence.
    std::signal(SIGPIPE, SIG_IGN);
    print(output);
    flush_output();
  } catch (const Failure& lost) {
    if (result.ok()) throw unknown(lost.what(), id);
  }
  if (!result.ok()) throw Failure(result.outcome, std::string(no));
}

}  // namespace roamtree::cli
