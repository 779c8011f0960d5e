#include "home/traveller.h"

#include "base/probes.h"
#include "walk/travel.h"

namespace roamtree::home {

bool Traveller::take(pb::Continuation& continuation, std::string_view result) {
  const pb::Write& write = continuation.write();
  if (write.kind() != pb::Write::CLAIM && write.kind() != pb::Write::TAKE) return false;
  if (!walk::may_go_onward(continuation)) return false;
  pb::Visit visit;
  if (!visit.ParseFromArray(result.data(), static_cast<int>(result.size()))) return false;
  if (!visit.has_next() || visit.next().at_border()) return false;
  std::optional<pb::Travel> travel =
      walk::parse_travel(write.kind(), continuation.key(), write.value());
  if (!travel || walk::key_at(*travel, visit.next()).empty()) return false;

  RT_REACHED("travel: a home sent an operation on");
  walk::go_to(visit.next(), *travel, continuation);
  walk::go_onward(continuation);
  leaving_.push_back(std::move(continuation));
  return true;
}

}  // namespace roamtree::home
