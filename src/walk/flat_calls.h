// Between the two spellings of a call and of its answer: flat, in a section (net/section.h), and as
// a message of its own.
#pragma once

#include "net/answer_section.h"
#include "net/section.h"
#include "walk/continuation.h"

namespace roamtree::walk {

// Whether a call from outside is one that a client of ours could have sent under this header.
inline bool is_well_formed(const net::CallHeader& header, const net::FlatCall& call) {
  if (call.is_scan()) return is_well_formed_scan(call.position(), call.bound());
  if (!call.is_write()) return is_key(call.key);
  return is_key(call.key) && is_well_formed_ttl(call.ttl_ms) &&
         are_well_formed_values(call.value, call.if_value.value_or("")) &&
         (header.has_session != 0 || !call.caller_id.empty());
}

// Makes `continuation` what it would be at this server if the call had come as one, and had been
// admitted. Its replies then find their way to the caller. It has no demand, since the section's is
// counted once.
void inflate(const net::CallSection& section, const net::FlatCall& call,
             pb::Continuation& continuation);

// The reply that says the same. A scan's rows are its `value`, since only the caller knows where
// the chunk began.
void inflate(const net::AnswerHeader& header, const net::FlatAnswer& answer, pb::Reply& reply);

// Views a continuation as a flat call, with a header of its own. False if it has no such spelling.
// The views last as long as the continuation is unchanged.
bool flatten(const pb::Continuation& continuation, net::CallHeader& header, net::FlatCall& call);

}  // namespace roamtree::walk
