// A view holds a few keys as they were read from the cluster, and the writes made to them since.
// Commands run on it at once, with no I/O. It notes what they have looked at, and so can give the
// steps of one `atomic` that makes their writes only if all of that is still true (transactor.h).
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/prefixes.h"
#include "roamtree/client.h"

namespace roamtree::gateway {

// What a key held when it was read.
struct Record {
  std::optional<std::string> value;
  std::optional<WallTime> expires_at;
  // The time until then. Some ways to read do not tell it.
  Ttl ttl;
};

class View;

// Runs commands on a view, and returns their reply, which may be an error. If it throws a Rejection
// instead, its writes are undone. After a conflict it runs again, so it must have no other effect.
using Body = std::function<std::string(View&)>;

// Each method that takes a key throws a Rejection if the key was not loaded. So does a write of a
// key or a value that is too long, or of a key that the gateway may not write.
class View {
 public:
  // `prefixes` are those to which the gateway is limited, or null.
  explicit View(const Prefixes* prefixes = nullptr) : prefixes_(prefixes) {}

  void load(std::string key, Record record);
  // Returns the body's reply, or the error that it threw.
  std::string run(const Body& body);

  bool has(std::string_view key);
  const std::optional<std::string>& value(std::string_view key);
  // Empty if the key is permanent or absent.
  Ttl ttl(std::string_view key);
  std::optional<WallTime> expires_at(std::string_view key);
  // Whether the key has that value, expires at that time, and has not been written here.
  bool still_holds(std::string_view key, const Record& record);

  void put(std::string_view key, std::string value, Ttl ttl);
  // Like `put`, but a key that is present keeps its expiry time.
  void put_keeping_ttl(std::string_view key, std::string value);
  // Returns whether the key is present, and otherwise does nothing. A time of zero erases it.
  bool touch(std::string_view key, Ttl ttl);
  void erase(std::string_view key);

  bool has_writes() const;
  bool has_created_or_erased() const;
  // Whether `ttl` was asked for one that its record did not tell. The replies are then worthless.
  bool lacked_ttl() const { return lacked_ttl_; }
  // The steps on these keys, in their order.
  std::vector<AtomicStep> steps(std::span<const std::string> keys) const;

 private:
  struct Draft {
    void add_write(const std::string& key, std::vector<AtomicStep>& steps) const;

    std::optional<std::string> value;
    Ttl ttl;
    bool has_new_value = false;
    bool has_new_ttl = false;
  };
  struct Slot {
    void add_expectations(const std::string& key, std::vector<AtomicStep>& steps) const;

    Record read;
    Draft draft;
    // Which parts of `read` some reply or write depends on.
    bool needs_presence = false;
    bool needs_value = false;
    bool needs_expiry = false;
  };

  Slot& slot_of(std::string_view key);
  Draft& change(std::string_view key);

  const Prefixes* prefixes_;
  std::map<std::string, Slot, std::less<>> slots_;
  // What the running body has overwritten.
  std::map<Slot*, Draft> undo_;
  bool lacked_ttl_ = false;
};

// Throws a Rejection unless the key is among those that `prefixes` let be written, or that is null.
void check_writable(std::string_view key, const Prefixes* prefixes);
// Throws a Rejection unless such a row can be stored.
void check_row(std::string_view key, std::string_view value);

}  // namespace roamtree::gateway
