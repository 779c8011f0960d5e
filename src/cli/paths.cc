#include "cli/paths.h"

#include <spdlog/spdlog.h>

#include <cstdlib>

#include "base/keys.h"
#include "cli/failure.h"

namespace roamtree::cli {
namespace {

namespace fs = std::filesystem;

void require_one_meaning(std::string_view where, const fs::path& literal, const fs::path& meant) {
  std::error_code ignored;
  if (!fs::exists(literal, ignored) || fs::equivalent(literal, meant, ignored)) return;
  throw bad_input("{} means {}, but there is also {}; write the one that you mean in full.", where,
                  meant.string(), fs::absolute(literal).string());
}

}  // namespace

std::string parse_path(std::string_view flag, const std::string& text) {
  if (text.empty()) throw bad_input("{} is empty; give it a path.", flag);
  if (text != "~" && !text.starts_with("~/")) return text;
  const char* home = std::getenv("HOME");
  if (home == nullptr || *home != '/') {
    throw bad_input("{} begins with ~, but HOME is not set; write the path in full.", flag);
  }
  std::string expanded = home + text.substr(1);
  require_one_meaning(flag, text, expanded);
  return expanded;
}

std::string path_in_settings(std::string_view where, const std::string& text,
                             const fs::path& settings_file) {
  if (text.find('\0') != text.npos) throw bad_input("{} has a zero byte; remove it.", where);
  const fs::path path = parse_path(where, text);
  if (path.is_absolute()) return path;
  if (text.starts_with('~') || text.starts_with('$') || text.starts_with('%')) {
    throw bad_input("{} is '{}', and only ~/ is expanded; write the path in full.", where,
                    escape(text));
  }
  const fs::path anchored = fs::canonical(fs::absolute(settings_file).parent_path()) / path;
  require_one_meaning(where, path, anchored);
  if (std::error_code ignored; !fs::exists(anchored, ignored)) {
    spdlog::warn("{} means {}, which does not exist yet.", where, anchored.string());
  }
  return anchored;
}

}  // namespace roamtree::cli
