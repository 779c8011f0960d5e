// The C interface's watch.
#include "start.h"

using namespace roamtree;
using namespace roamtree::c;

void roamtree_watch_async(roamtree_client* client, roamtree_bytes from, roamtree_bytes to,
                          const roamtree_watch_options* options, roamtree_queue* queue,
                          uint64_t tag) {
  start(convert(options), queue, tag, [&](WatchOptions watch, Completion done) {
    watch.from = copy_of(from);
    watch.to = copy_of(to);
    client->watch(std::move(watch), std::move(done));
  });
}

roamtree_result* roamtree_watch(roamtree_client* client, roamtree_bytes from, roamtree_bytes to,
                                const roamtree_watch_options* options) {
  return await(roamtree_watch_async, client, from, to, options);
}
