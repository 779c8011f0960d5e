#include "home/traveller.h"

#include <utility>

#include "base/probes.h"
#include "walk/travel.h"

namespace roamtree::home {

bool Traveller::take(pb::Continuation& continuation, std::string& result) {
  const pb::Write& write = continuation.write();
  if (write.kind() != pb::Write::CLAIM && write.kind() != pb::Write::TAKE) return false;
  if (!walk::may_go_onward(continuation) || !walk::go_to_next(result, continuation)) return false;
  walk::go_onward(continuation);
  leaving_.push_back({std::move(continuation), std::move(result)});
  return true;
}

void Traveller::send_all(walk::Walker& walker, Responder& responder, const Leadership& leadership) {
  for (auto& [continuation, result] : std::exchange(leaving_, {})) {
    // A refusal would send the caller back to its last known place, after a pause.
    if (!leadership.is_held() || walker.would_clog_its_way(continuation)) {
      responder.answer(leadership, continuation).set_value(std::move(result));
      continue;
    }
    RT_REACHED("travel: a home sent an operation on");
    responder.tracer().note(continuation.call(), net::Stage::kTurn);
    walker.walk(continuation);
  }
}

}  // namespace roamtree::home
