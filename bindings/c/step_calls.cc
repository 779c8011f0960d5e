// The calls of the C interface that are made of steps: atomic, add and touch.
#include "start.h"

using namespace roamtree;
using namespace roamtree::c;

void roamtree_atomic_async(roamtree_client* client, const roamtree_step* steps, size_t step_count,
                           const roamtree_write_options* options, roamtree_queue* queue,
                           uint64_t tag) {
  start(convert(options, {}), queue, tag, [&](const WriteOptions& write, Completion done) {
    client->atomic(copy_of(std::span(steps, step_count)), common_part<AtomicOptions>(write),
                   std::move(done));
  });
}

void roamtree_add_async(roamtree_client* client, roamtree_bytes key, int64_t delta,
                        const roamtree_bounds* bounds, const roamtree_write_options* options,
                        roamtree_queue* queue, uint64_t tag) {
  start(convert(options, {.ttl = true}), queue, tag,
        [&](const WriteOptions& write, Completion done) {
          auto add = common_part<AddOptions>(write);
          add.bounds = bounds_of(bounds);
          add.ttl = write.ttl;
          client->add(copy_of(key), delta, add, std::move(done));
        });
}

void roamtree_touch_async(roamtree_client* client, roamtree_bytes key, int64_t ttl_ms,
                          const roamtree_write_options* options, roamtree_queue* queue,
                          uint64_t tag) {
  start(convert(options, {.if_value = true}), queue, tag, [&](WriteOptions write, Completion done) {
    auto touch = common_part<TouchOptions>(write);
    touch.if_value = std::move(write.if_value);
    client->touch(copy_of(key), ttl_of(ttl_ms), std::move(touch), std::move(done));
  });
}

roamtree_result* roamtree_atomic(roamtree_client* client, const roamtree_step* steps,
                                 size_t step_count, const roamtree_write_options* options) {
  return await(roamtree_atomic_async, client, steps, step_count, options);
}

roamtree_result* roamtree_add(roamtree_client* client, roamtree_bytes key, int64_t delta,
                              const roamtree_bounds* bounds,
                              const roamtree_write_options* options) {
  return await(roamtree_add_async, client, key, delta, bounds, options);
}

roamtree_result* roamtree_touch(roamtree_client* client, roamtree_bytes key, int64_t ttl_ms,
                                const roamtree_write_options* options) {
  return await(roamtree_touch_async, client, key, ttl_ms, options);
}
