// Sends TlsRecords a stream of records in pieces: some sealed with the right key, whatever they
// hold, and some forged. It may return only a prefix of the data that was sealed, and all of that
// unless it reports a fault.
#include <fuzzer/FuzzedDataProvider.h>

#include <string>
#include <vector>

#include "base/check.h"
#include "net/tls_records.h"

namespace roamtree::net {
namespace {

constexpr TrafficSecret kSecret{1};

struct Stream {
  std::string bytes;
  // The data in it, as far as the first forgery.
  std::string data;
  bool is_forged = false;
};

Stream make_stream(FuzzedDataProvider& input) {
  Stream stream;
  TrafficKey key(kSecret);
  while (input.remaining_bytes() > 0) {
    std::string content = input.ConsumeRandomLengthString(kRecordBytes);
    if (input.ConsumeIntegralInRange(0, 7) == 0) {
      stream.is_forged |= !content.empty();
      stream.bytes += content;
      continue;
    }
    if (input.ConsumeIntegralInRange(0, 7) == 0) content.resize(kRecordBytes);
    // A type of zero is padding, which makes the content's last byte the type.
    const auto type = input.ConsumeIntegral<char>();
    key.seal(static_cast<ContentType>(type), content, stream.bytes);
    content += type;
    content.erase(content.find_last_not_of('\0') + 1);
    if (content.ends_with('\x17') && !stream.is_forged) {
      stream.data += content.substr(0, content.size() - 1);
    }
    if (content.ends_with('\x16') && content.starts_with('\x18')) key.update();
  }
  return stream;
}

}  // namespace
}  // namespace roamtree::net

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace roamtree::net;
  FuzzedDataProvider input(data, size);
  const auto piece_bytes = input.ConsumeIntegralInRange<size_t>(1, 20'000);
  const Stream stream = make_stream(input);

  TlsRecords records(TrafficSecret{}, kSecret);
  std::string received;
  std::vector<char> buffer;
  for (size_t at = 0; at < stream.bytes.size(); at += piece_bytes) {
    // Both are of the least size, so that the sanitizer sees any access beyond them.
    const std::string piece = stream.bytes.substr(at, piece_bytes);
    if (buffer.size() != piece.size() + kRecordBytes) {
      buffer = std::vector<char>(piece.size() + kRecordBytes);
    }
    received += records.decrypt(piece, buffer);
  }
  RT_CHECK(stream.data.starts_with(received));
  RT_CHECK(received == stream.data || !records.fault().empty());
  return 0;
}
