// The claim of the C interface.
#include "start.h"

using namespace roamtree;
using namespace roamtree::c;

void roamtree_claim_async(roamtree_client* client, const roamtree_span* spans, size_t span_count,
                          uint32_t count, roamtree_bytes value,
                          const roamtree_claim_options* options, roamtree_queue* queue,
                          uint64_t tag) {
  start(convert(options), queue, tag, [&](ClaimOptions claim, Completion done) {
    std::vector<Span> copies;
    copies.reserve(span_count);
    for (const roamtree_span& span : std::span(spans, span_count)) {
      copies.push_back(
          {copy_of(span.prefix), span.first, span.last, span.width, span.big_endian != 0});
    }
    client->claim(std::move(copies), count, copy_of(value), std::move(claim), std::move(done));
  });
}

roamtree_result* roamtree_claim(roamtree_client* client, const roamtree_span* spans,
                                size_t span_count, uint32_t count, roamtree_bytes value,
                                const roamtree_claim_options* options) {
  return await(roamtree_claim_async, client, spans, span_count, count, value, options);
}
