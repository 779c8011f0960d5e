// Watches the wall clock for an event loop that uses TLS, so that a jump which comes again is not
// taken for the last one, whose ten minutes may be over (certificate_time.h).
//
// During a jump even an idle loop wakes to look. A loop that cannot, because its process is stopped
// or its program is not running it, asks the kernel afterwards whether the clock was set meanwhile.
#pragma once

#include "base/clock.h"
#include "net/certificate_time.h"
#include "net/socket.h"
#include "net/system_clock.h"

namespace roamtree::net {

class ClockWatch {
 public:
  // Call this in every turn, before any handshake.
  void look(Instant now) { look(now, SystemClock(), CertificateTime::of_process()); }
  void look(Instant now, const Clock& clock, CertificateTime& time);
  // When the loop should next take a turn for this.
  Instant due() const;

 private:
  // Since the last call. Without a descriptor to spare, the answer is no.
  bool was_clock_set();

  Instant look_at_{};
  // Open only during a jump. It never runs out, but setting the clock cancels it.
  Descriptor timer_;
};

}  // namespace roamtree::net
