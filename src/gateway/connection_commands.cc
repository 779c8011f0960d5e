#include "gateway/handlers.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>

#include "gateway/missing_commands.h"

namespace roamtree::gateway {
namespace {

// Redis's name for the user that a bare password stands for. There is no other.
constexpr std::string_view kUser = "default";
// After this many wrong passwords, a client must connect again.
constexpr int kMostWrongPasswords = 3;
constexpr size_t kMaxNameBytes = 256;
// Unless it is set up otherwise.
constexpr int64_t kDatabasesOfRedis = 16;

std::array<unsigned char, SHA256_DIGEST_LENGTH> digest(std::string_view text) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> bytes{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), bytes.data());
  return bytes;
}

// Compares in constant time, so that the delay tells nothing of how near a guess was.
bool is_same_secret(std::string_view guess, std::string_view secret) {
  return CRYPTO_memcmp(digest(guess).data(), digest(secret).data(), SHA256_DIGEST_LENGTH) == 0;
}

void log_in(std::string_view user, std::string_view guess, Context& context) {
  const std::string& password = context.shared_state.settings.password;
  if (password.empty()) {
    throw Rejection(
        "ERR AUTH <password> called without any password configured for the default "
        "user. Start the gateway with --password-file, or send none.");
  }
  if (is_same_secret(guess, password) && user == kUser) {
    context.authenticated = true;
    return;
  }
  context.closing = ++context.wrong_passwords >= kMostWrongPasswords;
  throw Rejection("WRONGPASS invalid username-password pair");
}

std::string take_name(Arguments& arguments) {
  std::string name = arguments.take();
  const auto is_visible = [](char letter) { return letter > ' ' && letter <= '~'; };
  if (!std::ranges::all_of(name, is_visible))
    throw Rejection("ERR A name is ASCII, without spaces.");
  if (name.size() <= kMaxNameBytes) return name;
  throw unsupported(fmt::format("A name is at most {} bytes long.", kMaxNameBytes));
}

Protocol take_protocol(Arguments& arguments) {
  if (arguments.take_if("2")) return Protocol::kResp2;
  if (arguments.take_if("3")) return Protocol::kResp3;
  throw Rejection("NOPROTO unsupported protocol version");
}

std::string greeting(const Context& context) {
  const std::array<std::pair<std::string_view, std::string>, 7> fields = {{
      {"server", reply::bulk("roamtree")},
      {"version", reply::bulk(kRedisVersion)},
      {"proto", reply::integer(static_cast<int>(context.protocol))},
      {"id", reply::integer(context.id)},
      {"mode", reply::bulk("standalone")},
      {"role", reply::bulk("master")},
      {"modules", reply::array(0)},
  }};
  std::string map = reply::map(fields.size(), context.protocol);
  for (const auto& [name, value] : fields) map += reply::bulk(name) + value;
  return map;
}

std::string answer_client(Arguments& arguments, Context& context) {
  if (arguments.take_if("id")) return reply::integer(context.id);
  if (arguments.take_if("getname")) {
    return context.name.empty() ? reply::null(context.protocol) : reply::bulk(context.name);
  }
  if (arguments.take_if("setname")) {
    context.name = take_name(arguments);
    return reply::ok();
  }
  if (arguments.take_if("setinfo")) {
    if (arguments.take_if("lib-name")) context.library = arguments.take().substr(0, kMaxNameBytes);
    return reply::ok();
  }
  const std::string name = arguments.take();
  // A client that has asked for no replies would take them for those of later commands.
  context.closing |= is_word(name, "reply") && is_among(arguments.peek(), " off skip ");
  throw unknown_subcommand("client", name, "CLIENT has ID, GETNAME, SETNAME and SETINFO");
}

}  // namespace

Job hello(Arguments& arguments, Context& context) {
  const Protocol protocol = arguments.left() > 0 ? take_protocol(arguments) : context.protocol;
  std::string name = context.name;
  while (arguments.left() > 0) {
    if (arguments.take_if("auth")) {
      const std::string user = arguments.take();
      log_in(user, arguments.take(), context);
    } else if (arguments.take_if("setname")) {
      name = take_name(arguments);
    } else {
      throw syntax_error();
    }
  }
  if (!context.authenticated) {
    throw Rejection("NOAUTH Send AUTH first, or HELLO <protocol> AUTH default <password>.");
  }
  context.protocol = protocol;
  context.name = std::move(name);
  return {.reply = greeting(context)};
}

Job auth(Arguments& arguments, Context& context) {
  const std::string user = arguments.left() > 1 ? arguments.take() : std::string(kUser);
  const std::string guess = arguments.take();
  arguments.expect_end();
  log_in(user, guess, context);
  return {.reply = reply::ok()};
}

Job client(Arguments& arguments, Context& context) {
  return {.reply = answer_client(arguments, context)};
}

Job select(Arguments& arguments, Context& context) {
  const int64_t database = arguments.take_integer();
  context.wants_other_database = database != 0;
  if (database == 0) return {.reply = reply::ok()};
  if (database > 0 && database < kDatabasesOfRedis)
    throw unsupported("roamtree has only database 0.");
  throw Rejection("ERR DB index is out of range: roamtree has only database 0");
}

Job overlap(Arguments& arguments, Context& context) {
  if (arguments.left() == 0) return {.reply = reply::bulk(name_of(context.overlap))};
  const std::optional<Overlap> chosen = parse_overlap(arguments.take());
  if (!chosen || arguments.left() > 0) throw Rejection("ERR RT.OVERLAP takes none, reads or all.");
  context.overlap = *chosen;
  // The command runs alone, so that no command under the new rule overlaps one under the old.
  return {.reply = reply::ok(), .runs_alone = true};
}

Job ping(Arguments& arguments, Context& /*context*/) {
  if (arguments.left() > 1) throw Rejection("ERR wrong number of arguments for 'ping' command");
  std::string pong = arguments.left() == 1 ? reply::bulk(arguments.take()) : reply::status("PONG");
  return {.calls = {{.kind = Call::Kind::kPing}},
          .render = [pong = std::move(pong)](std::span<const Result>) { return pong; },
          .fits_view = true};
}

Job echo(Arguments& arguments, Context& /*context*/) {
  return {.reply = reply::bulk(arguments.take())};
}

Job quit(Arguments& /*arguments*/, Context& context) {
  context.closing = true;
  return {.reply = reply::ok()};
}

}  // namespace roamtree::gateway
