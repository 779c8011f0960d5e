#include "gateway/multi.h"

#include "gateway/handlers.h"
#include "gateway/record_job.h"

namespace roamtree::gateway {
namespace {

// More than this could hardly be committed.
constexpr size_t kMostQueuedJobs = 4 * kMaxSteps;
constexpr size_t kMostQueuedBytes = 4 * kMaxStepBytes;

}  // namespace

void Multi::queue(Job job, size_t bytes) {
  if (!job.fits_view && !job.calls.empty()) {
    throw unsupported("Only commands on named keys can be part of a transaction.");
  }
  bytes += job.reply.size();
  if (jobs_.size() == kMostQueuedJobs || job_bytes_ + bytes > kMostQueuedBytes) {
    throw unsupported("A transaction may have at most 4,000 commands and 4 MiB.");
  }
  job_bytes_ += bytes;
  jobs_.push_back(std::move(job));
}

Job Multi::watch(std::vector<std::string> keys) {
  if (watched_keys_ + keys.size() > kMaxSteps) {
    spoil();
    throw unsupported("A connection may watch at most 1,000 keys.");
  }
  watched_keys_ += keys.size();
  const auto watch = watches_.emplace_back(std::make_shared<Watch>(Watch{.keys = std::move(keys)}));
  Job job{.render = [watch](Results results) {
    for (const Result& result : results) {
      watch->records.push_back({.value = result.value, .expires_at = result.expires_at});
      if (result.value) watch->bytes += result.value->size();
    }
    return reply::ok();
  }};
  for (const std::string& key : watch->keys) {
    job.calls.push_back({.key = key});
    watch->bytes += key.size();
  }
  return job;
}

Job Multi::execute(Protocol protocol) && {
  if (is_spoilt_) throw Rejection("EXECABORT Transaction discarded because of previous errors.");
  std::vector<std::string> keys;
  bool may_write = false;
  for (const Job& job : jobs_) {
    job.append_keys(keys);
    may_write |= job.is_write();
  }
  for (const auto& watch : watches_)
    keys.insert(keys.end(), watch->keys.begin(), watch->keys.end());
  const auto whole = std::make_shared<const Multi>(std::move(*this));
  return transact(std::move(keys), may_write,
                  [whole, protocol](View& view) { return whole->run(view, protocol); });
}

std::string Multi::run(View& view, Protocol protocol) const {
  for (const auto& watch : watches_) {
    if (watch->records.empty()) throw Rejection("EXECABORT Not run, because its WATCH failed.");
    for (size_t index = 0; index < watch->keys.size(); index++) {
      if (!view.holds(watch->keys[index], watch->records[index]))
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
  for (const auto& watch : watches_) bytes += watch->bytes;
  return bytes;
}

Job multi(Arguments& /*arguments*/, Context& context) {
  if (context.multi.is_open()) return {.reply = reply::error("ERR MULTI calls can not be nested")};
  context.multi.open();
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
  if (context.multi.is_open())
    return {.reply = reply::error("ERR WATCH inside MULTI is not allowed")};
  std::vector<std::string> keys;
  while (arguments.left() > 0) keys.push_back(arguments.take());
  return context.multi.watch(std::move(keys));
}

Job unwatch(Arguments& /*arguments*/, Context& context) {
  if (!context.multi.is_open()) context.multi = {};
  return {.reply = reply::ok()};
}

}  // namespace roamtree::gateway
