#include "gateway/multi.h"

#include "gateway/handlers.h"
#include "gateway/record_job.h"

namespace roamtree::gateway {
namespace {

// More than this could hardly be committed.
constexpr size_t kMostQueuedJobs = 4 * kMaxSteps;
constexpr size_t kMostQueuedBytes = 8 * kMaxStepBytes;

// Begins a watch of the key, and then reads it. The result's one row has the watch's token.
Call watch_and_read(const std::string& key) {
  const auto make = [key](Client& client, const WriteOptions& write, Client::Callback done) {
    auto read = [&client, key, timeout = write.timeout, done = std::move(done)](Watched watched) {
      if (watched.result.outcome == Outcome::kNo) watched.result = refusal_to_read();
      if (!watched.result.ok()) return done(std::move(watched.result));
      client.get(key, {.timeout = timeout}, [done, token = watched.token](Result result) {
        result.rows.push_back({.value = token});
        done(std::move(result));
      });
    };
    client.watch({.from = key, .to = successor_of(key)}, std::move(read));
  };
  return Call::of(Call::Kind::kOther, {.read_keys = {key}, .make = make});
}

}  // namespace

void Multi::queue(Job job, size_t bytes) {
  if (!job.fits_view && !job.calls.empty()) {
    throw unsupported("Only Redis's commands on named keys can be part of a transaction.");
  }
  bytes += job.reply.size();
  if (jobs_.size() == kMostQueuedJobs || job_bytes_ + bytes > kMostQueuedBytes) {
    throw unsupported("A transaction may have at most 4,000 commands and 8 MiB.");
  }
  job_bytes_ += bytes;
  jobs_.push_back(std::move(job));
  commands_++;
}

void Multi::spoil(std::string_view error, bool is_reported) {
  if (first_error_.empty()) first_error_ = error;
  has_reported_error_ |= is_reported;
  if (!is_reported) commands_++;
}

Job Multi::watch(std::vector<std::string> keys) {
  // No other key can ever be written.
  std::erase_if(keys, [](const std::string& key) { return !is_key(key); });
  if (keys.empty()) return {.reply = reply::ok()};
  if (watched_.size() + keys.size() > kMaxSteps) {
    first_error_ = "A connection may watch at most 1,000 keys.";
    throw unsupported(first_error_);
  }
  Job job;
  std::vector<std::shared_ptr<WatchedKey>> added;
  for (std::string& key : keys) {
    job.calls.push_back(watch_and_read(key));
    added.push_back(
        watched_.emplace_back(std::make_shared<WatchedKey>(WatchedKey{std::move(key)})));
  }
  // This may run after EXEC has been planned, but not after it has started.
  job.render = [added = std::move(added)](Results results) {
    for (size_t index = 0; index < added.size(); index++) {
      const Result& result = results[index];
      added[index]->record = {.value = result.value, .expires_at = result.expires_at};
      added[index]->token = result.rows.empty() ? "" : result.rows.front().value;
    }
    return reply::ok();
  };
  return job;
}

Job Multi::execute(Protocol protocol) && {
  if (!first_error_.empty()) {
    throw Rejection("EXECABORT Transaction discarded because of previous errors: " + first_error_);
  }
  Operation operation{.watched = watched_};
  for (const Job& job : jobs_) {
    for (const Call& call : job.calls) {
      for (const std::string& key : call.written_keys()) operation.add_key(key, true);
      for (const std::string& key : call.read_keys()) operation.add_key(key, false);
    }
  }
  operation.rows = std::min(operation.read_keys.size(), kMaxRows);
  for (const auto& watched : watched_) operation.add_key(watched->key, false);
  const auto whole = std::make_shared<const Multi>(std::move(*this));
  operation.body = [whole, protocol](View& view) { return whole->run(view, protocol); };
  return transact(std::move(operation));
}

std::string Multi::run(View& view, Protocol protocol) const {
  for (const auto& watched : watched_) {
    if (watched->token.empty()) throw Rejection("EXECABORT Not run, because its WATCH failed.");
    if (watched->has_changed || !view.still_holds(watched->key, watched->record)) {
      return reply::null_array(protocol);
    }
  }
  std::string replies = reply::array(jobs_.size());
  for (const Job& job : jobs_) {
    replies += run_on(view, job);
    if (replies.size() > kMaxReplyBytes) throw unsupported("The replies come to over 17 MiB.");
  }
  return replies;
}

size_t Multi::bytes() const {
  size_t bytes = job_bytes_;
  for (const auto& watched : watched_) {
    bytes += watched->key.size() + watched->token.size();
    if (watched->record.value) bytes += watched->record.value->size();
  }
  return bytes;
}

Job multi(Arguments& /*arguments*/, Context& context) {
  if (context.multi.is_open()) throw Rejection("ERR MULTI calls can not be nested");
  context.multi.open(context.has_input_behind);
  return {.reply = reply::ok()};
}

Job exec(Arguments& /*arguments*/, Context& context) {
  if (!context.multi.is_open()) throw Rejection("ERR EXEC without MULTI");
  return std::exchange(context.multi, {}).execute(context.protocol);
}

Job discard(Arguments& /*arguments*/, Context& context) {
  if (!context.multi.is_open()) throw Rejection("ERR DISCARD without MULTI");
  context.multi = {};
  return {.reply = reply::ok()};
}

Job watch(Arguments& arguments, Context& context) {
  if (context.multi.is_open()) throw Rejection("ERR WATCH inside MULTI is not allowed");
  std::vector<std::string> keys;
  while (arguments.left() > 0) keys.push_back(arguments.take());
  return context.multi.watch(std::move(keys));
}

Job unwatch(Arguments& /*arguments*/, Context& context) {
  if (!context.multi.is_open()) context.multi = {};
  return {.reply = reply::ok()};
}

}  // namespace roamtree::gateway
