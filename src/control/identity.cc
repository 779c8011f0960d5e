#include "control/identity.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "balance/layout.h"
#include "balance/settings.h"
#include "base/probes.h"
#include "base/serialize.h"

namespace roamtree::control {
namespace {

bool is_well_formed(const pb::Identity& identity) {
  return identity.has_directory() ? balance::is_well_formed(identity.directory())
                                  : !identity.founders().empty();
}

}  // namespace

Identity::Identity(store::Disk& disk, std::string address)
    : disk_(disk), address_(std::move(address)) {}

std::optional<pb::Directory> Identity::load() {
  const auto loaded = disk_.load_identity();
  claimed_ = !loaded.ok() || loaded.value || !disk_.list_stores().empty();
  if (!claimed_) return std::nullopt;

  pb::Identity identity;
  const bool parsed = loaded.ok() && loaded.value && identity.ParseFromString(*loaded.value);
  if (loaded.status.code == store::Status::kFatal) {
    fatal_error_ = loaded.status;
  } else if (parsed && identity.format() > format_for(kNewestFeatureLevel)) {
    fatal_error_ = {store::Status::kFatal,
                    "This data directory was written by a newer roamtree; run that version on it."};
  } else if (!parsed || !is_well_formed(identity)) {
    RT_REACHED("control: a server's identity was damaged");
    spdlog::warn("The record of this server's cluster is damaged; asking the other servers.");
  } else if (identity.address() != address_) {
    fatal_error_ = {
        store::Status::kFatal,
        fmt::format(
            "This data directory belongs to the server at {0}; use --listen {0}, or an empty "
            "directory.",
            identity.address())};
  } else if (identity.has_directory()) {
    format_ = identity.format();
    return std::move(*identity.mutable_directory());
  } else {
    founders_ = {identity.founders().begin(), identity.founders().end()};
    claimed_ = !disk_.list_stores().empty();
  }
  return std::nullopt;
}

void Identity::save(const pb::Directory& directory, std::function<void()> saved) {
  pb::Identity identity;
  *identity.mutable_directory() = directory;
  claimed_ = true;
  format_ = std::max(format_, format_for(FeatureLevel{directory.feature_level()}));
  write(std::move(identity), std::move(saved));
}

void Identity::add_founders(std::set<std::string> founders) {
  founders.insert(founders_.begin(), founders_.end());
  if (claimed_ || writing_ || founders == founders_) return;
  if (founders.size() > balance::kMaxServers) return;
  pb::Identity identity;
  identity.mutable_founders()->Assign(founders.begin(), founders.end());
  write(std::move(identity), [this, founders = std::move(founders)] { founders_ = founders; });
}

void Identity::write(pb::Identity identity, std::function<void()> saved) {
  identity.set_format(format_);
  identity.set_address(address_);
  waiting_ = Write{serialize(identity), std::move(saved)};
  write_next();
}

void Identity::write_next() {
  if (writing_ || !waiting_) return;
  writing_ = true;
  Write next = *std::exchange(waiting_, std::nullopt);
  auto written = [this, saved = std::move(next.saved)](const store::Status& status) {
    if (!status.ok()) {
      fatal_error_ = status;
      return;
    }
    writing_ = false;
    if (saved) saved();
    write_next();
  };
  disk_.save_identity(std::move(next.bytes), lifetime_.guard(std::move(written)));
}

}  // namespace roamtree::control
