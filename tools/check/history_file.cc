#include "check/history_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "base/keys.h"

namespace roamtree::check {
namespace {

using Json = nlohmann::ordered_json;

// The second added the operations of several steps. A history without them is written as the first.
constexpr int kFormatVersion = 2;

int64_t to_json(Instant time) { return time.time_since_epoch().count(); }

Json to_json(const Rows& rows) {
  Json list = Json::array();
  for (const RowView row : rows) list.push_back(Json::array({escape(row.key), escape(row.value)}));
  return list;
}

void add_increment(const Increment& increment, Json& object) {
  object["delta"] = increment.delta;
  if (increment.min != Increment().min) object["min"] = increment.min;
  if (increment.max != Increment().max) object["max"] = increment.max;
}

Json steps_to_json(const Call& call) {
  Json list = Json::array();
  for (const CallStep& step : call.steps) {
    Json object = {{"op", kStepNames.at(step.kind)}, {"key", escape(step.key)}};
    if (step.has_value()) object["value"] = escape(step.value);
    if (step.kind == CallStep::kAdd) add_increment(step.increment, object);
    if (step.ttl) object["ttl_ms"] = step.ttl->count();
    if (list.size() < call.findings.by_step.size()) {
      if (const auto& found = call.findings.by_step[list.size()]) object["found"] = escape(*found);
    }
    list.push_back(std::move(object));
  }
  return list;
}

void add_claim(const Call& call, Json& line) {
  for (const CallSpan& span : call.spans) {
    Json object = {{"prefix", escape(span.prefix)},
                   {"first", escape(span.first)},
                   {"last", escape(span.last)}};
    if (span.binary) object["binary"] = true;
    line["spans"].push_back(std::move(object));
  }
  line["count"] = call.run_length;
  if (call.leave_no_single) line["leave_no_single"] = true;
  if (call.apart) line["apart"] = true;
}

bool has_value(const Call& call) {
  return call.kind == Kind::kInsert || call.kind == Kind::kPut || call.kind == Kind::kClaim;
}

bool returns_rows(const Call& call) {
  return call.kind == Kind::kScan || call.kind == Kind::kTake || call.kind == Kind::kClaim;
}

Json to_json(const Call& call) {
  Json line = {{"op", kKindNames[static_cast<size_t>(call.kind)]},
               {"client", call.client},
               {"start", to_json(call.start)}};
  if (call.end != kNever) line["end"] = to_json(call.end);
  if (has_range(call)) {
    line["from"] = escape(call.scan.from);
    line["to"] = escape(call.scan.to);
    if (call.scan.limit != 0) line["limit"] = call.scan.limit;
    if (call.scan.reverse) line["reverse"] = true;
  }
  if (returns_rows(call)) line["rows"] = to_json(call.result.rows);
  if (call.kind == Kind::kLoad) line["rows"] = to_json(call.rows);
  if (call.result.ended_rows != 0) line["ended_rows"] = call.result.ended_rows;
  if (has_key(call)) line["key"] = escape(call.key);
  if (has_value(call)) line["value"] = escape(call.value);
  if (call.kind == Kind::kAdd) add_increment(call.increment, line);
  if (call.kind == Kind::kClaim) add_claim(call, line);
  if (!call.steps.empty()) line["steps"] = steps_to_json(call);
  if (call.if_value) line["if_value"] = escape(*call.if_value);
  if (call.if_present) line["if_present"] = true;
  if (call.return_previous) line["return_previous"] = true;
  if (call.ttl) line["ttl_ms"] = call.ttl->count();
  if (!call.request_id.empty()) line["request_id"] = escape(call.request_id);
  if (call.final) line["final"] = true;
  line["outcome"] = kOutcomeNames[static_cast<size_t>(call.result.outcome)];
  if (call.result.value) line["found"] = escape(*call.result.value);
  if (call.findings.failed_step != 0) line["failed_step"] = call.findings.failed_step;
  if (call.kind == Kind::kCount && call.result.ok()) line["count"] = call.findings.count;
  return line;
}

// The functions below throw std::exception at anything malformed.

std::string bytes_of(const Json& field) {
  std::optional<std::string> bytes = unescape(field.get_ref<const std::string&>());
  if (!bytes) throw std::invalid_argument("a backslash must begin \\xNN");
  return std::move(*bytes);
}

std::optional<std::string> optional_bytes(const Json& line, const char* name) {
  const auto field = line.find(name);
  if (field == line.end() || field->is_null()) return std::nullopt;
  return bytes_of(*field);
}

// Rounding a fraction would make calls overlap, and so hide violations.
Instant time_of(const Json& field) {
  if (!field.is_number_integer()) throw std::invalid_argument("times are whole nanoseconds");
  return Instant(Duration(field.get<int64_t>()));
}

std::chrono::milliseconds ttl_of(const Json& field) {
  if (!field.is_number_unsigned() || field > kMaxTtl.count()) {
    throw std::invalid_argument("a time to live is whole milliseconds, up to a hundred years");
  }
  return std::chrono::milliseconds(field.get<int64_t>());
}

std::vector<Row> rows_of(const Json& line) {
  std::vector<Row> rows;
  for (const Json& row : line.value("rows", Json::array())) {
    rows.push_back({bytes_of(row.at(0)), bytes_of(row.at(1))});
  }
  return rows;
}

size_t index_of(const auto& names, std::string_view name, std::string_view what) {
  const auto found = std::ranges::find(names, name);
  if (found == names.end()) throw std::invalid_argument(fmt::format("no {} \"{}\"", what, name));
  return found - names.begin();
}

// A misspelled field must not quietly turn a call into another.
void require_known_fields(const Json& object, std::initializer_list<std::string_view> fields) {
  for (const auto& field : object.items()) index_of(fields, field.key(), "field");
}

int64_t integer_of(const Json& field) {
  if (!field.is_number_integer() ||
      (field.is_number_unsigned() && field.get<uint64_t>() > uint64_t{INT64_MAX})) {
    throw std::invalid_argument("a delta or a bound is a signed 64-bit number");
  }
  return field.get<int64_t>();
}

size_t count_of(const Json& field) {
  if (!field.is_number_unsigned()) throw std::invalid_argument("a count is a whole number");
  return field.get<size_t>();
}

Increment increment_of(const Json& object) {
  Increment increment{integer_of(object.at("delta"))};
  if (object.contains("min")) increment.min = integer_of(object.at("min"));
  if (object.contains("max")) increment.max = integer_of(object.at("max"));
  return increment;
}

void read_steps(const Json& line, Call& call) {
  for (const Json& object : line.value("steps", Json::array())) {
    require_known_fields(object, {"op", "key", "value", "ttl_ms", "delta", "min", "max", "found"});
    CallStep step{CallStep::Kind(index_of(kStepNames, object.at("op").get<std::string>(), "step")),
                  bytes_of(object.at("key"))};
    if (step.has_value()) step.value = bytes_of(object.at("value"));
    if (step.kind == CallStep::kAdd) step.increment = increment_of(object);
    if (object.contains("ttl_ms")) step.ttl = ttl_of(object.at("ttl_ms"));
    call.steps.push_back(std::move(step));
    if (call.result.ok()) call.findings.by_step.push_back(optional_bytes(object, "found"));
  }
  if (line.contains("failed_step")) call.findings.failed_step = count_of(line.at("failed_step"));
}

void read_claim(const Json& line, Call& call) {
  for (const Json& object : line.at("spans")) {
    require_known_fields(object, {"prefix", "first", "last", "binary"});
    call.spans.push_back({bytes_of(object.at("prefix")), bytes_of(object.at("first")),
                          bytes_of(object.at("last")), object.value("binary", false)});
  }
  call.run_length = count_of(line.at("count"));
  call.leave_no_single = line.value("leave_no_single", false);
  call.apart = line.value("apart", false);
}

Call call_of(const Json& line) {
  require_known_fields(line, {"op",         "client",      "start",           "end",
                              "key",        "value",       "if_value",        "request_id",
                              "from",       "to",          "limit",           "reverse",
                              "rows",       "final",       "outcome",         "found",
                              "note",       "if_present",  "return_previous", "ttl_ms",
                              "steps",      "failed_step", "delta",           "min",
                              "max",        "spans",       "count",           "leave_no_single",
                              "ended_rows", "apart"});
  Call call{.client = line.value("client", uint64_t{0}),
            .kind = Kind(index_of(kKindNames, line.at("op").get<std::string>(), "op")),
            .start = time_of(line.at("start")),
            .if_value = optional_bytes(line, "if_value"),
            .if_present = line.value("if_present", false),
            .return_previous = line.value("return_previous", false),
            .request_id = optional_bytes(line, "request_id").value_or(""),
            .final = line.value("final", false)};
  if (line.contains("ttl_ms")) call.ttl = ttl_of(line.at("ttl_ms"));
  call.result.outcome =
      Outcome(index_of(kOutcomeNames, line.at("outcome").get<std::string>(), "outcome"));
  call.result.value = optional_bytes(line, "found");
  if (call.result.outcome != Outcome::kUnknown || line.contains("end")) {
    call.end = time_of(line.at("end"));
  }
  if (has_range(call)) {
    call.scan = {.from = optional_bytes(line, "from").value_or(""),
                 .to = optional_bytes(line, "to").value_or(""),
                 .limit = line.value("limit", uint64_t{call.kind == Kind::kTake ? 1U : 0U}),
                 .reverse = line.value("reverse", false)};
  }
  if (returns_rows(call)) call.result.rows = rows_of(line);
  if (call.kind == Kind::kLoad) call.rows = rows_of(line);
  if (line.contains("ended_rows")) call.result.ended_rows = count_of(line.at("ended_rows"));
  if (has_key(call)) call.key = bytes_of(line.at("key"));
  if (has_value(call)) call.value = bytes_of(line.at("value"));
  if (call.kind == Kind::kAdd) call.increment = increment_of(line);
  if (call.kind == Kind::kClaim) read_claim(line, call);
  if (call.kind == Kind::kAtomic || call.kind == Kind::kClaim) read_steps(line, call);
  if (call.kind == Kind::kCount && call.result.ok())
    call.findings.count = count_of(line.at("count"));
  return call;
}

void add_line(const Json& line, History& history) {
  if (line.at("op") == "header") {
    if (line.at("version").get<int>() > kFormatVersion) {
      throw std::invalid_argument("the format is newer than this program; use a newer one");
    }
    history.preloaded |= line.value("preloaded", false);
  } else if (line.at("op") == "isolated") {
    history.isolations.push_back(
        {line.at("client").get<uint64_t>(), time_of(line.at("start")), time_of(line.at("end"))});
  } else if (line.at("op") == "clocks_wrong") {
    history.clocks_wrong_from = std::min(history.clocks_wrong_from, time_of(line.at("start")));
  } else {
    history.calls.push_back(call_of(line));
  }
}

}  // namespace

void write_history(const History& history, std::ostream& out) {
  const int version = std::ranges::any_of(history.calls, is_joint) ? kFormatVersion : 1;
  out << Json{{"op", "header"}, {"version", version}, {"preloaded", history.preloaded}} << '\n';
  for (const Isolation& cut : history.isolations) {
    out << Json{{"op", "isolated"},
                {"client", cut.client},
                {"start", to_json(cut.start)},
                {"end", to_json(cut.end)}}
        << '\n';
  }
  if (history.clocks_wrong_from != kNever) {
    out << Json{{"op", "clocks_wrong"}, {"start", to_json(history.clocks_wrong_from)}} << '\n';
  }
  for (const Call& call : history.calls) out << to_line(call);
}

std::string to_line(const Call& call) { return to_json(call).dump() + '\n'; }

std::optional<std::string> read_history(std::istream& in, History& history) {
  std::string text;
  for (size_t number = 1; std::getline(in, text); ++number) {
    if (text.empty()) continue;
    try {
      add_line(Json::parse(text), history);
    } catch (const std::exception& error) {
      return fmt::format("line {}: {}", number, error.what());
    }
  }
  if (in.bad()) return "it cannot be read";
  return std::nullopt;
}

}  // namespace roamtree::check
