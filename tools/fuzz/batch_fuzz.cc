// Any bytes are safe to read as a batch of writes; what is read survives being written again, both
// in a batch and as a command.
#include <string>

#include "base/check.h"
#include "group/logged_write.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace roamtree::group;
  const std::string_view entry(reinterpret_cast<const char*>(data), size);
  BatchReader reader(entry);
  for (size_t position = 0; auto write = reader.next(); position = reader.position()) {
    RT_CHECK(BatchReader(entry, position).next() == write);

    std::string again = batch_header(reader.time_ms());
    append_to_batch(*write, again);
    RT_CHECK(BatchReader(again).next() == write);

    const roamtree::pb::Command command = to_command(*write, reader.time_ms());
    write->leaf_hint = roamtree::kNoNode;
    RT_CHECK(LoggedWrite::of(command.write()) == write);
  }
  return 0;
}
