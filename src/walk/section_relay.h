// How a relay passes on a section of calls (net/section.h).
//
// It usually copies the section whole, without a look at its calls, and keeps nothing, since the
// answers name their caller. It takes a call out, and inflates it, if it knows a better home than
// the caller did. It also takes out the reads that it would rather answer from its mirrors. Those
// wait for checks as one (checks.h), and are answered in one section.
#pragma once

#include <absl/functional/function_ref.h>

#include "walk/mirror_reader.h"
#include "walk/shipper.h"

namespace roamtree::walk {

class SectionRelay {
 public:
  using TakeOut = absl::FunctionRef<void(pb::Continuation&)>;

  SectionRelay(net::Transport& transport, Shipper& shipper, MirrorReader& mirror_reader,
               Checks& checks)
      : transport_(transport), shipper_(shipper), mirror_reader_(mirror_reader), checks_(checks) {}

  // `take_out` gets the calls that do not go on flat.
  void relay(const net::CallSection& section, TakeOut take_out);
  // Answers the reads whose checks have ended. One that gets no flat answer is inflated into
  // `checked.continuation`, and `run_inflated` is called.
  void answer(CheckedRead& checked, absl::FunctionRef<void()> run_inflated);

 private:
  bool keep_for_mirrors(const net::CallSection& section, const net::FlatCall& read,
                        CheckedRead*& checked);

  net::Transport& transport_;
  Shipper& shipper_;
  MirrorReader& mirror_reader_;
  Checks& checks_;

  // These keep their memory.
  std::string kept_calls_;
  std::string answers_;
  pb::Continuation inflated_;
};

}  // namespace roamtree::walk
