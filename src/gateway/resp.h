// RESP, the Redis wire protocol: reading commands and encoding replies.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace roamtree::gateway {

// A command's name, and then its arguments. Never empty.
using Words = std::vector<std::string>;

// Cuts a client's stream into commands: arrays of bulk strings, or lines of words as a person types
// them. The commands do not depend on how the stream was cut into pieces.
//
// A length is checked before any memory is kept for it, so a reader holds at most one command and
// one piece. After a fault the stream yields nothing more, unless that command is skipped.
class RequestReader {
 public:
  void feed(std::string_view bytes);
  // Returns the next command, or nothing until more is fed. A command of more than `max_bytes` on
  // the wire is a fault.
  std::optional<Words> next(size_t max_bytes);
  // Whether any byte has been fed beyond the commands that have been returned.
  bool has_more() const { return words_missing_ > 0 || !unread().empty(); }
  // What was wrong with the stream, if anything.
  const std::string& fault() const { return fault_; }
  // Whether the fault is only that a command is beyond the gateway's limits, which Redis's exceed.
  bool is_beyond_limits() const { return is_beyond_limits_; }
  // After such a fault: throws the rest of that command away as it comes, and reads on.
  void skip_command();
  // The first word of the command that is being read, or that was at fault. It may be empty.
  std::string_view name() const { return words_.empty() ? std::string_view() : words_.front(); }
  // Roughly the memory that the reader takes.
  size_t bytes() const {
    return buffer_.capacity() + words_.capacity() * sizeof(std::string) +
           (words_.empty() ? 0 : command_bytes_);
  }

 private:
  // Each of these returns whether it got any further.
  bool begin_command(size_t max_bytes);
  bool read_word(size_t max_bytes);
  bool skip_bytes();
  bool read_typed_line(size_t max_bytes);
  bool fail(std::string fault, bool is_beyond_limits = false);

  struct Header {
    size_t number = 0;
    size_t bytes = 0;
  };
  std::optional<Header> peek_header();
  std::string_view unread() const { return std::string_view(buffer_).substr(consumed_); }

  std::string buffer_;
  size_t consumed_ = 0;
  // The command so far.
  Words words_;
  size_t words_missing_ = 0;
  size_t command_bytes_ = 0;
  bool is_skipping_ = false;
  // What is left of a word that is being skipped.
  size_t bytes_to_skip_ = 0;
  std::string fault_;
  bool is_beyond_limits_ = false;
};

// The numbers are those that HELLO takes. Of the types used here, only nulls and maps differ
// between the two.
enum class Protocol { kResp2 = 2, kResp3 = 3 };

// Each function encodes one reply. The elements of an array or a map follow its header.
namespace reply {

std::string status(std::string_view word);
inline std::string ok() { return status("OK"); }
// `text` begins with a code in capitals, such as ERR. A line break in it becomes a space.
std::string error(std::string_view text);
std::string integer(int64_t number);
std::string bulk(std::string_view bytes);
void append_bulk(std::string& out, std::string_view bytes);
std::string null(Protocol protocol);
std::string null_array(Protocol protocol);
std::string bulk_or_null(const std::optional<std::string>& bytes, Protocol protocol);
std::string array(size_t elements);
std::string map(size_t pairs, Protocol protocol);

}  // namespace reply

}  // namespace roamtree::gateway
