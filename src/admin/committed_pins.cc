#include "admin/committed_pins.h"

#include <map>
#include <string>

#include "base/keys.h"
#include "tree/rows.h"

namespace roamtree::admin {

void apply_pins(const google::protobuf::RepeatedPtrField<pb::Pin>& pins,
                const std::set<uint64_t>& committed, pb::SalvagedRows& rows) {
  if (pins.empty()) return;
  struct Stored {
    std::string value;
    uint64_t expiry;
  };
  std::map<std::string, Stored> by_key;
  for (tree::RowReader reader(rows.rows()); const auto row = reader.next();) {
    by_key.emplace(row->key, Stored{std::string(row->value), row->expiry});
  }
  const KeyRange range{rows.range().low(), rows.range().high()};
  for (const pb::Pin& pin : pins) {
    if (!range.contains(pin.key()) || !committed.contains(pin.intent())) continue;
    if (pin.change() == pb::Pin::PUT) {
      by_key[pin.key()] = {pin.value(), pin.expiry_ms()};
    } else if (pin.change() == pb::Pin::ERASE) {
      by_key.erase(pin.key());
    } else if (pin.change() == pb::Pin::RETIME && by_key.contains(pin.key())) {
      by_key[pin.key()].expiry = pin.expiry_ms();
    }
  }
  rows.clear_rows();
  tree::RowWriter writer(*rows.mutable_rows());
  for (const auto& [key, stored] : by_key) writer.add({key, stored.value, stored.expiry});
}

}  // namespace roamtree::admin
