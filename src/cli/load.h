// The load command: stores the rows of a file of any size.
#pragma once

#include <fstream>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "roamtree/client.h"

namespace roamtree::cli {

// Checks every line before it stores any, so a bad one changes nothing. Of two lines with one key,
// the later wins. "-" is standard input. `client` must have its own thread.
void load(Client& client, const std::string& path);

// Gives one row at each call, and nothing at the end. Throws a Failure if its input is unsound.
using RowSource = std::function<std::optional<Row>()>;
// `name` is what messages call the input. Unless `copy` is null, the same rows are written to it.
using RowFormat =
    std::function<RowSource(std::istream& input, const std::string& name, std::ostream* copy)>;

struct Stored {
  uint64_t rows = 0;
  // These were skipped, since their expiry times had passed.
  uint64_t ended_rows = 0;
  // These keys held other values than the file's, and were left alone.
  uint64_t kept_keys = 0;
};

enum class LoadMode {
  kOverwrite,
  // A key that holds something keeps it. The groups note which keys are done
  // (group/restore_fences.h), so the rows must be in order.
  kIfAbsent,
};

// No key may come twice. `client` must have its own thread.
Stored store_rows(Client& client, const RowSource& next_row, LoadMode mode);

// A file without a name, so that it is gone however the command ends.
std::fstream open_spool();
// Throws a Failure unless all that was written to it has fitted.
void finish_spool(std::fstream& spool);

// A file of rows that has been read to its end, and found sound. A later reading gives no row that
// differs from the first reading. Only one reading may be under way at a time.
class CheckedFile {
 public:
  // "-" is standard input.
  CheckedFile(const std::string& path, RowFormat format);
  CheckedFile(const CheckedFile&) = delete;

  // `client` must have its own thread.
  Stored store(Client& client);

 private:
  // Gives no rows at the end, or if the file has changed.
  using BatchSource = std::function<std::vector<Row>()>;

  void check(const RowSource& next_row);
  BatchSource read_again();

  const std::string name_;
  const RowFormat format_;
  std::fstream file_;
  uint64_t rows_ = 0;
  std::vector<size_t> batch_hashes_;
};

}  // namespace roamtree::cli
