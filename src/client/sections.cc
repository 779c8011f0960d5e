#include "client/sections.h"

#include <algorithm>

namespace roamtree::client {
namespace {

// With their bytes, so many take 16 MiB at the very most, and usually a few hundred KiB.
constexpr size_t kMostSectionsKept = 256;

}  // namespace

Section& Sections::add() {
  if (spare_.size() > kMostSectionsKept && spare_.size() == all_.size()) {
    all_.clear();
    spare_.clear();
  }
  if (spare_.empty()) return *all_.emplace_back(std::make_unique<Section>());
  Section& section = *spare_.back();
  spare_.pop_back();
  section.calls.bytes.clear();
  section.is_holding = false;
  return section;
}

Section& Sections::holding() {
  if (holding_ == nullptr || holding_->calls.bytes.size() >= OutgoingCalls::kFullBytes) {
    holding_ = &add();
    holding_->is_holding = true;
  }
  return *holding_;
}

void Sections::set_timer(Section& section, Instant due) {
  section.due = due;
  next_due_ = std::min(next_due_, due);
}

void Sections::note_ended(Section& section, uint32_t count) {
  section.open -= count;
  if (section.open > 0) return;
  if (section.first_number.uses_session) sessions_.close(section.first_number);
  if (&section == holding_) holding_ = nullptr;
  section.due = kNever;
  if (spare_.size() >= kMostSectionsKept) std::string().swap(section.calls.bytes);
  spare_.push_back(&section);
  if (spare_.size() == all_.size()) next_due_ = kNever;
}

std::vector<Section*> Sections::all_open() const {
  std::vector<Section*> open;
  for (const auto& section : all_) {
    if (section->open > 0) open.push_back(section.get());
  }
  return open;
}

std::vector<Section*> Sections::take_due(Instant now) {
  std::vector<Section*> due;
  if (now < next_due_) return due;
  next_due_ = kNever;
  for (const auto& section : all_) {
    if (section->due <= now) {
      section->due = kNever;
      due.push_back(section.get());
    }
    next_due_ = std::min(next_due_, section->due);
  }
  return due;
}

}  // namespace roamtree::client
