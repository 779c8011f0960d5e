#include "check/history_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "base/keys.h"

namespace roamtree::check {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kFormatVersion = 1;

int64_t to_json(Instant time) { return time.time_since_epoch().count(); }

Json to_json(const Rows& rows) {
  Json list = Json::array();
  for (const RowView row : rows) list.push_back(Json::array({escape(row.key), escape(row.value)}));
  return list;
}

Json to_json(const Call& call) {
  Json line = {{"op", kKindNames[static_cast<size_t>(call.kind)]},
               {"client", call.client},
               {"start", to_json(call.start)}};
  if (call.end != kNever) line["end"] = to_json(call.end);
  if (call.kind == Kind::kScan) {
    line["from"] = escape(call.scan.from);
    line["to"] = escape(call.scan.to);
    if (call.scan.limit != 0) line["limit"] = call.scan.limit;
    if (call.scan.reverse) line["reverse"] = true;
    line["rows"] = to_json(call.result.rows);
  } else if (call.kind == Kind::kLoad) {
    line["rows"] = to_json(call.rows);
  } else {
    line["key"] = escape(call.key);
  }
  if (call.kind == Kind::kInsert || call.kind == Kind::kPut) line["value"] = escape(call.value);
  if (call.if_value) line["if_value"] = escape(*call.if_value);
  if (call.if_present) line["if_present"] = true;
  if (call.return_previous) line["return_previous"] = true;
  if (call.ttl) line["ttl_ms"] = call.ttl->count();
  if (!call.request_id.empty()) line["request_id"] = escape(call.request_id);
  if (call.final) line["final"] = true;
  line["outcome"] = kOutcomeNames[static_cast<size_t>(call.result.outcome)];
  if (call.result.value) line["found"] = escape(*call.result.value);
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
void require_known_fields(const Json& line) {
  constexpr std::array<std::string_view, 20> kFields = {
      "op",   "client",     "start",           "end",     "key",  "value", "if_value", "request_id",
      "from", "to",         "limit",           "reverse", "rows", "final", "outcome",  "found",
      "note", "if_present", "return_previous", "ttl_ms"};
  for (const auto& field : line.items()) index_of(kFields, field.key(), "field");
}

Call call_of(const Json& line) {
  require_known_fields(line);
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
  if (call.kind == Kind::kScan) {
    call.scan = {.from = optional_bytes(line, "from").value_or(""),
                 .to = optional_bytes(line, "to").value_or(""),
                 .limit = line.value("limit", uint64_t{0}),
                 .reverse = line.value("reverse", false)};
    call.result.rows = rows_of(line);
  } else if (call.kind == Kind::kLoad) {
    call.rows = rows_of(line);
  } else {
    call.key = bytes_of(line.at("key"));
  }
  if (call.kind == Kind::kInsert || call.kind == Kind::kPut) {
    call.value = bytes_of(line.at("value"));
  }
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
  out << Json{{"op", "header"}, {"version", kFormatVersion}, {"preloaded", history.preloaded}}
      << '\n';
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
