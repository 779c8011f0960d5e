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

// Returns kDamaged if the bytes make no sense.
store::Result<std::optional<pb::Identity>> parse(const std::string& bytes,
                                                 const std::string& address) {
  pb::Identity identity;
  const bool parsed = identity.ParseFromString(bytes);
  if (parsed && identity.format() > format_for(kNewestFeatureLevel)) {
    return store::Status{
        store::Status::kFatal,
        "This data directory was written by a newer roamtree; run that version on it."};
  }
  if (!parsed || !is_well_formed(identity)) return store::Status{store::Status::kDamaged};
  if (identity.address() != address) {
    return store::Status{
        store::Status::kFatal,
        fmt::format(
            "This data directory belongs to the server at {0}; use --listen {0}, or an empty "
            "directory.",
            identity.address())};
  }
  return std::optional(std::move(identity));
}

// Returns nothing if no identity was ever written.
store::Result<std::optional<pb::Identity>> read(store::Disk& disk, const std::string& address) {
  const auto [status, bytes] = disk.load_identity();
  if (!status.ok()) return status;
  if (!bytes) return std::optional<pb::Identity>();
  return parse(*bytes, address);
}

}  // namespace

Identity::Identity(store::Disk& disk, std::string address,
                   std::function<void(const pb::Identity&)> log)
    : disk_(disk), address_(std::move(address)), log_(std::move(log)) {}

store::Status Identity::check(store::Disk& disk, const std::string& address) {
  const store::Status status = read(disk, address).status;
  return status.code == store::Status::kFatal ? status : store::Status{};
}

std::optional<pb::Directory> Identity::load() {
  auto [status, identity] = read(disk_, address_);
  const auto [listed, stores] = disk_.list_stores();
  if (!listed.ok()) status = listed;
  claimed_ = !status.ok() || !stores.empty();
  if (identity) founders_ = {identity->founders().begin(), identity->founders().end()};
  if (status.code == store::Status::kFatal) {
    fatal_error_ = status;
  } else if (identity && identity->has_directory()) {
    claimed_ = true;
    may_lack_spare_ = identity->format() < format_for(kSpareIdentity);
    note_stored(identity->format());
    restore(*identity);
    log_(*identity);
    return std::move(*identity->mutable_directory());
  } else if (!identity && claimed_) {
    RT_REACHED("control: a server's identity was damaged");
    spdlog::warn("The record of this server's cluster is damaged; looking for another copy.");
  }
  return std::nullopt;
}

std::optional<pb::Identity> Identity::parse_copy(const std::string& bytes) const {
  const std::optional<pb::Identity> identity = parse(bytes, address_).value;
  return identity && identity->has_directory() ? identity : std::nullopt;
}

void Identity::restore(const pb::Identity& identity) {
  format_ = std::max(format_, identity.format());
  lineage_ = identity.lineage();
  is_draining_ = identity.draining();
  note_draining(identity.directory());
}

void Identity::save(const pb::Directory& directory, std::function<void()> saved) {
  pb::Identity identity;
  *identity.mutable_directory() = directory;
  const auto awaits_founders = [](const pb::Directory::Group& group) {
    return GroupId{group.id()} <= kFirstGroup && !group.founded();
  };
  if (std::ranges::any_of(directory.groups(), awaits_founders)) {
    identity.mutable_founders()->Assign(founders_.begin(), founders_.end());
  }
  if (lineage_.ByteSizeLong() != 0) *identity.mutable_lineage() = lineage_;
  note_draining(directory);
  identity.set_draining(is_draining_);
  claimed_ = true;
  if (std::exchange(may_lack_spare_, false)) is_writing_first_spare_ = true;
  format_ = std::max(format_, format_for(FeatureLevel{directory.feature_level()}));
  write(std::move(identity), std::move(saved));
}

void Identity::note_draining(const pb::Directory& directory) {
  const pb::Directory::Server* listed = balance::find_server(directory, server_id(address_));
  if (listed != nullptr) {
    is_draining_ = listed->draining();
  } else if (was_listed_ && balance::find_drained(directory, server_id(address_)) != nullptr) {
    is_draining_ = true;
  }
  was_listed_ = listed != nullptr;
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
  if (identity.has_directory()) log_(identity);
  waiting_ = Write{serialize(identity), format_, std::move(saved)};
  write_next();
}

// Only a format that is on the disk keeps older programs off it.
void Identity::note_stored(uint32_t format) {
  if (format >= format_for(kPageFiles)) disk_.use_page_files();
}

void Identity::tick() { write_next(); }

void Identity::write_next() {
  if (writing_ || !waiting_) return;
  writing_ = true;
  Write write = *std::exchange(waiting_, std::nullopt);
  auto written = [this, write](const store::Status& status) {
    // Without the spare, nothing could be saved for as long as the disk is full, not even that
    // older programs must keep off it.
    if (status.code == store::Status::kNoRoom && is_writing_first_spare_) {
      fatal_error_ = {store::Status::kFatal,
                      fmt::format("There is no room to upgrade {}; make room on its disk, "
                                  "and start the server again.",
                                  disk_.location()),
                      /*may_pass=*/true};
      return;
    }
    // The wait may be long, and does not count as a save that is under way.
    if (status.code == store::Status::kNoRoom) {
      writing_ = false;
      if (!waiting_) waiting_ = write;
      return;
    }
    if (!status.ok()) {
      fatal_error_ = status;
      return;
    }
    writing_ = is_writing_first_spare_ = false;
    note_stored(write.format);
    if (write.saved) write.saved();
    write_next();
  };
  disk_.save_identity(std::move(write.bytes), lifetime_.guard(std::move(written)));
}

}  // namespace roamtree::control
