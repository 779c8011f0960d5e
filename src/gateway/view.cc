#include "gateway/view.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/keys.h"
#include "gateway/arguments.h"
#include "gateway/expiry.h"

namespace roamtree::gateway {

void check_row(std::string_view key, std::string_view value) {
  if (!is_key(key)) {
    throw unsupported(fmt::format("The key is {} bytes long; use a key of 1 to {} bytes.",
                                  key.size(), kMaxKeyBytes));
  }
  if (value.size() > kMaxValueBytes) {
    throw unsupported(fmt::format("The value is {} bytes long; use a value of at most {} bytes.",
                                  value.size(), kMaxValueBytes));
  }
}

void check_writable(std::string_view key, const Prefixes* prefixes) {
  if (prefixes == nullptr || contains_key(prefixes->writable(), key)) return;
  throw Rejection("NOPERM " + prefixes->explain_refusal("write '" + escape(key) + "'"));
}

void View::load(std::string key, Record record) {
  Draft draft{.value = record.value, .ttl = record.ttl};
  slots_[std::move(key)] = {.read = std::move(record), .draft = std::move(draft)};
}

std::string View::run(const Body& body) {
  undo_.clear();
  try {
    return body(*this);
  } catch (const Rejection& rejection) {
    for (auto& [slot, draft] : undo_) slot->draft = std::move(draft);
    return reply::error(rejection.what());
  }
}

View::Slot& View::slot_of(std::string_view key) {
  const auto found = slots_.find(key);
  if (found != slots_.end()) return found->second;
  throw unsupported(
      fmt::format("The key {} was not declared; pass it in KEYS.", gateway::quoted(key)));
}

View::Draft& View::change(std::string_view key) {
  Slot& slot = slot_of(key);
  check_writable(key, prefixes_);
  undo_.try_emplace(&slot, slot.draft);
  return slot.draft;
}

bool View::has(std::string_view key) {
  Slot& slot = slot_of(key);
  slot.needs_presence |= !slot.draft.has_new_value;
  return slot.draft.value.has_value();
}

const std::optional<std::string>& View::value(std::string_view key) {
  Slot& slot = slot_of(key);
  slot.needs_value |= has(key) && !slot.draft.has_new_value;
  return slot.draft.value;
}

std::optional<WallTime> View::expires_at(std::string_view key) {
  if (!has(key)) return std::nullopt;
  Slot& slot = slot_of(key);
  slot.needs_expiry |= !slot.draft.has_new_ttl;
  if (!slot.draft.has_new_ttl) return slot.read.expires_at;
  return slot.draft.ttl ? std::optional(wall_time() + *slot.draft.ttl) : std::nullopt;
}

Ttl View::ttl(std::string_view key) {
  if (!expires_at(key)) return std::nullopt;
  const Ttl ttl = slot_of(key).draft.ttl;
  lacked_ttl_ |= !ttl;
  return ttl;
}

bool View::still_holds(std::string_view key, const Record& record) {
  const Draft& draft = slot_of(key).draft;
  if (draft.has_new_value || draft.has_new_ttl) return false;
  return value(key) == record.value && expires_at(key) == record.expires_at;
}

void View::put(std::string_view key, std::string value, Ttl ttl) {
  check_row(key, value);
  change(key) = {.value = std::move(value), .ttl = ttl, .has_new_value = true, .has_new_ttl = true};
}

void View::put_keeping_ttl(std::string_view key, std::string value) {
  if (!has(key)) return put(key, std::move(value), std::nullopt);
  check_row(key, value);
  Draft& draft = change(key);
  draft.value = std::move(value);
  draft.has_new_value = true;
}

bool View::touch(std::string_view key, Ttl ttl) {
  if (!has(key)) return false;
  Draft& draft = change(key);
  draft.ttl = ttl;
  draft.has_new_ttl = true;
  if (ttl == std::chrono::milliseconds::zero()) erase(key);
  return true;
}

void View::erase(std::string_view key) {
  if (has(key)) change(key) = {.has_new_value = true, .has_new_ttl = true};
}

bool View::has_writes() const {
  return std::ranges::any_of(slots_, [](const auto& entry) {
    return entry.second.draft.has_new_value || entry.second.draft.has_new_ttl;
  });
}

bool View::has_created_or_erased() const {
  return std::ranges::any_of(slots_, [](const auto& entry) {
    return entry.second.draft.value.has_value() != entry.second.read.value.has_value();
  });
}

void View::Slot::add_expectations(const std::string& key, std::vector<AtomicStep>& steps) const {
  if (!needs_presence) return;
  if (!read.value) return steps.push_back(AtomicStep::expect_absent(key));
  if (needs_value) steps.push_back(AtomicStep::expect(key, *read.value));
  if (needs_expiry) steps.push_back(AtomicStep::expect_expiry(key, read.expires_at));
  if (!needs_value && !needs_expiry) steps.push_back(AtomicStep::expect_present(key));
}

void View::Draft::add_write(const std::string& key, std::vector<AtomicStep>& steps) const {
  if (has_new_value && value) {
    steps.push_back(has_new_ttl ? AtomicStep::put(key, *value, ttl)
                                : AtomicStep::put_keeping_ttl(key, *value));
  } else if (has_new_value) {
    steps.push_back(AtomicStep::erase(key));
  } else if (has_new_ttl) {
    steps.push_back(AtomicStep::touch(key, ttl));
  }
}

std::vector<AtomicStep> View::steps(std::span<const std::string> keys) const {
  std::vector<AtomicStep> steps;
  for (const std::string& key : keys) {
    if (!is_key(key)) continue;
    const Slot& slot = slots_.at(key);
    slot.add_expectations(key, steps);
    slot.draft.add_write(key, steps);
  }
  return steps;
}

}  // namespace roamtree::gateway
