#include "gateway/resp.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <utility>

#include "base/keys.h"

namespace roamtree::gateway {
namespace {

constexpr std::string_view kLineEnd = "\r\n";
// A header is a type byte, up to 13 digits and the line's end.
constexpr size_t kMaxHeaderBytes = 16;
// Words have their own limit: an empty one costs far more memory than its six bytes on the wire.
constexpr size_t kMaxWords = 16'384;
// Redis takes no longer string, and no client sends a command with so many.
constexpr size_t kMaxValidLength = 512 << 20;
// A line is searched again whenever it grows, which is cheap only while it is short.
constexpr size_t kMaxTypedLineBytes = 32 << 10;
// An idle connection keeps no larger buffer than this.
constexpr size_t kKeptBytes = 8 << 10;
// phpredis reads a line into a buffer of 4 KiB, and takes what does not fit for the next reply.
// Other clients may have less room, since Redis's own errors are short.
constexpr size_t kMaxErrorBytes = 1000;
// An error that is too long loses its middle. Its code is at the start, and its remedy at the end.
constexpr size_t kKeptStartOfError = 400;

}  // namespace

void RequestReader::feed(std::string_view bytes) {
  if (!fault_.empty()) return;
  buffer_.erase(0, std::exchange(consumed_, 0));
  buffer_ += bytes;
}

std::optional<Words> RequestReader::next(size_t max_bytes) {
  while (fault_.empty() && !unread().empty()) {
    if (!(words_missing_ == 0 ? begin_command(max_bytes) : read_word(max_bytes))) break;
    if (words_missing_ == 0 && !words_.empty()) return std::exchange(words_, {});
  }
  if (unread().empty() && buffer_.capacity() > kKeptBytes) {
    std::string().swap(buffer_);
    consumed_ = 0;
  }
  return std::nullopt;
}

void RequestReader::skip_command() {
  fault_.clear();
  is_beyond_limits_ = false;
  words_ = Words();
  is_skipping_ = true;
}

bool RequestReader::skip_bytes() {
  const size_t bytes = std::min(bytes_to_skip_, unread().size());
  consumed_ += bytes;
  bytes_to_skip_ -= bytes;
  if (bytes_to_skip_ == 0) words_missing_--;
  return true;
}

bool RequestReader::begin_command(size_t max_bytes) {
  is_skipping_ = false;
  if (unread().front() != '*') return read_typed_line(std::min(max_bytes, kMaxTypedLineBytes));
  const std::optional<Header> header = peek_header();
  if (!header) return false;
  words_missing_ = header->number;
  command_bytes_ = header->bytes;
  consumed_ += header->bytes;
  return true;
}

bool RequestReader::read_word(size_t max_bytes) {
  if (bytes_to_skip_ > 0) return skip_bytes();
  if (unread().front() != '$') {
    return fail(fmt::format("expected '$', got '{}'", escape(unread().substr(0, 1))));
  }
  const std::optional<Header> header = peek_header();
  if (!header) return false;
  const size_t bytes = header->bytes + header->number + kLineEnd.size();
  if (is_skipping_) {
    bytes_to_skip_ = bytes;
    return skip_bytes();
  }
  if (command_bytes_ + bytes > max_bytes) {
    return fail(fmt::format("a command of over {} bytes", max_bytes), /*is_beyond_limits=*/true);
  }
  if (unread().size() < bytes) return false;
  if (!unread().substr(0, bytes).ends_with(kLineEnd)) return fail("a string of the wrong length");
  words_.emplace_back(unread().substr(header->bytes, header->number));
  // This waits for the command's name, which decides how its failure is reported.
  if (words_missing_ > kMaxWords) {
    return fail(fmt::format("over {} arguments", kMaxWords), /*is_beyond_limits=*/true);
  }
  words_missing_--;
  command_bytes_ += bytes;
  consumed_ += bytes;
  return true;
}

bool RequestReader::read_typed_line(size_t max_bytes) {
  const size_t end = unread().substr(0, max_bytes).find('\n');
  if (end == std::string_view::npos) {
    if (unread().size() < max_bytes) return false;
    return fail(fmt::format("a line of over {} bytes", max_bytes));
  }
  const absl::string_view line(unread().data(), end);
  consumed_ += end + 1;
  // Redis would strip quotes from a typed line. Storing them instead would be a wrong answer.
  if (line.find_first_of("\"'") != line.npos) {
    return fail("quotes in an inline command", /*is_beyond_limits=*/true);
  }
  words_ = absl::StrSplit(line, absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
  return true;
}

std::optional<RequestReader::Header> RequestReader::peek_header() {
  const std::string_view text = unread().substr(0, kMaxHeaderBytes);
  const size_t end = text.find(kLineEnd);
  if (end == std::string_view::npos) {
    if (text.size() == kMaxHeaderBytes) fail("an invalid length");
    return std::nullopt;
  }
  Header header{.bytes = end + kLineEnd.size()};
  const auto [stop, error] = std::from_chars(&text[1], &text[end], header.number);
  if (error == std::errc() && stop == &text[end] && header.number <= kMaxValidLength) {
    return header;
  }
  fail("an invalid length");
  return std::nullopt;
}

bool RequestReader::fail(std::string fault, bool is_beyond_limits) {
  is_beyond_limits_ = is_beyond_limits;
  fault_ = std::move(fault);
  return false;
}

}  // namespace roamtree::gateway

namespace roamtree::gateway::reply {

std::string status(std::string_view word) { return fmt::format("+{}\r\n", word); }

std::string error(std::string_view text) {
  std::string line(text);
  if (line.size() > kMaxErrorBytes) {
    constexpr std::string_view kGap = " [...] ";
    line.replace(kKeptStartOfError, line.size() - kMaxErrorBytes + kGap.size(), kGap);
  }
  std::ranges::replace(line, '\r', ' ');
  std::ranges::replace(line, '\n', ' ');
  return fmt::format("-{}\r\n", line);
}

std::string integer(int64_t number) { return fmt::format(":{}\r\n", number); }

std::string bulk(std::string_view bytes) {
  std::string out;
  append_bulk(out, bytes);
  return out;
}

void append_bulk(std::string& out, std::string_view bytes) {
  absl::StrAppend(&out, "$", bytes.size(), "\r\n", absl::string_view(bytes.data(), bytes.size()),
                  "\r\n");
}

std::string null(Protocol protocol) { return protocol == Protocol::kResp3 ? "_\r\n" : "$-1\r\n"; }

std::string null_array(Protocol protocol) {
  return protocol == Protocol::kResp2 ? "*-1\r\n" : null(protocol);
}

std::string bulk_or_null(const std::optional<std::string>& bytes, Protocol protocol) {
  return bytes ? bulk(*bytes) : null(protocol);
}

std::string array(size_t elements) { return fmt::format("*{}\r\n", elements); }

std::string map(size_t pairs, Protocol protocol) {
  return protocol == Protocol::kResp3 ? fmt::format("%{}\r\n", pairs) : array(2 * pairs);
}

}  // namespace roamtree::gateway::reply
