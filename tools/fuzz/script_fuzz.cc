// Any script, and any pattern on any text, ends soon with a reply or a Rejection.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "gateway/arguments.h"
#include "gateway/script.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace roamtree::gateway;
  FuzzedDataProvider input(data, size);
  const Words arguments = {input.ConsumeRandomLengthString(), input.ConsumeRandomLengthString()};
  // Lua is built without coverage, so the fuzzer is given beginnings that compile.
  std::string source = input.PickValueInArray(
      {"", "return ", "return {ARGV[1]:find(ARGV[2])}", "return {ARGV[1]:gsub(ARGV[2], '%0')}",
       "return redis.call(unpack(ARGV))", "return {[ARGV[1]] = ARGV[2]}"});
  source += input.ConsumeRemainingBytesAsString();
  const auto echo = [](const Words& words) { return reply::array(1) + reply::bulk(words.back()); };
  try {
    const std::string answer =
        run_script({.source = source, .arguments = arguments, .run_command = echo});
    RT_CHECK(answer.ends_with("\r\n"));
  } catch (const Rejection& rejection) {
    RT_CHECK(std::string_view(rejection.what()).starts_with("UNSUPPORTED "));
  }
  return 0;
}
