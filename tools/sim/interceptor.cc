#include "sim/interceptor.h"

#include <utility>

#include "walk/flat_calls.h"

namespace roamtree::sim {
namespace {

template <typename T>
using Field = google::protobuf::RepeatedPtrField<T>* (pb::Packet::*)();

void for_each_answer_in(const pb::Packet& packet, auto take) {
  for (std::string_view answers : packet.answer_sections()) {
    net::AnswerHeader header;
    if (!net::take_flat(answers, header)) continue;
    net::FlatAnswer answer;
    for (net::AnswerReader reader(answers); reader.next(answer);) take(header, answer);
  }
}

void give_each_call_a_section(pb::Packet& packet) {
  std::string fields;
  for (const std::string& bytes : std::exchange(*packet.mutable_call_sections(), {})) {
    net::CallSection section;
    RT_CHECK(net::read_section(bytes, section));
    net::FlatCall call;
    for (net::CallReader reader(section.calls); reader.next(call); section.header.demand = 0) {
      net::append_section(fields, section.header, reader.last());
    }
  }
  RT_CHECK(packet.MergeFromString(fields));
}

void give_each_answer_a_section(pb::Packet& packet) {
  std::string fields;
  for_each_answer_in(packet, [&](const net::AnswerHeader& header, const net::FlatAnswer& answer) {
    net::AnswerWriter(fields, header).add(answer);
  });
  packet.clear_answer_sections();
  RT_CHECK(packet.MergeFromString(fields));
}

void give_each_provisional_reply_a_batch(pb::Packet& packet) {
  for (const pb::ProvisionalReplies& batch : std::exchange(*packet.mutable_provisional(), {})) {
    pb::Packet all;
    all.ParseFromString(batch.replies());
    for (const pb::Reply& reply : all.replies()) {
      pb::Packet one;
      *one.add_replies() = reply;
      (*packet.add_provisional() = batch).set_replies(one.SerializeAsString());
    }
    give_each_answer_a_section(all);
    for (const std::string& section : all.answer_sections()) {
      pb::Packet one;
      one.add_answer_sections(section);
      (*packet.add_provisional() = batch).set_replies(one.SerializeAsString());
    }
  }
}

// Empties `packet` of its messages, and returns each in a packet of its own.
std::vector<pb::Packet> take_apart(pb::Packet& packet) {
  pb::Packet envelope;
  envelope.set_cluster(packet.cluster());
  envelope.set_sender(packet.sender());
  envelope.set_era(packet.era());
  envelope.set_steady_ms(packet.steady_ms());
  envelope.set_steady_id(packet.steady_id());
  envelope.set_wall_lead_ms(packet.wall_lead_ms());
  envelope.set_wall_is_synchronised(packet.wall_is_synchronised());
  envelope.set_feature_level(packet.feature_level());
  std::vector<pb::Packet> singles;
  const auto take = [&](auto field) {
    for (auto& message : *(packet.*field)()) {
      (singles.emplace_back(envelope).*field)()->Add(std::move(message));
    }
    (packet.*field)()->Clear();
  };
  take(Field<pb::Continuation>(&pb::Packet::mutable_continuations));
  take(Field<pb::Reply>(&pb::Packet::mutable_replies));
  give_each_call_a_section(packet);
  take(Field<std::string>(&pb::Packet::mutable_call_sections));
  give_each_answer_a_section(packet);
  take(Field<std::string>(&pb::Packet::mutable_answer_sections));
  take(Field<pb::ReplicaMessage>(&pb::Packet::mutable_replication));
  take(Field<pb::MoveMessage>(&pb::Packet::mutable_moves));
  take(Field<pb::ControlMessage>(&pb::Packet::mutable_control));
  take(Field<pb::WitnessQuestion>(&pb::Packet::mutable_witness_questions));
  take(Field<pb::WitnessAnswer>(&pb::Packet::mutable_witness_answers));
  give_each_provisional_reply_a_batch(packet);
  take(Field<pb::ProvisionalReplies>(&pb::Packet::mutable_provisional));
  return singles;
}

}  // namespace

pb::Packet calls_and_replies_in(const pb::Packet& packet) {
  pb::Packet shown;
  *shown.mutable_continuations() = packet.continuations();
  *shown.mutable_replies() = packet.replies();
  for (const std::string& bytes : packet.call_sections()) {
    net::CallSection section;
    if (!net::read_section(bytes, section)) continue;
    net::FlatCall call;
    for (net::CallReader reader(section.calls); reader.next(call);) {
      pb::Continuation& continuation = *shown.add_continuations();
      walk::inflate(section, call, continuation);
      // Only its receiver adds the sender.
      continuation.mutable_path()->RemoveLast();
    }
  }
  for_each_answer_in(packet, [&](const net::AnswerHeader& header, const net::FlatAnswer& answer) {
    walk::inflate(header, answer, *shown.add_replies());
  });
  for (const pb::ProvisionalReplies& batch : packet.provisional()) {
    pb::Packet inner;
    if (inner.ParseFromString(batch.replies())) shown.MergeFrom(calls_and_replies_in(inner));
  }
  return shown;
}

void Trap::release() {
  disarm();
  for (Parcel& parcel : std::exchange(held_, {})) fabric_.deliver(std::move(parcel));
}

Trap& Interceptor::add(Trap::Predicate wanted) {
  fabric_.set_filter([this](Parcel& parcel) { return sift(parcel); });
  return traps_.emplace_back(fabric_, std::move(wanted));
}

bool Interceptor::sift(Parcel& parcel) {
  pb::Packet rest;
  if (!rest.ParseFromString(parcel.bytes)) return true;
  const std::vector<pb::Packet> singles = take_apart(rest);
  bool anything_left = singles.empty();
  for (const pb::Packet& single : singles) {
    if (trap(parcel, {parcel.from->address(), parcel.to->address(), single})) continue;
    rest.MergeFrom(single);
    anything_left = true;
  }
  parcel.bytes = rest.SerializeAsString();
  return anything_left;
}

bool Interceptor::trap(const Parcel& parcel, Message message) {
  message.shown = calls_and_replies_in(message.packet);
  for (Trap& trap : traps_) {
    if (!trap.wanted_ || !trap.wanted_(message)) continue;
    trap.held_.push_back({parcel.from, parcel.to, parcel.link, message.packet.SerializeAsString()});
    return true;
  }
  return false;
}

}  // namespace roamtree::sim
