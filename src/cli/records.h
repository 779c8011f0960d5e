// The commands that read and write records. Each returns if it is done, and else throws a Failure.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "roamtree/client.h"

namespace roamtree::cli {

inline constexpr std::string_view kNotFound = "The key was not found.";
inline constexpr std::string_view kHoldsAnotherValue = "The key holds another value.";

struct RecordRequest {
  std::string key;
  std::string value;
  std::optional<std::string> if_value;
  std::optional<std::string> request_id;
  std::optional<std::chrono::milliseconds> ttl;
  // Whether keys and values, given and printed, are written with \xNN.
  bool escaped = false;
};

struct ScanRequest {
  std::string from;
  std::string to;
  uint64_t limit = UINT64_MAX;
  bool reverse = false;
  // Whether the bounds are written with \xNN, as the rows always are.
  bool escaped = false;
};

// An argument's bytes. If `escaped`, it is written with \xNN.
std::string bytes_of(const std::string& argument, bool escaped);
// The result's value and a newline, or nothing if it has no value.
std::string value_line(const Result& result, bool escaped);

void get(Client& client, const RecordRequest& request);
// Prints the seconds until a key expires, or "never".
void show_ttl(Client& client, const RecordRequest& request);
void explain_get(Client& client, const RecordRequest& request);
void insert(Client& client, const RecordRequest& request);
void put(Client& client, const RecordRequest& request);
void erase(Client& client, const RecordRequest& request);
// Prints rows as they come, so its memory does not grow with their number.
void scan(Client& client, const ScanRequest& request);
// The same, with the expiry times, which `load` keeps.
void dump(Client& client, const ScanRequest& request);
void for_each_row(Client& client, const ScanRequest& request,
                  const std::function<void(const Row&)>& use);

}  // namespace roamtree::cli
