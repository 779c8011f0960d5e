// Which keys an index starts with, and who may write each. This depends on the number of keys and
// on no seed, so any run may follow any other on one loaded index.
//
// Seats are numbered through all events. Of each pair of seats exactly one is held at the start, so
// the nth key is known without counting.
#pragma once

#include <algorithm>
#include <cstdint>

#include "traffic/key.h"

namespace roamtree::traffic {

inline constexpr uint64_t kSeatsPerEvent = 65'536;
inline constexpr uint64_t kSeatsPerRow = 64;
inline constexpr uint64_t kRowsPerEvent = kSeatsPerEvent / kSeatsPerRow;

enum class Role {
  // Any client may insert, delete or overwrite it.
  kOpen,
  // Never written after loading: always as it was loaded, or always absent.
  kAlwaysHeld,
  kAlwaysFree,
  // Overwritten, but never deleted.
  kPutOnly,
  // Written only by the auditors, who record what they do.
  kAudit,
};

class Seating {
 public:
  explicit Seating(uint64_t keys) : seats_(2 * keys) {}

  uint64_t seats() const { return seats_; }
  uint64_t whole_rows() const { return seats_ / kSeatsPerRow; }
  uint64_t whole_events() const { return seats_ / kSeatsPerEvent; }

  static Key key_of(uint64_t seat) { return {seat / kSeatsPerEvent, seat % kSeatsPerEvent}; }
  // An appended key counts as the seat after the last, and so does one of a larger index.
  uint64_t seat_of(Key key) const {
    return is_appended(key) ? seats_ : std::min(key.major * kSeatsPerEvent + key.minor, seats_);
  }
  // How many seats come before the key. An item comes after its own.
  uint64_t seats_below(Key key) const { return std::min(seat_of(key) + (key.item != 0), seats_); }
  // The seat of the nth key that is loaded.
  static uint64_t held_seat(uint64_t n) { return 2 * n + (mix(n) & 1); }
  static uint64_t audit_seat(uint64_t row) { return row * kSeatsPerRow + kAuditPlace; }
  static uint64_t put_only_seat(uint64_t event) {
    return held_seat(event * kSeatsPerEvent / 2 + 1);
  }

  // Appended keys begin with the time, in microseconds since 1970, which is beyond any event.
  static bool is_appended(Key key) { return key.major >> 40 != 0; }
  static Key appended_audit_key(uint64_t unix_us) { return {unix_us, kAppendedAudit}; }

  // An item's number is a time, of which it keeps the low 47 bits, and then its writer. So writers
  // never collide, and their items are in the order of time. Those of kNobody are never inserted.
  static constexpr uint32_t kNobody = 0;
  static uint64_t item(uint64_t time, uint32_t writer) { return time << kWriterBits | writer; }
  static uint64_t with_writer(uint64_t other, uint32_t writer) {
    return item(other >> kWriterBits, writer);
  }
  // Below and above all of a seat's other items.
  static constexpr uint64_t kLowAuditItem = 1;
  static constexpr uint64_t kHighAuditItem = ~uint64_t{1};

  Role role_of(Key key) const {
    if (key.item == kLowAuditItem || key.item == kHighAuditItem) return Role::kAudit;
    if (key.item != 0) {
      return key.item == with_writer(key.item, kNobody) ? Role::kAlwaysFree : Role::kOpen;
    }
    if (is_appended(key)) return key.minor == kAppendedAudit ? Role::kAudit : Role::kOpen;
    const uint64_t seat = seat_of(key);
    if (seat == seats_) return Role::kOpen;
    if (seat % kFixedPeriod < 2) {
      return seat == held_seat(seat / 2) ? Role::kAlwaysHeld : Role::kAlwaysFree;
    }
    if (seat % kSeatsPerRow == kAuditPlace) return Role::kAudit;
    return key.minor < 4 && seat == put_only_seat(key.major) ? Role::kPutOnly : Role::kOpen;
  }

  // The first kAlwaysHeld seat from `seat` on; at least seats() if there is none.
  static uint64_t next_always_held(uint64_t seat) {
    const uint64_t pair = seat / kFixedPeriod * kFixedPeriod / 2;
    return held_seat(pair) >= seat ? held_seat(pair) : held_seat(pair + kFixedPeriod / 2);
  }
  // The kAlwaysHeld seat among the same 16. The other seat of its pair is kAlwaysFree.
  static uint64_t always_held_beside(uint64_t seat) {
    return held_seat(seat / kFixedPeriod * kFixedPeriod / 2);
  }

 private:
  static constexpr int kWriterBits = 17;
  // The first two seats of every 16 are never written, so a scan of 20 rows meets two or three.
  static constexpr uint64_t kFixedPeriod = 16;
  // Any place in the row that is not one of those.
  static constexpr uint64_t kAuditPlace = 37;
  static constexpr uint64_t kAppendedAudit = ~uint64_t{0};

  uint64_t seats_;
};

}  // namespace roamtree::traffic
