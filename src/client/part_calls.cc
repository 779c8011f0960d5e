#include "client/part_calls.h"

#include <fmt/format.h>

#include <utility>

#include "client/result_call.h"

namespace roamtree::client {
namespace {

class NodeCall final : public ResultCall {
 public:
  NodeCall(bool is_top, uint32_t level, std::string key, Client::Callback done)
      : ResultCall(std::move(done)), is_top_(is_top), level_(level), key_(std::move(key)) {}

  std::string input_error() const override { return ""; }

  void describe(pb::Continuation& continuation) const override {
    continuation.set_key(key_);
    continuation.mutable_fetch()->set_top(is_top_);
    continuation.mutable_fetch()->set_level(level_);
  }

  Next take(pb::Reply& reply) override {
    result_.value = reply.node();
    return Next::kFinish;
  }

 private:
  const bool is_top_;
  const uint32_t level_;
  const std::string key_;
};

class PageCall final : public ResultCall {
 public:
  PageCall(KeyRange range, std::shared_ptr<Page> page, Client::Callback done)
      : ResultCall(std::move(done)), bound_(std::move(range.high)), page_(std::move(page)) {
    page_->end = std::move(range.low);
  }

  std::string input_error() const override {
    if (are_scan_bounds(page_->end, bound_)) return "";
    return fmt::format("A bound of the scan is too long; use at most {} bytes.", kMaxKeyBytes);
  }
  bool is_bulk() const override { return true; }
  bool has_long_answers() const override { return true; }

  void describe(pb::Continuation& continuation) const override {
    continuation.set_key(page_->end);
    continuation.mutable_scan()->set_bound(bound_);
    // No answer reaches this limit. A server takes a scan with a high one for bulk work.
    continuation.mutable_scan()->set_limit(UINT32_MAX);
  }

  // If a chunk has overtaken another, the page ends before it.
  Next take(pb::Reply& reply) override {
    const pb::Chunk& chunk = reply.chunk();
    if (chunk.low() != page_->end) {
      has_dropped_a_chunk_ = true;
      return Next::kNothing;
    }
    page_->packed_rows += chunk.rows();
    page_->end = chunk.high();
    const bool goes_on = chunk.continues() && page_->end != bound_ && !has_dropped_a_chunk_;
    return goes_on ? Next::kWait : Next::kFinish;
  }

 private:
  const std::string bound_;
  const std::shared_ptr<Page> page_;
  bool has_dropped_a_chunk_ = false;
};

}  // namespace

std::unique_ptr<Call> node_call(bool is_top, uint32_t level, std::string key,
                                Client::Callback done) {
  return std::make_unique<NodeCall>(is_top, level, std::move(key), std::move(done));
}

std::unique_ptr<Call> page_call(KeyRange range, std::shared_ptr<Page> page, Client::Callback done) {
  return std::make_unique<PageCall>(std::move(range), std::move(page), std::move(done));
}

}  // namespace roamtree::client
