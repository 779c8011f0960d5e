// The commands that work on a whole range where it is stored: take, count, delete-range and
// prepare.
#include "cli/client_commands.h"
#include "cli/commands.h"
#include "cli/itinerary.h"
#include "cli/records.h"
#include "cli/row_text.h"
#include "cli/span_file.h"
#include "cli/terminal.h"
#include "cli/write_outcome.h"

namespace roamtree::cli {
namespace {

struct RangeRequest {
  std::string from;
  std::string to;
  uint32_t limit = 1;
  std::chrono::milliseconds length{};
  std::optional<std::string> spans_path;
  std::optional<std::string> request_id;
  bool escaped = false;

  std::string lower() const { return bytes_of(from, escaped); }
  std::string upper() const { return bytes_of(to, escaped); }
};

// The library would refuse it too, but it cannot name the flag, and `explain` does not call it.
void require_both_bounds(const RangeRequest& request) {
  if (!request.from.empty() && !request.to.empty()) return;
  throw bad_input("{} is empty; give a key, since this command removes what lies in the range.",
                  request.from.empty() ? "--from" : "--to");
}

void take(Client& client, const RangeRequest& request) {
  require_both_bounds(request);
  const auto options = identified(TakeOptions{.limit = request.limit}, request.request_id);
  const Result result = client.take(request.lower(), request.upper(), options);
  report_write(result, options.request_id, format_rows(result.rows), "The range holds no key.");
}

void count(Client& client, const RangeRequest& request) {
  const Result result = client.count(request.lower(), request.upper());
  if (!result.ok()) throw Failure(result.outcome, result.message);
  print(fmt::format("{}\n", result.count));
}

void delete_range(Client& client, const RangeRequest& request) {
  require_both_bounds(request);
  const auto options = identified(EraseRangeOptions{}, request.request_id);
  report_write(client.erase_range(request.lower(), request.upper(), options), options.request_id,
               /*output=*/"", /*no=*/"");
}

void prepare(Client& client, const RangeRequest& request) {
  const Result result =
      request.spans_path
          ? client.prepare_spans(SpanFile(*request.spans_path).spans(), request.length)
          : client.prepare(request.lower(), request.upper(), request.length);
  if (!result.ok()) throw Failure(result.outcome, result.message);
  if (result.count == 0) {
    throw Failure(Outcome::kNo,
                  "The range holds no key, so nothing was spread; give --spans instead.");
  }
}

void explain(Client& client, const RangeRequest& request, std::string_view work) {
  Itinerary itinerary(client);
  itinerary.add_range({request.lower(), request.upper()}, work);
  itinerary.print("It goes through these groups in turn.");
}

void explain_take(Client& client, const RangeRequest& request) {
  require_both_bounds(request);
  explain(client, request, "takes the first rows and stops, or else records that it passed");
}

void explain_count(Client& client, const RangeRequest& request) {
  explain(client, request, "counts the rows, and sends back only their number");
}

void explain_delete_range(Client& client, const RangeRequest& request) {
  require_both_bounds(request);
  explain(client, request, "removes the rows, and records that it has");
}

void declare_count(CLI::App& command, RangeRequest& request) { add_range_flags(command, request); }

void declare_bounds(CLI::App& command, RangeRequest& request) {
  add_range_flags(command, request);
  for (const char* bound : {"--from", "--to"}) command.get_option(bound)->required();
}

void declare_prepare(CLI::App& command, RangeRequest& request) {
  add_range_flags(command, request);
  CLI::Option* spans =
      add_parsed(command, "--spans", "FILE", request.spans_path, parse_path,
                 "In place of a range: a claim's spans, whose keys need not exist");
  command.get_option("--from")->needs("--to")->excludes(spans);
  command.get_option("--to")->needs("--from")->excludes(spans);
  command.parse_complete_callback([&command, spans] {
    if (spans->empty() && command.get_option("--from")->empty()) {
      throw CLI::RequiredError("--from or --spans");
    }
  });
  add_parsed(command, "--for", "SECONDS", request.length, parse_ttl,
             "Keep it spread for so long, up to a day, even if no traffic comes")
      ->required();
}

void declare_removal(CLI::App& command, RangeRequest& request) {
  declare_bounds(command, request);
  add_request_id_flag(command, request.request_id);
}

void declare_take(CLI::App& command, RangeRequest& request) {
  declare_removal(command, request);
  add_parsed(command, "--limit", "N", request.limit, between<int>(1, kMaxTakeRows),
             "The most rows to take, up to 1,000 (default: 1)");
}

}  // namespace

void add_range_commands(CLI::App& app, ClusterFlags& cluster) {
  add_operation(app, cluster, "take", "Remove the first rows of a range, and print them",
                declare_take, take, explain_take);
  add_operation(app, cluster, "count", "Print the number of keys in a range", declare_count, count,
                explain_count);
  add_operation(app, cluster, "delete-range", "Remove every key of a range; not at one instant",
                declare_removal, delete_range, explain_delete_range);
  const auto request = std::make_shared<RangeRequest>();
  declare_prepare(add_client_command(app, cluster, "prepare",
                                     "Spread a range over the servers before its traffic comes",
                                     request, prepare),
                  *request);
}

}  // namespace roamtree::cli
