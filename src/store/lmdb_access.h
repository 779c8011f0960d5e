// A thin wrapper of the part of LMDB that a node store needs. Every call runs under the crash guard
// (store/crash_guard.h).
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "store/file.h"

struct MDB_env;
struct MDB_txn;

namespace roamtree::store {

// The first of a value's overflow pages. LMDB gives a value of over half a page its own pages, and
// leaves it there until it is replaced.
enum class ValuePage : uint32_t { kNone = 0 };

// One open file. It keeps working if the file is renamed.
class Lmdb {
 public:
  Lmdb() = default;
  Lmdb(const Lmdb&) = delete;
  Lmdb& operator=(const Lmdb&) = delete;
  ~Lmdb();

  // These return 0, an errno, or one of LMDB's own codes, which are negative.
  int open(const Path& path, uint64_t map_bytes);
  // Enlarges the memory map. Every transaction must have ended, and after a failure none may begin.
  int grow_map();

  // Opens the same file a second time. LMDB keeps the buffers of its largest commit until the file
  // is closed, so the way to free them is to swap in a fresh environment. Returns null if `path` is
  // no longer this file, or cannot be opened.
  std::unique_ptr<Lmdb> open_again(const Path& path) const;
  // Every transaction must have ended, and none may have committed since `fresh` was opened.
  void swap_environment(Lmdb& fresh) { std::swap(environment_, fresh.environment_); }

  // How much of the file's room on the disk holds no entry. Zero if that cannot be told.
  uint64_t unused_bytes() const;

  // For plain reads, and for punching holes.
  const File& file() const { return file_; }
  // Copies a value out of the kernel's page cache, or returns false: it never waits for the disk.
  // No transaction protects the pages, so the caller must check what it gets.
  bool read_if_cached(ValuePage page, std::span<char> value) const;

 private:
  friend class Transaction;

  MDB_env* environment_ = nullptr;
  // A descriptor separate from the environment's, since `read_if_cached` takes no lock.
  File file_;
  uint64_t page_bytes_ = 0;
  uint64_t map_bytes_ = 0;
  // A write was left half done, with LMDB's lock held and its memory in no known state.
  bool poisoned_ = false;
};

// One LMDB transaction, which is aborted unless it is committed. The first error is kept, and makes
// later calls do nothing. A reading transaction may pass between threads; a writing one may not.
class Transaction {
 public:
  enum Mode { kRead, kWrite };

  Transaction(Lmdb& lmdb, Mode mode);
  Transaction(const Transaction&) = delete;
  Transaction& operator=(const Transaction&) = delete;
  ~Transaction();

  int error() const { return error_; }
  bool map_was_full() const;
  // The number of the commit that this transaction reads, or that it will become.
  uint64_t number() const { return number_; }

  // Copies the first entry at or after `from`, if there is one.
  bool seek(std::string_view from, std::string& key, std::string& value);
  // Finds a value's first overflow page, without touching the value. Only for a reading
  // transaction.
  ValuePage page_of(std::string_view key);
  // Returns the value's first overflow page, if it is large enough to be sure of one.
  ValuePage put(std::string_view key, std::string_view value);
  // The key need not exist.
  void erase(std::string_view key);
  void commit();

 private:
  // True if `call` was made and returned 0. "Not found" is no error.
  bool attempt(absl::FunctionRef<int()> call);

  Lmdb& lmdb_;
  const Mode mode_;
  MDB_txn* transaction_ = nullptr;
  unsigned database_ = 0;
  uint64_t number_ = 0;
  int error_ = 0;
};

// kDamaged for LMDB's own errors, and kFatal for the system's.
Status lmdb_status(int error, std::string_view verb, const Path& path);

}  // namespace roamtree::store
