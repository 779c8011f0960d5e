// The command that finds a run of absent keys, and inserts them.
#include "cli/client_commands.h"
#include "cli/commands.h"
#include "cli/itinerary.h"
#include "cli/records.h"
#include "cli/row_text.h"
#include "cli/span_file.h"
#include "cli/step_file.h"
#include "cli/write_outcome.h"

namespace roamtree::cli {
namespace {

struct ClaimRequest {
  std::string spans_path;
  uint32_t count = 0;
  std::string value;
  Ttl ttl;
  std::optional<std::string> steps_path;
  bool leave_no_single = false;
  bool apart = false;
  bool print_steps = false;
  std::optional<std::string> request_id;
  bool escaped = false;
};

std::string output_of(const Result& result, bool print_steps) {
  std::string output;
  for (size_t index = 0; index < result.rows.size(); index++) {
    if (result.row_steps[index] == 0) {
      output += escape(result.rows[index].key) + '\n';
    } else if (print_steps) {
      output += format_row(Row(result.rows[index]));
    }
  }
  return output;
}

void require_one_standard_input(const ClaimRequest& request) {
  if (request.spans_path != "-" || request.steps_path != "-") return;
  throw bad_input("Standard input cannot hold both the spans and the steps; put one in a file.");
}

std::string sold_out(const ClaimRequest& request) {
  const char* plural = request.count == 1 ? "" : "s";
  if (request.apart)
    return fmt::format("The spans do not have {} absent key{}.", request.count, plural);
  return fmt::format("No span has a run of {} absent key{}{}.", request.count, plural,
                     request.leave_no_single ? " that leaves none alone" : "");
}

void claim(Client& client, const ClaimRequest& request) {
  require_one_standard_input(request);
  auto options = identified(
      ClaimOptions{
          .ttl = request.ttl, .leave_no_single = request.leave_no_single, .apart = request.apart},
      request.request_id);
  const SpanFile spans(request.spans_path);
  std::optional<StepFile> steps;
  if (request.steps_path) options.with = steps.emplace(*request.steps_path).steps();

  const Result result =
      client.claim(spans.spans(), request.count, bytes_of(request.value, request.escaped), options);
  if (result.outcome != Outcome::kBadInput) {
    spans.source().print_doubt();
    if (steps) steps->source().print_doubt();
  }
  if (steps) steps->report_failed_step(result);
  report_write(result, options.request_id, output_of(result, request.print_steps),
               sold_out(request));
}

void explain_claim(Client& client, const ClaimRequest& request) {
  require_one_standard_input(request);
  const SpanFile file(request.spans_path);
  Itinerary itinerary(client);
  for (const Span& span : file.spans()) {
    itinerary.add_range({key_of(span, span.first), successor_of(key_of(span, span.last))},
                        request.apart
                            ? "notes the absent keys, and goes on if they are too few"
                            : "inserts the first run, or else records that it passed and goes on");
  }
  if (request.steps_path) {
    itinerary.add_steps(StepFile(*request.steps_path).steps(), [](bool) -> std::string_view {
      return "checks these steps, and pins their keys unless the run is in this group";
    });
  }
  itinerary.print(request.apart
                      ? "It travels from home to home until it has found enough, and inserts them "
                        "all at one instant."
                      : "It travels from home to home, and stops at the first that has a run.");
}

void declare_claim(CLI::App& command, ClaimRequest& request) {
  add_parsed(command, "FILE", "", request.spans_path, parse_path,
             "Spans in order of preference, as PREFIX<tab>FIRST<tab>LAST; - is standard input")
      ->required();
  add_parsed(command, "COUNT", "", request.count, between<int>(1, kMaxClaimKeys),
             "How many keys, up to 256")
      ->required();
  add_parsed(command, "VALUE", "", request.value, verbatim, "What each key is to hold")->required();
  add_parsed(command, "--ttl", "SECONDS", request.ttl, parse_ttl, "Erase the keys after so long");
  CLI::Option* with = add_parsed(command, "--with", "FILE", request.steps_path, parse_path,
                                 "Steps, as for atomic, that happen with the claim or stop it");
  // It is off so that each line of the output is a key. Turn it on to read what a step found.
  // There is no gain to measure (journal/several-keys-interfaces.md).
  command
      .add_flag("--print-steps", request.print_steps,
                "After the keys, print what atomic would print for those steps")
      ->needs(with);
  // Off by default; see ClaimOptions::leave_no_single.
  command.add_flag("--leave-no-single", request.leave_no_single,
                   "Pass over a run that would leave one absent key alone beside it");
  // Off by default; see ClaimOptions::apart.
  command.add_flag("--apart", request.apart, "Take the first absent keys, neighbours or not")
      ->excludes("--leave-no-single");
  add_request_id_flag(command, request.request_id);
  // Off by default, for the same reason as in add_key_operand.
  command.add_flag("--escaped", request.escaped, "VALUE uses \\xNN, as the files always do");
}

}  // namespace

void add_claim_command(CLI::App& app, ClusterFlags& cluster) {
  add_operation(app, cluster, "claim",
                "Insert the first run of absent keys in some spans, and print them", declare_claim,
                claim, explain_claim);
}

}  // namespace roamtree::cli
