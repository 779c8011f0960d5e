// A start that meets errors, or is refused, or finds files missing, must erase nothing.
#include "sim/damage_story.h"
#include "store/log_block.h"

namespace roamtree::sim {
namespace {

// The latest writes are only in the logs, and every server is down.
class BadStart : public testing::Test, public DamagedSite {
 protected:
  BadStart() {
    stop_checkpoints();
    EXPECT_EQ(cluster.wait_until_healthy(), "");
    for (int row = 0; row < 30; row++) put(fmt::format("late{:02}", row), fmt::format("<{}>", row));
    cluster.wait(1s);
    kill_all();
    for (SimulatedServer& server : servers) {
      server.on_exit = [this](const std::string& words) { last_words.push_back(words); };
    }
  }

  // Flips a bit in each block of the log that holds `text`.
  static void rot_log_at(SimulatedServer& server, const std::string& text) {
    int found = 0;
    for (auto& [id, file] : server.drive.log) {
      for (size_t at = 0; (at = file.durable.find(text, at)) != std::string::npos; found++) {
        file.durable[at] ^= 1;
      }
    }
    ASSERT_GT(found, 0);
  }

  std::vector<std::string> last_words;
};

TEST_F(BadStart, APassingReadErrorOnEveryServerLosesNothing) {
  for (SimulatedServer& server : servers) server.drive.passing_read_errors = 3;
  start_all();
  expect_every_row();
}

TEST_F(BadStart, AFolderThatCannotBeListedIsNotEmpty) {
  for (SimulatedServer& server : servers) server.drive.passing_listing_errors = 1;
  start_all();
  cluster.wait(2s);
  EXPECT_EQ(last_words.size(), 3);
  kill_all();
  start_all();
  expect_every_row();
}

TEST_F(BadStart, UnderTheWrongAddressChangesNothing) {
  rot_log_at(servers[0], "<5>");
  const store::Drive before = servers[1].drive = servers[0].drive;
  servers[1].start();
  cluster.wait(1s);
  EXPECT_THAT(last_words, testing::ElementsAre(testing::HasSubstr("belongs to the server at")));
  ASSERT_EQ(servers[1].drive.log.size(), before.log.size());
  for (const auto& [id, file] : servers[1].drive.log) {
    EXPECT_TRUE(file.durable == before.log.at(id).durable && file.unsynced.empty());
  }
}

}  // namespace
}  // namespace roamtree::sim
