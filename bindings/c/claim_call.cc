// The calls of the C interface that take spans.
#include "start.h"

using namespace roamtree;
using namespace roamtree::c;

void roamtree_claim_async(roamtree_client* client, const roamtree_span* spans, size_t span_count,
                          uint32_t count, roamtree_bytes value,
                          const roamtree_claim_options* options, roamtree_queue* queue,
                          uint64_t tag) {
  start(convert(options), queue, tag, [&](ClaimOptions claim, Completion done) {
    client->claim(copy_of(std::span(spans, span_count)), count, copy_of(value), std::move(claim),
                  std::move(done));
  });
}

roamtree_result* roamtree_claim(roamtree_client* client, const roamtree_span* spans,
                                size_t span_count, uint32_t count, roamtree_bytes value,
                                const roamtree_claim_options* options) {
  return await(roamtree_claim_async, client, spans, span_count, count, value, options);
}

void roamtree_prepare_spans_async(roamtree_client* client, const roamtree_span* spans,
                                  size_t span_count, int64_t for_ms,
                                  const roamtree_call_options* options, roamtree_queue* queue,
                                  uint64_t tag) {
  start(convert(options), queue, tag, [&](ReadOptions read, Completion done) {
    client->prepare_spans(copy_of(std::span(spans, span_count)), std::chrono::milliseconds(for_ms),
                          read, std::move(done));
  });
}

roamtree_result* roamtree_prepare_spans(roamtree_client* client, const roamtree_span* spans,
                                        size_t span_count, int64_t for_ms,
                                        const roamtree_call_options* options) {
  return await(roamtree_prepare_spans_async, client, spans, span_count, for_ms, options);
}
