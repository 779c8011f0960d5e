// The calls of the C interface on a whole range: take, count, delete-range and prepare.
#include "start.h"

using namespace roamtree;
using namespace roamtree::c;

void roamtree_take_async(roamtree_client* client, roamtree_bytes from, roamtree_bytes to,
                         uint32_t limit, const roamtree_write_options* options,
                         roamtree_queue* queue, uint64_t tag) {
  start(convert(options, {}), queue, tag, [&](const WriteOptions& write, Completion done) {
    auto take = common_part<TakeOptions>(write);
    take.limit = limit;
    client->take(copy_of(from), copy_of(to), take, std::move(done));
  });
}

void roamtree_count_async(roamtree_client* client, roamtree_bytes from, roamtree_bytes to,
                          const roamtree_call_options* options, roamtree_queue* queue,
                          uint64_t tag) {
  start(convert(options), queue, tag, [&](ReadOptions read, Completion done) {
    client->count(copy_of(from), copy_of(to), read, std::move(done));
  });
}

void roamtree_delete_range_async(roamtree_client* client, roamtree_bytes from, roamtree_bytes to,
                                 const roamtree_write_options* options, roamtree_queue* queue,
                                 uint64_t tag) {
  start(convert(options, {}), queue, tag, [&](const WriteOptions& write, Completion done) {
    client->erase_range(copy_of(from), copy_of(to), common_part<EraseRangeOptions>(write),
                        std::move(done));
  });
}

void roamtree_prepare_async(roamtree_client* client, roamtree_bytes from, roamtree_bytes to,
                            int64_t for_ms, const roamtree_call_options* options,
                            roamtree_queue* queue, uint64_t tag) {
  start(convert(options), queue, tag, [&](ReadOptions read, Completion done) {
    client->prepare(copy_of(from), copy_of(to), std::chrono::milliseconds(for_ms), read,
                    std::move(done));
  });
}

roamtree_result* roamtree_prepare(roamtree_client* client, roamtree_bytes from, roamtree_bytes to,
                                  int64_t for_ms, const roamtree_call_options* options) {
  return await(roamtree_prepare_async, client, from, to, for_ms, options);
}

roamtree_result* roamtree_take(roamtree_client* client, roamtree_bytes from, roamtree_bytes to,
                               uint32_t limit, const roamtree_write_options* options) {
  return await(roamtree_take_async, client, from, to, limit, options);
}

roamtree_result* roamtree_count(roamtree_client* client, roamtree_bytes from, roamtree_bytes to,
                                const roamtree_call_options* options) {
  return await(roamtree_count_async, client, from, to, options);
}

roamtree_result* roamtree_delete_range(roamtree_client* client, roamtree_bytes from,
                                       roamtree_bytes to, const roamtree_write_options* options) {
  return await(roamtree_delete_range_async, client, from, to, options);
}
