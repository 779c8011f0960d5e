// Takes chosen messages off the wire, so that a test can force one exact schedule.
//
//   Trap& offers = cluster.intercept([](const Message& m) { return m.move().has_offer(); });
//   ...
//   offers.release();  // They arrive now. After disarm() alone they would be lost.
#pragma once

#include <functional>
#include <list>
#include <string>
#include <vector>

#include "proto/packet.pb.h"
#include "sim/world/fabric.h"

namespace roamtree::sim {

// One message out of a packet. The accessors for other kinds than its own return empty messages.
// A section is taken apart into its calls or answers, which are shown as continuations and replies.
struct Message {
  const pb::Continuation& continuation() const { return only(shown.continuations()); }
  // It may be a provisional one (src/walk/witnesses.h). A flat answer has a scan's rows as `value`.
  const pb::Reply& reply() const { return only(shown.replies()); }
  bool is_call() const { return !shown.continuations().empty(); }
  bool is_reply() const { return !shown.replies().empty(); }
  bool is_confirmed_reply() const { return is_reply() && packet.provisional().empty(); }
  const pb::ReplicaMessage& replication() const { return only(packet.replication()); }
  const pb::MoveMessage& move() const { return only(packet.moves()); }
  const pb::ControlMessage& control() const { return only(packet.control()); }

  std::string from;
  std::string to;
  pb::Packet packet;
  // The packet's call or reply, whichever form it has there.
  pb::Packet shown;

 private:
  template <typename T>
  static const T& only(const google::protobuf::RepeatedPtrField<T>& field) {
    return field.empty() ? T::default_instance() : field[0];
  }
};

// The calls and the replies in a packet, flat and provisional ones too, each as a message.
pb::Packet calls_and_replies_in(const pb::Packet& packet);

class Trap {
 public:
  using Predicate = std::function<bool(const Message&)>;

  Trap(Fabric& fabric, Predicate wanted) : fabric_(fabric), wanted_(std::move(wanted)) {}

  size_t caught() const { return held_.size(); }
  // Catches no more, and keeps what it has.
  void disarm() { wanted_ = nullptr; }
  // Disarms, and delivers what it holds, as far as the links are still open.
  void release();

 private:
  friend class Interceptor;

  Fabric& fabric_;
  Predicate wanted_;
  std::vector<Parcel> held_;
};

class Interceptor {
 public:
  explicit Interceptor(Fabric& fabric) : fabric_(fabric) {}

  // Lasts as long as this does. A message goes to the first trap that wants it.
  Trap& add(Trap::Predicate wanted);

 private:
  bool sift(Parcel& parcel);
  bool trap(const Parcel& parcel, Message message);

  Fabric& fabric_;
  std::list<Trap> traps_;
};

}  // namespace roamtree::sim
