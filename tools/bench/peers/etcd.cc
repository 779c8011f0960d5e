#include "bench/peers/etcd.h"

#include "base/check.h"
#include "bench/peers/calls.h"
#include "bench/peers/grpc.h"
#include "etcd.pb.h"
#include "traffic/seating.h"

namespace roamtree::bench {
namespace {

constexpr std::string_view kRange = "/etcdserverpb.KV/Range";
constexpr std::string_view kPut = "/etcdserverpb.KV/Put";
constexpr std::string_view kDelete = "/etcdserverpb.KV/DeleteRange";
constexpr std::string_view kTransaction = "/etcdserverpb.KV/Txn";

// As a key, the least; as the end of a range, none.
constexpr std::string_view kOpenBound("\0", 1);

// Half of the seats are held, so this many hold `rows` rows about 99 times in 100.
uint64_t seats_for(uint64_t rows) { return rows * 5 / 2 + 8; }

void add_put(etcd::Transaction& transaction, std::string key, std::string value) {
  etcd::Put& put = *transaction.add_then()->mutable_put();
  put.set_key(std::move(key));
  put.set_value(std::move(value));
}

Result holder_in(const etcd::RangeReply& reply, Outcome if_held) {
  return reply.pairs().empty() ? Result{Outcome::kNo} : Result{if_held, reply.pairs(0).value()};
}

class Etcd final : public Target {
 public:
  explicit Etcd(const Settings& settings)
      : records_(records_of(settings.workload)), seating_(settings.workload.keys) {
    for (const std::string& address : settings.client.cluster) members_.emplace_back(address);
  }

  void start(Request&& request, Callback done) override {
    const Calls::Id call = calls_.add(request.timeout, std::move(done));
    switch (request.verb) {
      case Verb::kLookup:
        return look_up(call, request);
      case Verb::kScan:
        return scan(call, request, {});
      case Verb::kInsert:
        return insert(call, request);
      case Verb::kDelete:
        return erase(call, request);
      case Verb::kPut:
        return put(call, request);
      case Verb::kCount:
      case Verb::kClaim:
      case Verb::kAtomic:
      case Verb::kAdd:
        RT_CHECK(false);
    }
  }

  void start_load(std::vector<Row> rows, Duration timeout, Callback done) override {
    const Calls::Id call = calls_.add(timeout, std::move(done));
    etcd::Transaction puts;
    for (Row& row : rows) add_put(puts, std::move(row.key), std::move(row.value));
    ask<etcd::TransactionReply>(call, kTransaction, puts,
                                [=, this](const auto&) { calls_.finish(call, {}); });
  }

  void run_until(Instant deadline) override {
    do {
      std::vector<Stream*> streams;
      for (GrpcChannel& member : members_) streams.push_back(member.flush());
      Stream::turn(streams, deadline);
      calls_.expire();
    } while (now() < deadline);
    ++turns_;
  }

 private:
  // If it fails, so does the call.
  template <typename Reply>
  void ask(Calls::Id call, std::string_view method, const google::protobuf::MessageLite& request,
           auto then) {
    GrpcChannel& member = members_[method == kRange ? turns_ % members_.size() : 0];
    member.call(method, request.SerializeAsString(),
                [=, this](std::string_view message, std::string_view error) mutable {
                  Reply reply;
                  if (error.empty() && reply.ParseFromArray(message.data(), message.size())) {
                    return then(reply);
                  }
                  calls_.finish(call, Calls::failed(std::string(error)));
                });
  }

  void look_up(Calls::Id call, const Request& request) {
    etcd::Range range;
    range.set_key(request.key);
    ask<etcd::RangeReply>(call, kRange, range, [=, this](const etcd::RangeReply& reply) {
      calls_.finish(call, holder_in(reply, Outcome::kDone));
    });
  }

  // etcd counts every key up to a range's end, whatever the limit, so a scan with no end would walk
  // half of the index. It is asked for a stretch that should be just enough, and if need be for
  // more.
  void scan(Calls::Id call, Request rest, std::vector<Row> rows) {
    const uint64_t seat = seating_.seat_of(records_.decode(rest.key).value_or(Key{}));
    const uint64_t end_seat = seat + seats_for(rest.limit - rows.size());
    const std::string end = records_.encode(Seating::key_of(end_seat));
    const bool is_last = end_seat >= seating_.seats() || (!rest.to.empty() && rest.to <= end);
    const auto bound = [](const std::string& key) {
      return key.empty() ? std::string(kOpenBound) : key;
    };
    etcd::Range range;
    range.set_key(bound(rest.key));
    range.set_end(bound(is_last ? rest.to : end));
    range.set_limit(rest.limit - rows.size());
    rest.key = end;
    ask<etcd::RangeReply>(call, kRange, range, [=, this](const etcd::RangeReply& reply) mutable {
      for (const etcd::Pair& pair : reply.pairs()) rows.push_back({pair.key(), pair.value()});
      if (!is_last && rows.size() < rest.limit) return scan(call, rest, std::move(rows));
      calls_.finish(call, {.rows = std::move(rows)});
    });
  }

  void insert(Calls::Id call, const Request& request) {
    etcd::Transaction transaction;
    etcd::Transaction::Condition& absent = *transaction.add_conditions();
    absent.set_key(request.key);
    absent.set_version(0);
    add_put(transaction, request.key, request.value);
    transaction.add_otherwise()->mutable_range()->set_key(request.key);
    ask<etcd::TransactionReply>(call, kTransaction, transaction, [=, this](const auto& reply) {
      if (reply.conditions_held()) return calls_.finish(call, {});
      if (reply.replies().empty()) return calls_.finish(call, {Outcome::kNo});
      calls_.finish(call, holder_in(reply.replies(0).range(), Outcome::kNo));
    });
  }

  void erase(Calls::Id call, const Request& request) {
    etcd::Delete deletion;
    deletion.set_key(request.key);
    ask<etcd::DeleteReply>(call, kDelete, deletion, [=, this](const etcd::DeleteReply& reply) {
      calls_.finish(call, {reply.deleted() == 0 ? Outcome::kNo : Outcome::kDone});
    });
  }

  void put(Calls::Id call, const Request& request) {
    etcd::Put write;
    write.set_key(request.key);
    write.set_value(request.value);
    ask<etcd::PutReply>(call, kPut, write, [=, this](const auto&) { calls_.finish(call, {}); });
  }

  const Records records_;
  const Seating seating_;
  std::deque<GrpcChannel> members_;
  Calls calls_;
  // The reads of one turn go to one member, so that they share a packet.
  uint64_t turns_ = 0;
};

}  // namespace

std::unique_ptr<Target> connect_to_etcd(const Settings& settings) {
  return std::make_unique<Etcd>(settings);
}

}  // namespace roamtree::bench
