// The scripts that EVALSHA can name. When they take too much room, those that have gone unused for
// longest are forgotten. Clients send a script again when they are told NOSCRIPT.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>

namespace roamtree::gateway {

inline constexpr size_t kMaxScriptBytes = 64 << 10;
inline constexpr size_t kMaxScriptCacheBytes = 16 << 20;

struct Script {
  std::string sha1;
  std::string source;
};

class ScriptCache {
 public:
  // Throws a Rejection if the script is too long, or does not compile.
  std::shared_ptr<const Script> add(std::string source);
  // Ignores case. Returns null if there is no such script.
  std::shared_ptr<const Script> find(std::string sha1);

 private:
  using Scripts = std::list<std::shared_ptr<const Script>>;

  // The one that was used last is at the back.
  Scripts scripts_;
  std::map<std::string, Scripts::iterator> by_sha1_;
  size_t bytes_ = 0;
};

}  // namespace roamtree::gateway
