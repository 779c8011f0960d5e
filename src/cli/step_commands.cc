// The commands that are made of steps: atomic, add and touch.
#include "cli/client_commands.h"
#include "cli/commands.h"
#include "cli/itinerary.h"
#include "cli/records.h"
#include "cli/row_text.h"
#include "cli/step_file.h"
#include "cli/write_outcome.h"

namespace roamtree::cli {
namespace {

struct AtomicRequest {
  std::string path;
  std::optional<std::string> request_id;
};

struct AddRequest : RecordRequest {
  int64_t delta = 0;
  Bounds bounds;
};

struct TouchRequest : RecordRequest {
  bool permanent = false;
};

void atomic(Client& client, const AtomicRequest& request) {
  const auto options = identified(AtomicOptions{}, request.request_id);
  const StepFile file(request.path);
  const Result result = client.atomic(file.steps(), options);
  if (result.outcome != Outcome::kBadInput) file.source().print_doubt();
  file.report_failed_step(result);
  report_write(result, options.request_id, format_rows(result.rows), "A step failed.");
}

void add(Client& client, const AddRequest& request) {
  const auto options =
      identified(AddOptions{.bounds = request.bounds, .ttl = request.ttl}, request.request_id);
  const Result result = client.add(bytes_of(request.key, request.escaped), request.delta, options);
  report_write(result, options.request_id, value_line(result, request.escaped),
               "The sum would pass a bound, so the key keeps its value.");
}

void touch(Client& client, const TouchRequest& request) {
  if (request.permanent == request.ttl.has_value()) {
    throw bad_input("Give either --ttl SECONDS or --permanent.");
  }
  auto options = identified(TouchOptions{}, request.request_id);
  if (request.if_value) options.if_value = bytes_of(*request.if_value, request.escaped);
  const Result result = client.touch(bytes_of(request.key, request.escaped), request.ttl, options);
  report_write(result, options.request_id, value_line(result, request.escaped),
               result.value ? kHoldsAnotherValue : kNotFound);
}

void explain_atomic(Client& client, const AtomicRequest& request) {
  Itinerary itinerary(client);
  itinerary.add_steps(StepFile(request.path).steps(), [](bool has_first) -> std::string_view {
    return has_first ? "runs these steps, and decides, in one log entry"
                     : "checks these steps first, and pins their keys until the decision";
  });
  itinerary.print("It is shipped to the first step's home, which asks any others all at once.");
}

template <typename Request>
void explain_one_key(Client& client, const Request& request) {
  const std::string key = bytes_of(request.key, request.escaped);
  if (!is_key(key)) throw bad_input("Use a key of 1 to {} bytes.", kMaxKeyBytes);
  Itinerary itinerary(client);
  itinerary.add_range({key, successor_of(key)}, "reads and writes the key, in one log entry");
  itinerary.print("It is shipped to the key's home, so rivals do not fail each other.");
}

void declare_atomic(CLI::App& command, AtomicRequest& request) {
  add_parsed(command, "FILE", "", request.path, parse_path,
             "Up to 1,000 steps, one a line, with tabs between the words; - is standard input")
      ->required();
  add_request_id_flag(command, request.request_id);
  command.footer(
      "Steps, with \\xNN for other bytes, and a TTL in seconds or the word permanent:\n"
      "  insert KEY VALUE [TTL]          expect KEY VALUE\n"
      "  put KEY VALUE [TTL]             expect-present KEY\n"
      "  delete KEY                      expect-absent KEY\n"
      "  add KEY DELTA [MIN MAX [TTL]]   get KEY\n"
      "  touch KEY TTL\n\n"
      "It prints KEY<tab>VALUE for each add, and for each get that found its key. If a step\n"
      "fails, it prints the step's number and what its key held, and exits with 1.");
}

void declare_add(CLI::App& command, AddRequest& request) {
  add_key_operand(command, request);
  add_parsed(command, "DELTA", "", request.delta, parse_integer,
             "A whole number, which may be negative. An absent key counts as 0")
      ->required();
  add_parsed(command, "--min", "N", request.bounds.min, parse_integer,
             "Say no if the sum would be less");
  add_parsed(command, "--max", "N", request.bounds.max, parse_integer,
             "Say no if the sum would be greater");
  add_parsed(command, "--ttl", "SECONDS", request.ttl, parse_ttl,
             "If this creates the key, erase it after so long");
  add_request_id_flag(command, request.request_id);
}

void declare_touch(CLI::App& command, TouchRequest& request) {
  add_key_operand(command, request);
  add_parsed(command, "--ttl", "SECONDS", request.ttl, parse_ttl, "Erase the key after so long");
  command.add_flag("--permanent", request.permanent, "Keep the key for good");
  add_parsed(command, "--if-value", "V", request.if_value, verbatim,
             "Only if the key holds exactly this");
  add_request_id_flag(command, request.request_id);
}

}  // namespace

void add_step_commands(CLI::App& app, ClusterFlags& cluster) {
  add_operation(app, cluster, "atomic", "Run a file of steps at one instant, or none of them",
                declare_atomic, atomic, explain_atomic);
  add_operation(app, cluster, "add", "Add to a key's number, and print the sum", declare_add, add,
                explain_one_key<AddRequest>);
  add_operation(app, cluster, "touch", "Change only when a key expires", declare_touch, touch,
                explain_one_key<TouchRequest>);
}

}  // namespace roamtree::cli
