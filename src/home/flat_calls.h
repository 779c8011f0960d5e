// What the parts of a home share in dealing with flat calls. batch_runner.h tells their way.
#pragma once

#include <algorithm>

#include "base/check.h"
#include "group/logged_write.h"
#include "home/call_queue.h"
#include "walk/flat_calls.h"

namespace roamtree::home {

// How far a flat call has got. Unless it is done, it has had no effect.
enum class Progress : uint8_t {
  // It has been answered, or logged.
  kDone,
  // A node is being loaded.
  kNeedsNode,
  // It depends on the time, which a majority must tell. If one has, it needs a continuation.
  kNeedsTime,
  // Its reply is to offer a mirror, for which a flat answer has no room.
  kNeedsOffer,
  kNeedsContinuation,
  // There is no room for its answer.
  kOverloaded,
};

inline group::LoggedWrite write_of(const net::CallHeader& header, const net::FlatCall& call) {
  group::LoggedWrite write{.key = call.key,
                           .kind = call.write_kind(),
                           .if_present = call.if_present,
                           .return_previous = call.return_previous,
                           .value = call.value,
                           .if_value = call.if_value,
                           .caller_id = call.caller_id,
                           .nonce = call.nonce,
                           .ttl_ms = call.ttl_ms};
  if (!write.has_caller_id()) {
    write.session_id = {header.session, call.sequence, header.acknowledged, call.created_ms};
  }
  return write;
}

// `bytes` are those of one call, which a CallReader has given before.
inline net::FlatCall call_in(std::string_view bytes) {
  net::FlatCall call;
  RT_CHECK(net::CallReader(bytes).next(call));
  return call;
}

// A call keeps half of its time, however long it has waited.
inline uint16_t timeout_left_ms(const ArrivedCalls& from, Duration waited) {
  const int64_t timeout_ms = from.section.header.timeout_ms;
  return static_cast<uint16_t>(timeout_ms - std::clamp<int64_t>(waited / 1ms, 0, timeout_ms / 2));
}

inline void inflate(const ArrivedCalls& from, std::string_view bytes,
                    pb::Continuation& continuation) {
  walk::inflate(from.section, call_in(bytes), continuation);
  // It has been counted here. At any home that it goes on to, it stands for itself.
  continuation.clear_demand();
}

}  // namespace roamtree::home
