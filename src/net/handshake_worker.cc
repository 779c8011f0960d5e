#include "net/handshake_worker.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <ctime>
#include <utility>

#include "base/check.h"

namespace roamtree::net {
namespace {

// A host is not charged for the time in which this thread waited for a core.
Duration time_of_this_thread() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

HandshakeWorker::HandshakeWorker(std::function<void()> wake)
    : wake_(std::move(wake)), thread_([this] { run(); }) {}

HandshakeWorker::~HandshakeWorker() {
  {
    const std::scoped_lock lock(mutex_);
    stopping_ = true;
  }
  has_work_.notify_one();
  thread_.join();
}

std::vector<uint64_t> HandshakeWorker::take_done() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(done_, {});
}

void HandshakeWorker::run() {
  pthread_setname_np(pthread_self(), "handshakes");
  if (getenv("HN")) setpriority(PRIO_PROCESS, gettid(), atoi(getenv("HN")));
  std::vector<char> buffer(kStepBytes + TlsSession::kRecordBytes);
  while (true) {
    std::unique_lock lock(mutex_);
    has_work_.wait(lock, [&] { return stopping_ || !queue_.empty(); });
    if (stopping_) return;
    const FairQueue::Item item = queue_.pop();
    const std::shared_ptr<Job> job = std::move(jobs_.extract(item.id).mapped());
    lock.unlock();

    const Duration began = time_of_this_thread();
    job->bytes = job->session->decrypt(job->bytes, buffer);
    const Duration took = time_of_this_thread() - began;

    lock.lock();
    queue_.charge(item.host, took);
    job->is_done = true;
    if (wake_) done_.push_back(job->tag);
    const bool is_news = done_.size() == 1;
    lock.unlock();
    has_done_.notify_all();
    if (is_news) wake_();
  }
}

HandshakeWorker::Step::Step(HandshakeWorker& worker, std::string host, uint64_t tag,
                            std::unique_ptr<TlsSession> session, std::string_view input)
    : worker_(worker),
      item_{std::move(host)},
      job_(std::make_shared<Job>(Job{std::move(session), std::string(input), tag})) {
  RT_CHECK(input.size() <= kStepBytes);
  using enum FairQueue::Stage;
  {
    const std::scoped_lock lock(worker_.mutex_);
    item_.id = ++worker_.last_job_;
    worker_.jobs_[item_.id] = job_;
    worker_.queue_.push(item_, job_->session->has_spoken() ? kContinues : kBegins);
  }
  worker_.has_work_.notify_one();
}

HandshakeWorker::Step::~Step() {
  const std::scoped_lock lock(worker_.mutex_);
  if (worker_.jobs_.erase(item_.id) != 0) worker_.queue_.erase(item_);
}

bool HandshakeWorker::Step::is_done() const {
  const std::scoped_lock lock(worker_.mutex_);
  return job_->is_done;
}

std::string_view HandshakeWorker::Step::finish(std::unique_ptr<TlsSession>& session,
                                               std::span<char> buffer) {
  std::unique_lock lock(worker_.mutex_);
  worker_.has_done_.wait(lock, [&] { return job_->is_done; });
  session = std::move(job_->session);
  RT_CHECK(job_->bytes.size() <= buffer.size());
  return {buffer.data(), job_->bytes.copy(buffer.data(), buffer.size())};
}

}  // namespace roamtree::net
