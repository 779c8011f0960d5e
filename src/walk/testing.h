// A home's feed for one range, for tests that play the home.
#pragma once

#include <string>

#include "routing/testing.h"
#include "tree/row_changes.h"

namespace roamtree::walk {

struct ScriptedFeed {
  // As in routing::leaf_of, a row's value is its key.
  void put(const std::string& key) { add({tree::RowChange::Kind::kPut, {key, key}}); }
  void erase(const std::string& key) { add({tree::RowChange::Kind::kDelete, {key}}); }
  void add(const tree::RowChange& change) {
    tree::append_change(changes, change);
    change_count++;
  }

  pb::Offer offer() const {
    pb::Offer offer;
    offer.set_low(range.low);
    offer.set_high(range.high);
    offer.set_group(raw(group));
    offer.set_feed(id);
    offer.set_change_count(change_count);
    *offer.mutable_prices() = prices;
    return offer;
  }

  pb::Update update_from(uint64_t version, const tree::NodeRef& leaf = {}) const {
    pb::Update update;
    *update.mutable_offer() = offer();
    update.set_base(version);
    update.set_changes(changes.substr(version));
    if (leaf) update.add_leaves()->assign(leaf->bytes());
    return update;
  }

  pb::Update update_for(const pb::Check& check, const tree::NodeRef& leaf = {}) const {
    for (const pb::Check::Item& item : check.items()) {
      if (item.feed() == id) return update_from(item.version(), leaf);
    }
    return update_from(changes.size(), leaf);
  }

  KeyRange range;
  GroupId group = kFirstGroup;
  uint64_t id = 1;
  pb::Prices prices;
  std::string changes;
  uint64_t change_count = 0;
};

}  // namespace roamtree::walk
