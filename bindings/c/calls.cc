// The clients of the C interface, and its calls on one key, scans and loads.
#include <algorithm>
#include <cstring>

#include "start.h"

using namespace roamtree;
using namespace roamtree::c;

roamtree_client* roamtree_open(const roamtree_client_options* options, const char** problem) {
  const auto fail = [problem](const char* sentence) {
    if (problem != nullptr) *problem = sentence;
    return nullptr;
  };
  auto converted = convert(options);
  if (const auto* wrong = std::get_if<const char*>(&converted)) return fail(*wrong);
  return new roamtree_client(std::get<ClientOptions>(std::move(converted)));
}

void roamtree_close(roamtree_client* client) { delete client; }

void roamtree_give_up(roamtree_client* client, roamtree_queue* queue, uint64_t tag) {
  GivingUp::give_up(*client, {queue->own().get(), tag});
}

void roamtree_read_counters(roamtree_client* client, roamtree_counters* counters) {
  const ClientCounters totals = client->counters();
  const roamtree_counters known{.size = counters->size,
                                .packets_sent = totals.packets_sent,
                                .packets_received = totals.packets_received,
                                .bytes_sent = totals.bytes_sent,
                                .bytes_received = totals.bytes_received,
                                .ships = totals.ships,
                                .fetches = totals.fetches,
                                .retries = totals.retries};
  std::memset(counters, 0, known.size);
  std::memcpy(counters, &known, std::min(known.size, sizeof known));
}

const char* roamtree_version() { return ROAMTREE_VERSION; }

void roamtree_new_request_id(char id[ROAMTREE_REQUEST_ID_SIZE]) {
  std::memcpy(id, RequestId::generate().to_string().c_str(), ROAMTREE_REQUEST_ID_SIZE);
}

void roamtree_get_async(roamtree_client* client, roamtree_bytes key,
                        const roamtree_call_options* options, roamtree_queue* queue, uint64_t tag) {
  start(convert(options), queue, tag, [&](ReadOptions read, Completion done) {
    client->get(copy_of(key), read, std::move(done));
  });
}

void roamtree_insert_async(roamtree_client* client, roamtree_bytes key, roamtree_bytes value,
                           const roamtree_write_options* options, roamtree_queue* queue,
                           uint64_t tag) {
  start(convert(options), queue, tag, [&](WriteOptions write, Completion done) {
    client->insert(copy_of(key), copy_of(value), std::move(write), std::move(done));
  });
}

void roamtree_put_async(roamtree_client* client, roamtree_bytes key, roamtree_bytes value,
                        const roamtree_write_options* options, roamtree_queue* queue,
                        uint64_t tag) {
  start(convert(options), queue, tag, [&](WriteOptions write, Completion done) {
    client->put(copy_of(key), copy_of(value), std::move(write), std::move(done));
  });
}

void roamtree_delete_async(roamtree_client* client, roamtree_bytes key,
                           const roamtree_write_options* options, roamtree_queue* queue,
                           uint64_t tag) {
  start(convert(options), queue, tag, [&](WriteOptions write, Completion done) {
    client->erase(copy_of(key), std::move(write), std::move(done));
  });
}

void roamtree_scan_async(roamtree_client* client, roamtree_bytes from, roamtree_bytes to,
                         const roamtree_scan_options* options, roamtree_queue* queue,
                         uint64_t tag) {
  start(convert(options), queue, tag, [&](ScanOptions scan, Completion done) {
    scan.from = copy_of(from);
    scan.to = copy_of(to);
    client->scan(std::move(scan), std::move(done));
  });
}

void roamtree_load_async(roamtree_client* client, const roamtree_row* rows, size_t row_count,
                         const roamtree_call_options* options, roamtree_queue* queue,
                         uint64_t tag) {
  start(convert(options), queue, tag, [&](ReadOptions call, Completion done) {
    std::vector<Row> copies;
    copies.reserve(row_count);
    for (const roamtree_row& row : std::span(rows, row_count)) {
      Row& copy = copies.emplace_back(Row{copy_of(row.key), copy_of(row.value)});
      if (row.expires_at_ms == 0) continue;
      copy.expires_at = WallTime(std::chrono::milliseconds(row.expires_at_ms));
    }
    client->load(std::move(copies), call.timeout, std::move(done));
  });
}

void roamtree_explain_get_async(roamtree_client* client, roamtree_bytes key,
                                const roamtree_call_options* options, roamtree_queue* queue,
                                uint64_t tag) {
  start(convert(options), queue, tag, [&](ReadOptions read, Completion done) {
    client->explain_get(copy_of(key), read, std::move(done));
  });
}

roamtree_result* roamtree_get(roamtree_client* client, roamtree_bytes key,
                              const roamtree_call_options* options) {
  return await(roamtree_get_async, client, key, options);
}

roamtree_result* roamtree_insert(roamtree_client* client, roamtree_bytes key, roamtree_bytes value,
                                 const roamtree_write_options* options) {
  return await(roamtree_insert_async, client, key, value, options);
}

roamtree_result* roamtree_put(roamtree_client* client, roamtree_bytes key, roamtree_bytes value,
                              const roamtree_write_options* options) {
  return await(roamtree_put_async, client, key, value, options);
}

roamtree_result* roamtree_delete(roamtree_client* client, roamtree_bytes key,
                                 const roamtree_write_options* options) {
  return await(roamtree_delete_async, client, key, options);
}

roamtree_result* roamtree_scan(roamtree_client* client, roamtree_bytes from, roamtree_bytes to,
                               const roamtree_scan_options* options) {
  return await(roamtree_scan_async, client, from, to, options);
}

roamtree_result* roamtree_load(roamtree_client* client, const roamtree_row* rows, size_t row_count,
                               const roamtree_call_options* options) {
  return await(roamtree_load_async, client, rows, row_count, options);
}

roamtree_result* roamtree_explain_get(roamtree_client* client, roamtree_bytes key,
                                      const roamtree_call_options* options) {
  return await(roamtree_explain_get_async, client, key, options);
}
