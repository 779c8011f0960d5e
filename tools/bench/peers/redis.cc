#include "bench/peers/redis.h"

#include <fmt/format.h>
#include <hiredis/hiredis.h>

#include "bench/peers/calls.h"
#include "bench/peers/stream.h"

namespace roamtree::bench {
namespace {

constexpr std::string_view kSet = "index";

// Both take the bounds of the key's members, and the new member. They return what stood in the way.
constexpr std::string_view kFunctions = R"(#!lua name=bench
redis.register_function('insert', function(keys, args)
  local holder = redis.call('ZRANGEBYLEX', keys[1], args[1], args[2], 'LIMIT', '0', '1')
  if #holder == 0 then redis.call('ZADD', keys[1], '0', args[3]) end
  return holder
end)
redis.register_function('put', function(keys, args)
  redis.call('ZREMRANGEBYLEX', keys[1], args[1], args[2])
  redis.call('ZADD', keys[1], '0', args[3])
  return {}
end))";

class Redis final : public Target {
 public:
  explicit Redis(const Settings& settings)
      : records_(records_of(settings.workload)),
        stream_(settings.client.cluster.front(), std::bind_front(&Redis::receive, this)) {
    send(Verb::kPut, settings.client.timeout, {"FUNCTION", "LOAD", "REPLACE", kFunctions},
         [](const Result& result) {
           if (!result.ok()) throw Failure(result.outcome, result.message);
         });
  }

  void start(Request&& request, Callback done) override {
    const auto command = [&](std::initializer_list<std::string_view> words) {
      send(request.verb, request.timeout, words, std::move(done));
    };
    const std::string from = '[' + request.key;
    if (request.verb == Verb::kScan) {
      return command({"ZRANGEBYLEX", kSet, from, request.to.empty() ? "+" : '(' + request.to,
                      "LIMIT", "0", std::to_string(request.limit)});
    }
    const std::string to = '(' + records_.encode(records_.decode(request.key)->next_seat());
    if (request.verb == Verb::kLookup) {
      return command({"ZRANGEBYLEX", kSet, from, to, "LIMIT", "0", "1"});
    }
    if (request.verb == Verb::kDelete) return command({"ZREMRANGEBYLEX", kSet, from, to});
    command({"FCALL", request.verb == Verb::kInsert ? "insert" : "put", "1", kSet, from, to,
             request.key + request.value});
  }

  void start_load(std::vector<Row> rows, Duration timeout, Callback done) override {
    std::vector<std::string_view> words = {"ZADD", kSet};
    for (Row& row : rows) words.insert(words.end(), {"0", row.key.append(row.value)});
    send(Verb::kPut, timeout, words, std::move(done));
  }

  void run_until(Instant deadline) override {
    do {
      Stream::turn(std::array{&stream_}, deadline);
      calls_.expire();
    } while (now() < deadline);
  }

 private:
  struct Sent {
    Calls::Id call;
    Verb verb;
  };

  void send(Verb verb, Duration timeout, const std::vector<std::string_view>& words,
            Callback done) {
    sent_.push_back({calls_.add(timeout, std::move(done)), verb});
    stream_.write(fmt::format("*{}\r\n", words.size()));
    for (const std::string_view word : words) {
      stream_.write(fmt::format("${}\r\n{}\r\n", word.size(), word));
    }
  }

  void receive(std::string_view bytes) {
    redisReaderFeed(reader_.get(), bytes.data(), bytes.size());
    void* reply = nullptr;
    while (redisReaderGetReply(reader_.get(), &reply) == REDIS_OK && !(reply && sent_.empty())) {
      if (reply == nullptr) return;
      const std::unique_ptr<void, void (*)(void*)> owner(reply, freeReplyObject);
      const Sent sent = sent_.front();
      sent_.pop_front();
      calls_.finish(sent.call, to_result(sent.verb, *static_cast<redisReply*>(reply)));
    }
    throw Failure(Outcome::kRefused, "That server does not answer as Redis would.");
  }

  Result to_result(Verb verb, const redisReply& reply) const {
    if (reply.type == REDIS_REPLY_ERROR) return Calls::failed({reply.str, reply.len});
    std::vector<Row> rows;
    rows.reserve(reply.elements);
    for (const redisReply* element : std::span(reply.element, reply.elements)) {
      const std::string_view member(element->str, element->len);
      const std::string_view key = member.substr(0, records_.key_bytes());
      rows.push_back({std::string(key), std::string(member.substr(key.size()))});
    }
    switch (verb) {
      case Verb::kLookup:
        return rows.empty() ? Result{Outcome::kNo} : Result{.value = std::move(rows[0].value)};
      case Verb::kScan:
        return {.rows = std::move(rows)};
      case Verb::kInsert:
        return rows.empty() ? Result{} : Result{Outcome::kNo, std::move(rows[0].value)};
      case Verb::kDelete:
        return {reply.integer == 0 ? Outcome::kNo : Outcome::kDone};
      default:
        break;
    }
    return {};
  }

  const Records records_;
  const std::unique_ptr<redisReader, void (*)(redisReader*)> reader_{redisReaderCreate(),
                                                                     redisReaderFree};
  Stream stream_;
  Calls calls_;
  // Replies come in this order.
  std::deque<Sent> sent_;
};

}  // namespace

std::unique_ptr<Target> connect_to_redis(const Settings& settings) {
  return std::make_unique<Redis>(settings);
}

}  // namespace roamtree::bench
