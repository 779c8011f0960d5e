// Decides when a stranger's password is checked, which bounds the rate of guesses however many
// connections and addresses a guesser has. It does no I/O. See
// journal/bugs/guesses-of-the-password.md.
//
// The wait comes before the check, since a guesser need not stay to hear a late refusal. Only a
// wrong password is charged, so nobody waits unless somebody is guessing.
//
// - Each host has an allowance of wrong passwords, and its connections are checked in order.
// - A host is *known* once the right password has come from it. The known hosts share one more
//   allowance and take turns at it, and so do all the others. So guessers at other addresses never
//   delay a known host, and delay a new one by one check for each address.
// - A wrong password that a host has sent lately tells it nothing new, and is not charged. So a
//   program that keeps sending an outdated one delays nobody.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <list>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"

namespace roamtree::gateway {

// A hash of a command that failed to log in. Nobody can find two commands with the same one.
using WrongGuess = std::array<unsigned char, 32>;

class LoginQueue {
 public:
  // Checks one connection's password. Empty if that was right.
  using Check = absl::FunctionRef<std::optional<WrongGuess>(uint64_t connection)>;

  void push(const std::string& host, uint64_t connection, Instant now);
  // The connection must be queued.
  void erase(const std::string& host, uint64_t connection);
  // Takes out the connections whose turn has come, and checks them. `check` may not use the queue.
  void run(Instant now, Check check);
  // When `run` next has something to do.
  Instant next_due() const;

 private:
  // A token bucket that holds a second's worth.
  class Allowance {
   public:
    void charge(Duration interval, Instant now) { paid_at_ = std::max(paid_at_, now) + interval; }
    Instant ready_at() const { return paid_at_ - 1s; }
    bool is_whole(Instant now) const { return paid_at_ <= now; }

   private:
    Instant paid_at_{};
  };
  // The hosts that have connections waiting, by when each may have its next check.
  using Turns = std::multimap<Instant, std::string>;
  struct Pool {
    Allowance allowance;
    Turns turns;

    Instant next_due() const;
  };
  struct Host {
    Allowance allowance;
    std::list<uint64_t> waiting;
    std::vector<WrongGuess> recent;
    // Both are valid while any connection waits.
    Pool* pool = nullptr;
    Turns::iterator turn;
  };

  void take_turn(Pool& pool, Instant now, Check check);
  void line_up(const std::string& name, Host& host, Instant now);
  void forget_idle_hosts(Instant now);

  absl::node_hash_map<std::string, Host> hosts_;
  // Idle hosts are forgotten when there are this many hosts.
  size_t forget_at_ = 0;
  absl::flat_hash_set<std::string> known_hosts_;
  Pool known_;
  Pool unknown_;
};

}  // namespace roamtree::gateway
