// The calls for the operations that go from home to home (walk/travel.h), and for count and
// prepare.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/call.h"
#include "proto/travel.pb.h"

namespace roamtree::client {

// A sentence on what is wrong with the spans of a call, or "".
std::string spans_error(const google::protobuf::RepeatedPtrField<pb::Span>& spans);

std::unique_ptr<Call> claim_call(std::vector<Span> spans, uint32_t count, std::string value,
                                 ClaimOptions options, Client::Callback done);
std::unique_ptr<Call> take_call(std::string from, std::string to, const TakeOptions& options,
                                Client::Callback done);
std::unique_ptr<Call> erase_range_call(std::string from, std::string to,
                                       const EraseRangeOptions& options, Client::Callback done);
std::unique_ptr<Call> count_call(std::string from, std::string to, Client::Callback done);
std::unique_ptr<Call> prepare_call(std::string from, std::string to,
                                   std::chrono::milliseconds length, Client::Callback done);
std::unique_ptr<Call> prepare_spans_call(std::vector<Span> spans, std::chrono::milliseconds length,
                                         Client::Callback done);

}  // namespace roamtree::client
