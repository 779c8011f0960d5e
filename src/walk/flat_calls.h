// Between the two spellings of a call and of its answer: flat, in a section (net/section.h), and as
// a message of its own.
#pragma once

#include "net/answer_section.h"
#include "net/section.h"
#include "proto/walk.pb.h"

namespace roamtree::walk {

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
