// TCP sockets that never block, set up for small packets and for noticing silence quickly.
#pragma once

#include <string>
#include <utility>
#include <variant>

#include "base/clock.h"
#include "net/address.h"

namespace roamtree::net {

// Owns a file descriptor.
class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor();

  int get() const { return number_; }
  explicit operator bool() const { return number_ >= 0; }

 private:
  int number_ = -1;
};

// Raises the limit on open files, since the usual 1,024 is less than a busy process's connections.
void allow_many_descriptors();
size_t descriptor_limit();

// A server that cannot open a file must stop, so connections may not take all of its descriptors.
// The kernel always hands out the lowest that is free. So if a connection is closed at once when
// its descriptor is above some line, those above the line are left for other uses, and nobody need
// count.
enum class Use {
  // Clients' connections may have the first three quarters of the descriptors.
  kClient,
  // The process's own links, its reserve for new ones (tcp_network.h), and the few of its HTTP
  // port, may have seven eighths.
  kUpkeep,
};
bool can_be_spared(const Descriptor& socket, Use use);

// A listening socket, or a sentence that says why there is none and what to do.
std::variant<Descriptor, std::string> listen_on(const std::string& address);
Address local_address(const Descriptor& socket);

// These return an empty Descriptor on failure, with the reason in errno. The connection breaks when
// what it sends goes unacknowledged for `silence`.
Descriptor begin_connect(const Endpoint& to, Duration silence);
Descriptor accept_from(const Descriptor& listener, Endpoint& from, Duration silence);

// Changes that limit. A connection is always allowed a few of its round trips.
void limit_silence(const Descriptor& socket, Duration silence);
// How long a connection must be left to retransmit before Linux gets past a path that drops large
// packets in silence. Zero unless the operator has asked for that, with net.ipv4.tcp_mtu_probing=1.
Duration time_to_find_smaller_mtu();
// Whether the other machine has yet to answer at all.
bool is_connecting(const Descriptor& socket);

// Closing the socket will drop what it has yet to deliver, and reset the connection.
void reset_at_close(const Descriptor& socket);

// If many bytes that were written have yet to be acknowledged, how long ago the other side last
// acknowledged some. Otherwise, or if it has stopped taking them, Duration::max().
Duration time_since_upload_moved(const Descriptor& socket);

// Returns how many bytes the socket had room for, or nothing if the connection has failed.
std::optional<size_t> send_some(int socket, std::string_view bytes);

}  // namespace roamtree::net
