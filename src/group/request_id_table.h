// The request ID table: the retry records of writes made under callers' IDs (see retry_records.h).
//
// Nobody acknowledges a caller's ID, so each record is kept for the whole retention time, and there
// may be more than fit in memory. The records are therefore rows of further trees
// (id_generations.h). They are sorted by the key that was written, so that they can move with that
// key. These functions give the format of the rows.
//
// Whoever may use a key shares its request IDs, and could forge a fingerprint (fingerprint.h). So
// the record of a write to several keys, whose result may tell of the others, also has a SHA-256
// digest.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>
#include <vector>

#include "base/features.h"
#include "base/keys.h"
#include "group/logged_write.h"
#include "tree/edit.h"

namespace roamtree::group::request_id_table {

std::string row_key(std::string_view key, std::string_view caller_id);
// The same in a string whose memory is reused.
void set_row_key(std::string_view key, std::string_view caller_id, std::string& row_key);
// A result whose value is too long for one row takes several. This is the key of the one with this
// number, counted from zero, if the first has `row_key`.
std::string further_row_key(std::string row_key, size_t number);
// The key whose write a request ID table row records.
std::string written_key(std::string_view row_key);
// The date of the request ID that a row records.
uint64_t date_of(std::string_view row_key);
// The range of the table that holds the records for a range of keys.
KeyRange rows_for(const KeyRange& keys);

// Leaves a value in `rows` for each of the record's rows.
void set_row_values(const LoggedWrite& write, FeatureLevel level, const pb::WriteResult& result,
                    std::vector<std::string>& rows);
// False if the row records some other request than this one.
bool read_result(std::string_view row_value, const LoggedWrite& write, pb::WriteResult& result);
// The same row's value, with its result changed.
std::string change_result(std::string_view row_value,
                          absl::FunctionRef<void(pb::WriteResult&)> change);

// Whether every row of the leaf has this format. For a salvage, which may have nothing else to go
// by.
bool could_be_leaf(const tree::Node& leaf);

}  // namespace roamtree::group::request_id_table
