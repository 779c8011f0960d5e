// Any stream is safe to send to the gateway. However it is cut it holds the same commands, each
// gets one well-formed reply, and a stranger's reach the cluster only after the password.
#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/check.h"
#include "gateway/commands.h"
#include "gateway/conversation.h"
#include "gateway/missing_commands.h"

namespace roamtree::gateway {
namespace {

constexpr size_t kSmallCommandBytes = 300;
constexpr std::string_view kPassword = "sesame";
constexpr auto kWords = std::to_array<const char*>({"0",
                                                    "1",
                                                    "3",
                                                    "nx",
                                                    "xx",
                                                    "ifeq",
                                                    "ex",
                                                    "px",
                                                    "get",
                                                    "match",
                                                    "count",
                                                    "rev",
                                                    "auth",
                                                    "default",
                                                    "sesame",
                                                    "docs",
                                                    "info",
                                                    "all",
                                                    "none",
                                                    "multi",
                                                    "span",
                                                    "with",
                                                    "put",
                                                    "add",
                                                    "keepttl",
                                                    "return redis.call('incr', KEYS[1])",
                                                    "exec",
                                                    "[^a-c]*?\\",
                                                    "18446744073709551615",
                                                    "01890a5d-ac96-774b-bcce-b302099a8057"});

std::string make_word(FuzzedDataProvider& input, bool is_name) {
  if (input.ConsumeIntegralInRange(0, 3) == 3) return input.ConsumeRandomLengthString();
  if (!is_name) return input.PickValueInArray(kWords);
  // In capitals, these fail by ending the connection.
  if (input.ConsumeIntegralInRange(0, 7) == 7) return input.ConsumeBool() ? "SCAN" : "MGET";
  const std::span<const Command> commands = all_commands();
  return std::string(commands[input.ConsumeIntegralInRange<size_t>(0, commands.size() - 1)].name);
}

// Mostly commands that are well framed, with raw bytes between them.
std::string make_stream(FuzzedDataProvider& input) {
  std::string stream;
  while (input.remaining_bytes() > 0) {
    const auto words = input.ConsumeIntegralInRange<size_t>(0, 7);
    stream += words == 0 ? input.ConsumeRandomLengthString() : reply::array(words);
    for (size_t word = 0; word < words; word++) stream += reply::bulk(make_word(input, word == 0));
  }
  return stream;
}

// A command that is beyond the limits becomes an empty word.
std::optional<Words> next_or_skipped(RequestReader& reader, size_t command_bytes) {
  std::optional<Words> words = reader.next(command_bytes);
  if (!reader.is_beyond_limits()) return words;
  reader.skip_command();
  return Words{""};
}

std::vector<Words> read_commands(std::string_view stream, size_t piece_bytes,
                                 size_t command_bytes = kSmallCommandBytes) {
  RequestReader reader;
  std::vector<Words> commands;
  for (size_t at = 0; at < stream.size(); at += piece_bytes) {
    reader.feed(stream.substr(at, piece_bytes));
    while (auto words = next_or_skipped(reader, command_bytes))
      commands.push_back(std::move(*words));
  }
  commands.push_back({reader.fault()});
  return commands;
}

void skip_reply(std::string_view& output) {
  const size_t end = output.find("\r\n");
  RT_CHECK(end != output.npos && end > 0);
  const char mark = output.front();
  const std::string rest(output.substr(1, end - 1));
  output.remove_prefix(end + 2);
  if (mark == '$' && rest != "-1") {
    RT_CHECK(output.substr(std::stoul(rest)).starts_with("\r\n"));
    output.remove_prefix(std::stoul(rest) + 2);
  } else if ((mark == '*' && rest != "-1") || mark == '%') {
    for (size_t left = std::stoul(rest) * (mark == '%' ? 2 : 1); left > 0; left--) {
      skip_reply(output);
    }
  } else {
    RT_CHECK(std::string_view("+-:_$*").find(mark) != output.npos);
  }
}

Result make_result(const Call& call, Random& random) {
  Result result{.outcome = static_cast<Outcome>(random.below(random.chance(0.1) ? 5 : 2))};
  if (random.chance(0.5)) result.value = call.key;
  if (call.kind == Call::Kind::kScan) result.rows.push_back({call.scan.from + "a", "value"});
  // That of RT.WATCH is its reply, and WATCH's row has a token.
  if (call.kind == Call::Kind::kOther) result.value = reply::ok();
  if (call.kind == Call::Kind::kOther && random.chance(0.9)) result.rows.push_back({"k", "token"});
  if (call.kind == Call::Kind::kBatch && (result.ok() || result.outcome == Outcome::kUnknown)) {
    result.count = random.below(call.operation->part_ends.size() + 1);
  }
  if (call.kind == Call::Kind::kTransaction) {
    View view;
    for (const std::string& key : call.operation->keys_in_order) view.load(key, {result.value});
    result.value = view.run(call.operation->body);
  }
  return result;
}

// The outcomes of each command's calls, by its place in the stream.
using Outcomes = std::map<uint64_t, std::set<Outcome>>;

// Whether an error is the right reply to a read. One that made no call can only have waited behind
// a command that was refused or left in doubt.
bool has_failed(const Outcomes& outcomes, uint64_t command) {
  if (const auto own = outcomes.find(command); own != outcomes.end()) {
    return own->second.upper_bound(Outcome::kNo) != own->second.end();
  }
  return std::any_of(outcomes.begin(), outcomes.lower_bound(command), [](const auto& earlier) {
    return earlier.second.contains(Outcome::kRefused) || earlier.second.contains(Outcome::kUnknown);
  });
}

void converse(std::string_view stream, size_t piece_bytes, Settings settings, Random random) {
  const bool may_call = settings.password.empty() || stream.find(kPassword) != stream.npos;
  const std::vector<Words> commands =
      read_commands(stream, stream.size(), stream.size() + (1 << 20));
  const bool has_password = !settings.password.empty();
  const std::string_view whole_stream = stream;
  // How many commands were read before the client had logged in.
  uint64_t commands_of_stranger = 0;
  bool has_failed_a_call = false;
  Outcomes outcomes;
  SharedState shared_state(std::move(settings), random);
  std::vector<std::pair<Ticket, Call>> calls;
  Conversation conversation(shared_state, 1, [&](Ticket ticket, Call call) {
    RT_CHECK(may_call);
    calls.emplace_back(ticket, std::move(call));
  });
  std::string output;
  while (!conversation.is_over()) {
    if (conversation.waits_to_log_in()) {
      conversation.log_in();
    } else if (conversation.wants_input() && (calls.empty() || random.chance(0.8))) {
      if (stream.empty()) conversation.end_input();
      conversation.receive(stream.substr(0, piece_bytes));
      stream.remove_prefix(std::min(piece_bytes, stream.size()));
    } else if (!calls.empty()) {
      std::swap(random.pick(calls), calls.back());
      Result result = make_result(calls.back().second, random);
      has_failed_a_call |= !result.ok() && result.outcome != Outcome::kNo;
      const Ticket ticket = calls.back().first;
      calls.pop_back();
      outcomes[ticket.job].insert(result.outcome);
      conversation.complete(ticket, std::move(result));
    }
    conversation.advance(random.chance(0.5) ? 1 : SIZE_MAX);
    if (!conversation.is_authenticated()) commands_of_stranger = shared_state.counters.commands;
    output += conversation.output();
    conversation.consume_output(conversation.output().size());
  }

  size_t replies = 0;
  for (std::string_view rest = output; !rest.empty(); replies++) skip_reply(rest);
  if (conversation.is_broken_off()) {
    // Only a command in capitals that has failed, and whose error phpredis would hide, may end the
    // connection with no reply.
    RT_CHECK(replies <= shared_state.counters.commands);
    bool is_in_transaction = false;
    for (size_t index = 0; index < replies; index++) {
      const std::string& earlier = commands.at(index).front();
      if (is_word(earlier, "multi")) is_in_transaction = true;
      if (is_word(earlier, "exec") || is_word(earlier, "discard")) is_in_transaction = false;
    }
    const auto may_close = [&](std::string_view name) {
      if (name == "EXEC") return is_in_transaction;
      return name.ends_with("SCAN") || name == "KEYS" || name == "MGET" ||
             (is_among(name, kMissingWithSilentErrors) &&
              absl::AsciiStrToUpper(std::string(name)) == name);
    };
    if (replies == shared_state.counters.commands) {
      // The next command was never read whole, so it must be one that is too large.
      RequestReader reader;
      reader.feed(whole_stream);
      for (size_t read = 0; read < replies; read++) RT_CHECK(next_or_skipped(reader, SIZE_MAX));
      RT_CHECK(!reader.next(conversation.is_authenticated() ? 1100 << 10 : 4 << 10));
      RT_CHECK(reader.is_beyond_limits() && may_close(reader.name()));
      return;
    }
    const std::string& name = commands.at(replies).front();
    RT_CHECK(may_close(name));
    // The gateway's word is not enough. Such a scan fails only with a call, or behind one.
    const bool is_plain = commands.at(replies) == Words{"SCAN", "0"} && !has_password;
    RT_CHECK(!is_plain || has_failed_a_call);
    RT_CHECK(name != "MGET" || has_failed(outcomes, replies) || replies < commands_of_stranger);
    return;
  }
  const bool had_fault = output.find("-ERR Protocol error") != output.npos ||
                         output.find("-UNSUPPORTED Protocol error") != output.npos;
  RT_CHECK(replies == shared_state.counters.commands ||
           (had_fault && replies == shared_state.counters.commands + 1));
}

}  // namespace
}  // namespace roamtree::gateway

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace roamtree::gateway;
  FuzzedDataProvider input(data, size);
  const auto piece_bytes = input.ConsumeIntegralInRange<size_t>(1, 64);
  const Settings settings{.password = std::string(input.ConsumeBool() ? kPassword : ""),
                          .overlap = static_cast<Overlap>(input.ConsumeIntegralInRange(0, 2)),
                          .cursors = {.are_long = input.ConsumeBool()},
                          .max_rows_in_flight = input.ConsumeIntegralInRange<size_t>(1, 2048)};
  const roamtree::Random random(input.ConsumeIntegral<uint8_t>());
  const std::string stream = make_stream(input);
  RT_CHECK(read_commands(stream, piece_bytes) == read_commands(stream, stream.size()));
  converse(stream, piece_bytes, settings, random);
  return 0;
}
