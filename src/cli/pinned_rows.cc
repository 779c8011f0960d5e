#include "cli/pinned_rows.h"

#include "client/engine.h"
#include "client/request_dates.h"

namespace roamtree::cli {

std::set<uint64_t> find_rescued_commits(const JobOwner& cluster) {
  const Result result =
      RequestDates::on_engine(cluster.client(), [](client::Engine& engine, Client::Callback done) {
        engine.find_rescued_commits(std::move(done));
      });
  if (!result.ok()) throw Failure(result.outcome, result.message);
  pb::MarkRecord record;
  record.ParseFromString(result.value.value_or(""));
  return {record.rescued_commits().begin(), record.rescued_commits().end()};
}

std::string describe_pin(const pb::Pin& pin) {
  const bool erases = pin.change() == pb::Pin::ERASE;
  return fmt::format("that would {} \"{}\"{}. It took effect if its step on \"{}\" did.\n",
                     erases ? "erase" : "set", escape(pin.key()),
                     erases ? "" : fmt::format(" to \"{}\"", escape(pin.value())),
                     escape(pin.attempt().deciding_key()));
}

void apply_committed_pins(const std::set<uint64_t>& committed, CheckedBackup& backup) {
  for (const pb::Pin& pin : backup.header().pins()) {
    if (!committed.contains(pin.intent())) {
      print_aside("DOUBTFUL: no rescue saw it commit, so the restore leaves out a write " +
                  describe_pin(pin));
    } else if (pin.change() == pb::Pin::ERASE) {
      backup.amend({pin.key(), "", backup::kErased});
    } else {
      backup.amend({pin.key(), pin.value(), pin.expiry_ms()});
    }
  }
}

}  // namespace roamtree::cli
