#include "cli/backup_file.h"

#include <gmock/gmock.h>
#include <xxhash.h>

#include <sstream>

#include "base/clock.h"
#include "cli/failure.h"
#include "client/call.h"

namespace roamtree::cli {
namespace {

using testing::HasSubstr;

// The header, and then each block.
std::vector<std::string> pieces_of(const std::vector<Row>& rows, const pb::DateSet& dates = {}) {
  std::vector<std::string> pieces;
  BackupWriter writer([&](std::string_view bytes) { pieces.emplace_back(bytes); });
  for (const Row& row : rows) writer.add(row);
  writer.finish(dates);
  return pieces;
}

std::string join(const std::vector<std::string>& pieces) {
  std::string bytes;
  for (const std::string& piece : pieces) bytes += piece;
  return bytes;
}

std::vector<Row> read(const std::string& bytes) {
  std::istringstream input(bytes);
  BackupReader reader(input, "It");
  std::vector<Row> rows;
  while (const pb::BackupBlock* block = reader.next()) {
    for (tree::RowReader packed(block->patch().rows()); const auto row = packed.next();) {
      rows.push_back(
          {std::string(row->key), std::string(row->value), client::expires_at(row->expiry)});
    }
  }
  return rows;
}

std::string problem_of(const std::string& bytes) {
  try {
    read(bytes);
    return "";
  } catch (const Failure& failure) {
    return failure.what();
  }
}

std::vector<Row> largest_rows(int count) {
  std::vector<Row> rows;
  for (int i = 0; i < count; i++) {
    rows.push_back({std::string(kMaxKeyBytes, static_cast<char>(i)),
                    std::string(kMaxValueBytes, 'v'), from_unix_ms(i + 1)});
  }
  return rows;
}

const std::vector<Row> kSeats = {{"seat1", "sold"}, {"seat2", "", from_unix_ms(1'900'000'000'123)}};

TEST(BackupFile, KeepsRowsAndTheirExpiryTimes) {
  for (const std::vector<Row>& rows : {{}, kSeats, largest_rows(50)}) {
    EXPECT_EQ(read(join(pieces_of(rows))), rows);
  }
}

std::string seats_at_one_instant() {
  std::string bytes;
  pb::BackupHeader header;
  header.set_number(1);
  InstantWriter writer([&](std::string_view more) { bytes += more; }, header);
  pb::BackupBlock block;
  tree::RowWriter rows(*block.mutable_patch()->mutable_rows());
  for (const Row& row : kSeats) rows.add({row.key, row.value, client::expiry_ms(row.expires_at)});
  writer.add(block);
  block.mutable_instant()->set_time_ms(1);
  writer.add(block);
  return bytes;
}

void expect_all_damage_to_be_noticed(const std::string& whole) {
  EXPECT_EQ(read(whole), kSeats);
  for (size_t at = 0; at < whole.size(); at++) {
    EXPECT_THAT(problem_of(whole.substr(0, at)), HasSubstr("cut short"));
    for (int bit = 0; bit < 8; bit++) {
      std::string damaged = whole;
      damaged[at] = static_cast<char>(damaged[at] ^ 1 << bit);
      EXPECT_NE(problem_of(damaged), "") << "byte " << at;
    }
  }
  EXPECT_THAT(problem_of(whole + whole), HasSubstr("past its end"));
}

TEST(BackupFile, NoticesEveryTruncationAndEveryFlippedBit) {
  expect_all_damage_to_be_noticed(join(pieces_of(kSeats)));
  expect_all_damage_to_be_noticed(seats_at_one_instant());
}

TEST(BackupFile, KeepsUsedDatesAndNoticesEveryCut) {
  pb::DateSet dates;
  for (const uint64_t first_ms : {1'800'000'000'000, 1'900'000'000'000}) {
    pb::DateSet::Interval& interval = *dates.add_intervals();
    interval.set_first_ms(first_ms);
    interval.set_last_ms(first_ms + 7);
  }
  const std::string whole = join(pieces_of(kSeats, dates));
  std::istringstream input(whole);
  BackupReader reader(input, "It");
  while (reader.next() != nullptr) continue;
  EXPECT_EQ(reader.instant().used_dates().SerializeAsString(), dates.SerializeAsString());
  EXPECT_EQ(read(whole), kSeats);

  for (size_t at = 0; at < whole.size(); at++) {
    EXPECT_THAT(problem_of(whole.substr(0, at)), HasSubstr("cut short"));
    std::string damaged = whole;
    damaged[at] = static_cast<char>(damaged[at] ^ 1);
    EXPECT_NE(problem_of(damaged), "") << "byte " << at;
  }
  EXPECT_THAT(problem_of(whole + whole), HasSubstr("past its end"));
}

TEST(BackupFile, ReadsTheFirstVersionWithOrWithoutDates) {
  const auto bytes_of = [](auto number) {
    return std::string(reinterpret_cast<const char*>(&number), sizeof number);
  };
  std::string rows;
  tree::RowWriter(rows).add({"seat", "sold", 0});
  std::string older = "roamtree backup\n" + bytes_of(uint32_t{1});
  uint64_t seed = XXH3_64bits(older.data(), older.size());
  for (const std::string& each : {rows, std::string()}) {
    seed = XXH3_64bits_withSeed(each.data(), each.size(), seed);
    older += bytes_of(static_cast<uint32_t>(each.size())) + each + bytes_of(seed);
  }
  EXPECT_EQ(read(older), (std::vector<Row>{{"seat", "sold"}}));
  const std::string block = bytes_of(uint64_t{1000}) + bytes_of(uint64_t{1007});
  const std::string whole = older + "dates\n" + bytes_of(uint32_t{16}) + block +
                            bytes_of(XXH3_64bits_withSeed(block.data(), block.size(), seed));
  std::istringstream input(whole);
  BackupReader reader(input, "It");
  while (reader.next() != nullptr) continue;
  ASSERT_EQ(reader.instant().used_dates().intervals_size(), 1);
  EXPECT_EQ(reader.instant().used_dates().intervals(0).first_ms(), 1000);
  EXPECT_EQ(reader.instant().used_dates().intervals(0).last_ms(), 1007);

  for (size_t at = older.size() + 1; at < whole.size(); at++) {
    EXPECT_THAT(problem_of(whole.substr(0, at)), HasSubstr("cut short"));
  }
}

TEST(BackupFile, NoticesAMissingBlock) {
  const std::vector<std::string> pieces = pieces_of(largest_rows(50));
  ASSERT_GT(pieces.size(), 4);
  for (size_t lost = 0; lost < pieces.size(); lost++) {
    std::vector<std::string> rest = pieces;
    rest.erase(rest.begin() + static_cast<ptrdiff_t>(lost));
    EXPECT_NE(problem_of(join(rest)), "") << "piece " << lost;
  }
}

TEST(BackupFile, SaysWhatElseAFileIs) {
  EXPECT_THAT(problem_of("k\tv\n"), HasSubstr("not a backup"));
  EXPECT_THAT(problem_of(std::string("roamtree backup\n\6\0\0\0", 20)), HasSubstr("newer"));
  EXPECT_THAT(problem_of(join(pieces_of({{"", "no key"}}))), HasSubstr("malformed"));
}

}  // namespace
}  // namespace roamtree::cli
