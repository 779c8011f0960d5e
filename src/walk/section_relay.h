// How a relay passes on a section of calls (net/section.h).
//
// It usually copies the section whole, without a look at its calls. It takes a call out, and
// inflates it, only if it knows a better home than the caller did, or would rather answer that read
// from a mirror. It keeps nothing, since the answers name their caller.
#pragma once

#include <absl/functional/function_ref.h>

#include "walk/mirror_reader.h"
#include "walk/shipper.h"

namespace roamtree::walk {

class SectionRelay {
 public:
  SectionRelay(flow::Meter& meter, Shipper& shipper, MirrorReader& mirror_reader)
      : meter_(meter), shipper_(shipper), mirror_reader_(mirror_reader) {}

  // `take_out` gets the calls that do not go on flat.
  void relay(const net::CallSection& section, absl::FunctionRef<void(pb::Continuation&)> take_out);

 private:
  flow::Meter& meter_;
  Shipper& shipper_;
  MirrorReader& mirror_reader_;

  // Both keep their memory.
  std::string kept_calls_;
  pb::Continuation inflated_;
};

}  // namespace roamtree::walk
