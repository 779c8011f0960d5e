// What `explain` prints for an operation on several keys: the groups that it would go to, in order,
// and what it would do at each. It finds them by lookups, and changes nothing.
#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>

#include "base/keys.h"
#include "base/table.h"
#include "roamtree/client.h"

namespace roamtree::cli {

// Each function throws a Failure if a lookup fails.
class Itinerary {
 public:
  explicit Itinerary(Client& client) : client_(client) {}

  // Adds a line for each stretch of the range that lies in one group, unless the line before it is
  // for that group too.
  void add_range(const KeyRange& range, std::string_view work);
  // Adds a line for each group that has a key of the steps. `work` is given whether that group has
  // the first step's key.
  void add_steps(std::span<const AtomicStep> steps, std::string_view (*work)(bool has_first));
  // Prints the lines, and then the sentence.
  void print(std::string_view sentence) const;

 private:
  struct Branch {
    std::string high;
    uint32_t group = 0;
    std::string home;
  };

  const Branch& branch_of(const std::string& key);
  void add_line(std::string keys, const Branch& branch, std::string_view work);

  Client& client_;
  // Those found so far, by their least keys.
  std::map<std::string, Branch, std::less<>> branches_;
  Table lines_{{"KEYS", "GROUP", "HOME", "WHAT IT DOES THERE"}};
  uint32_t last_group_ = 0;
};

}  // namespace roamtree::cli
