#include "walk/flat_calls.h"

#include <gtest/gtest.h>

#include "base/serialize.h"

namespace roamtree::walk {
namespace {

constexpr PeerId kCaller{8};

pb::Continuation lookup() {
  pb::Continuation continuation;
  continuation.set_call(1);
  continuation.set_key("seat");
  continuation.set_group(2);
  continuation.set_epoch(3);
  continuation.set_era(4);
  continuation.set_policy(raw(Policy::kRoute));
  continuation.set_timeout_ms(500);
  continuation.set_age_ms(6);
  continuation.set_relay_to(7);
  return continuation;
}

void expect_the_same_by_way_of_a_section(pb::Continuation sent) {
  net::CallSection section{.sender = kCaller};
  net::FlatCall call;
  ASSERT_TRUE(flatten(sent, section.header, call));
  std::string calls;
  net::append_call(calls, call);
  ASSERT_TRUE(net::CallReader(calls).next(call));
  pb::Continuation arrived;
  inflate(section, call, arrived);
  sent.add_path(raw(kCaller));
  sent.set_demand(0);
  EXPECT_EQ(serialize(arrived), serialize(sent));
  EXPECT_EQ(is_well_formed(section.header, call), is_well_formed(sent));
}

TEST(FlatCalls, ReadsMeanWhatContinuationsDo) {
  pb::Continuation read = lookup();
  expect_the_same_by_way_of_a_section(read);
  read.mutable_scan()->set_bound("t");
  read.mutable_scan()->set_limit(20);
  for (const bool before : {false, true}) {
    read.set_before(before);
    expect_the_same_by_way_of_a_section(read);
  }
}

TEST(FlatCalls, WritesMeanWhatContinuationsDo) {
  pb::Continuation continuation = lookup();
  pb::Write& write = *continuation.mutable_write();
  write.set_value("alice");
  write.set_if_value("");
  write.set_if_present(true);
  write.set_return_previous(true);
  write.set_nonce(9);
  pb::SessionId& id = *write.mutable_session_id();
  id.set_session(10);
  id.set_sequence(12);
  id.set_acknowledged(11);
  id.set_created_ms(13);
  for (const auto kind : {pb::Write::PUT, pb::Write::INSERT, pb::Write::DELETE}) {
    write.set_kind(kind);
    expect_the_same_by_way_of_a_section(continuation);
  }
  write.set_caller_id("0123456789abcdef");
  for (const uint64_t ttl_ms : {uint64_t{5000}, UINT64_MAX}) {
    write.set_ttl_ms(ttl_ms);
    expect_the_same_by_way_of_a_section(continuation);
  }
}

TEST(FlatCalls, WhatASectionCannotSayIsNotFlattened) {
  const auto is_flattened = [](auto change) {
    pb::Continuation continuation = lookup();
    change(continuation);
    net::CallHeader header;
    net::FlatCall call;
    return flatten(continuation, header, call);
  };
  const auto write = [](pb::Continuation& each) {
    each.mutable_write()->mutable_session_id();
    return each.mutable_write();
  };
  EXPECT_TRUE(is_flattened(write));
  EXPECT_FALSE(is_flattened([&](auto& each) { write(each)->set_kind(pb::Write::CANCEL); }));
  EXPECT_FALSE(is_flattened([&](auto& each) { write(each)->mutable_leaf(); }));
  EXPECT_FALSE(is_flattened([&](auto& each) { write(each)->set_fence(1); }));
  EXPECT_FALSE(is_flattened([](auto& each) { each.mutable_count(); }));
  EXPECT_FALSE(is_flattened([](auto& each) { each.mutable_scan()->set_limit(1 << 16); }));
  EXPECT_FALSE(is_flattened([](auto& each) { each.mutable_trace(); }));
}

}  // namespace
}  // namespace roamtree::walk
