#include "check/witness.h"

#include <algorithm>
#include <ranges>

#include "check/joint_search.h"
#include "check/search.h"

namespace roamtree::check {
namespace {

// Bounds the time spent polishing a witness that stays large.
constexpr int kMaxShrinkSearches = 300;

bool is_impossible(const auto& key) {
  return find_order(key, kQuickSearchSteps).answer == Answer::kImpossible;
}

// Without its result, a read says nothing and a write is an unknown one.
void add_without_result(auto access, auto& to) {
  if (access.is_read()) return;
  access.end = kNever;
  to.accesses.push_back(access);
}

KeyHistory without_accesses(const KeyHistory& key) {
  return {
      .initial = key.initial, .value_count = key.value_count, .rivalry_count = key.rivalry_count};
}

JointHistory without_accesses(const JointHistory& keys) {
  return {.keys = keys.keys, .initial = keys.initial, .may_be_initial = keys.may_be_initial};
}

void forget_initial_values(KeyHistory& part) {
  part.initial = {kAbsent, kUnseen};
  for (const Access& access : part.accesses) {
    if (is_exact(access.needs)) part.initial.push_back(access.needs);
  }
  std::ranges::sort(part.initial);
  part.initial.erase(std::ranges::unique(part.initial).begin(), part.initial.end());
}

void forget_initial_values(JointHistory& part) {
  part.initial = {.content = {Content::kAny}, .expiry = Instant::min()};
  part.may_be_initial.assign(part.may_be_initial.size(), true);
}

// Keeps the results of accesses that start after `from` and end by `to`.
template <typename Keys>
Keys window(const Keys& key, Instant from, Instant to) {
  Keys part = without_accesses(key);
  for (const auto& access : key.accesses) {
    if (access.end <= from || access.start > to) continue;
    if (access.start > from && access.end <= to) {
      part.accesses.push_back(access);
    } else {
      add_without_result(access, part);
    }
  }
  if (from != Instant::min()) forget_initial_values(part);
  return part;
}

// The times at which a window may begin or end.
std::vector<Instant> edges_of(const auto& key) {
  std::vector<Instant> edges = {Instant::min()};
  for (const auto& access : key.accesses) {
    if (!access.is_optional()) edges.push_back(access.end);
  }
  std::ranges::sort(edges);
  return edges;
}

// The value nearest to `fails` for which `holds` is true, given that it is true at `good`.
ptrdiff_t bisect(ptrdiff_t good, ptrdiff_t fails, const auto& holds) {
  while (std::abs(good - fails) > 1) {
    const ptrdiff_t middle = (good + fails) / 2;
    (holds(middle) ? good : fails) = middle;
  }
  return good;
}

template <typename Keys>
std::optional<Keys> narrowest_window(const Keys& key, Instant near) {
  const std::vector<Instant> edges = edges_of(key);
  const auto shows = [&](ptrdiff_t from, ptrdiff_t to) {
    return is_impossible(window(key, edges[from], edges[to]));
  };
  const ptrdiff_t last = std::ssize(edges) - 1;
  const ptrdiff_t centre = std::ranges::lower_bound(edges, near) - edges.begin();
  for (ptrdiff_t radius = 4;; radius *= 2) {
    ptrdiff_t from = std::max<ptrdiff_t>(centre - radius, 0);
    ptrdiff_t to = std::min(centre + radius, last);
    if (shows(from, to)) {
      to = bisect(to, from, [&](ptrdiff_t end) { return shows(from, end); });
      from = bisect(from, to, [&](ptrdiff_t start) { return shows(start, to); });
      return window(key, edges[from], edges[to]);
    }
    if (from == 0 && to == last) return std::nullopt;
  }
}

// Forgets the results of `count` definite accesses, after skipping `skip` of them.
template <typename Keys>
Keys forget(const Keys& key, size_t skip, size_t count) {
  Keys rest = without_accesses(key);
  size_t definite = 0;
  for (const auto& access : key.accesses) {
    if (!access.is_optional() && ++definite > skip && definite <= skip + count) {
      add_without_result(access, rest);
    } else {
      rest.accesses.push_back(access);
    }
  }
  return rest;
}

size_t count_definite(const auto& key) {
  return std::ranges::count_if(key.accesses,
                               [](const auto& access) { return !access.is_optional(); });
}

// Delta debugging: forgets whatever is not needed, in ever smaller runs.
void forget_needless_results(auto& witness) {
  int searches = 0;
  for (size_t run = count_definite(witness) / 2; run > 0; run /= 2) {
    for (size_t skip = 0; skip < count_definite(witness);) {
      if (++searches > kMaxShrinkSearches) return;
      auto smaller = forget(witness, skip, run);
      if (is_impossible(smaller)) {
        witness = std::move(smaller);
      } else {
        skip += run;
      }
    }
  }
}

void forget_needless_keys(JointHistory& witness, std::vector<KeyId> keys) {
  for (size_t i = std::min<size_t>(keys.size(), kMaxShrinkSearches); i-- > 0;) {
    std::vector<KeyId> fewer = keys;
    fewer.erase(fewer.begin() + static_cast<ptrdiff_t>(i));
    JointHistory smaller = only_keys(witness, fewer);
    if (!is_impossible(smaller)) continue;
    witness = std::move(smaller);
    keys = std::move(fewer);
  }
}

}  // namespace

std::optional<JointHistory> find_witness(const JointHistory& keys, Instant near,
                                         std::span<const KeyId> suspects) {
  for (size_t count = 1; count / 2 < suspects.size(); count *= 2) {
    const std::span<const KeyId> first = suspects.first(std::min(count, suspects.size()));
    std::optional<JointHistory> witness = narrowest_window(only_keys(keys, first), near);
    if (!witness) continue;
    forget_needless_keys(*witness, {first.begin(), first.end()});
    forget_needless_results(*witness);
    return witness;
  }
  return std::nullopt;
}

std::optional<KeyHistory> find_witness(const KeyHistory& key, Instant near) {
  std::optional<KeyHistory> witness = narrowest_window(key, near);
  if (witness) forget_needless_results(*witness);
  return witness;
}

}  // namespace roamtree::check
