#include "store/record_pieces.h"

#include "store/bytes.h"
#include "store/node_keys.h"

namespace roamtree::store {
namespace {

// A spare piece is sealed, and holds its index, a length, that many bytes, and zeros.
constexpr size_t kSealBytes = sizeof(uint64_t) + sizeof kFormatVersion;
constexpr size_t kSpareBytes = kPieceBytes - kSealBytes - 2 * sizeof(uint32_t);

bool read_spare_piece(std::string_view piece, uint32_t& index, std::string_view& part) {
  auto [status, contents] = unseal(piece.substr(0, kPieceBytes), "");
  return status.ok() && take(contents, index) && take_sized(contents, part);
}

}  // namespace

RecordPieces split_record(std::string_view record, bool with_spare) {
  RecordPieces pieces;
  uint32_t index = 0;
  for (size_t at = 0; at < record.size(); at += kPieceBytes) {
    pieces.emplace(piece_key(index++), record.substr(at, kPieceBytes));
  }
  index = kFirstSpareIndex;
  for (size_t at = 0; with_spare && at < record.size(); at += kSpareBytes) {
    std::string contents;
    put(contents, index);
    put_sized(contents, record.substr(at, kSpareBytes));
    contents.resize(kPieceBytes - kSealBytes);
    pieces.emplace(piece_key(index++), seal(contents));
  }
  return pieces;
}

// A spare's seal names the version of the program that wrote it, so its bytes are not compared.
std::string join_record(const RecordPieces& pieces) {
  std::string record = join_first_copy(pieces);
  // A newer program may keep its spare in another way. The caller refuses that program's record.
  if (unseal(record, "", kVersionWithFingerprints).status.code == Status::kFatal) return record;
  const bool has_spare = pieces.contains(piece_key(kFirstSpareIndex));
  if (has_spare && join_spare_copy(pieces) != record) return {};
  return pieces.size() == split_record(record, has_spare).size() ? record : "";
}

std::string join_first_copy(const RecordPieces& pieces) {
  std::string record;
  for (uint32_t index = 0; pieces.contains(piece_key(index)); ++index) {
    record += pieces.at(piece_key(index));
  }
  return record;
}

std::string join_spare_copy(const RecordPieces& pieces) {
  std::string record;
  for (uint32_t index = kFirstSpareIndex; pieces.contains(piece_key(index)); ++index) {
    uint32_t stated = 0;
    std::string_view part;
    if (!read_spare_piece(pieces.at(piece_key(index)), stated, part)) break;
    record += part;
  }
  return record;
}

std::optional<std::string> key_of_spare_piece(std::string_view bytes) {
  uint32_t index = 0;
  std::string_view part;
  if (!read_spare_piece(bytes, index, part) || index < kFirstSpareIndex) return std::nullopt;
  return piece_key(index);
}

}  // namespace roamtree::store
