// Nothing that a client can send stops a server, breaks the tree or sets replicas apart.
//
// Founding a cluster takes far longer than a packet does, so one serves for many inputs. A finding
// may therefore need the inputs before it: repeat it with the same -seed and corpus.
#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include <optional>

#include "base/check.h"
#include "base/serialize.h"
#include "net/section.h"
#include "proto/atomic.pb.h"
#include "sim/cluster.h"
#include "walk/steps.h"

namespace roamtree::sim {
namespace {

constexpr int kInputsPerCluster = 500;
constexpr PeerId kStranger{0x5742};

// Gives fields any values, leaning towards those that the fuzzer could not guess.
class Forger {
 public:
  Forger(FuzzedDataProvider& input, Cluster& cluster) : input_(input), cluster_(cluster) {}

  // Servers trust each other, so only what a client or the operator sends is forged.
  void add_message(pb::Packet& packet) {
    switch (input_.ConsumeIntegralInRange(0, 15)) {
      case 0:
        return packet.add_control()->mutable_directory_query()->set_known_version(number());
      case 1:
        packet.add_control()->mutable_status_query();
        return;
      case 2:
        return fill(*packet.add_control()->mutable_audit_query());
      case 3:
        return packet.add_control()->mutable_init_request()->add_servers(bytes());
      case 4:
        return packet.add_control()->mutable_drain_request()->set_address(bytes());
      case 5:
      case 6:
      case 7:
      case 8:
        return add_section(packet);
      default:
        return fill(*packet.add_continuations());
    }
  }

 private:
  void add_section(pb::Packet& packet) {
    net::CallHeader header{.epoch = number(),
                           .group = static_cast<GroupId>(number()),
                           .timeout_ms = static_cast<uint16_t>(number()),
                           .demand = static_cast<uint16_t>(number()),
                           .has_session = input_.ConsumeIntegralInRange<uint8_t>(0, 1),
                           .session = number(),
                           .acknowledged = number()};
    header.way = static_cast<net::CallHeader::Way>(input_.ConsumeIntegralInRange(0, 3));
    if (header.way != net::CallHeader::Way::kDirect) header.peer = PeerId{number()};
    if (header.way == net::CallHeader::Way::kForwarded) header.relay = PeerId{number()};
    if (rarely()) header.policy = static_cast<uint8_t>(number());
    if (rarely()) header.age_ms = static_cast<uint16_t>(number());
    std::string calls;
    do {
      add_call(calls);
    } while (input_.ConsumeBool());
    if (rarely()) calls += input_.ConsumeRandomLengthString();
    std::string field;
    net::append_section(field, header, calls);
    packet.MergeFromString(field);
    if (rarely()) packet.add_answer_sections(input_.ConsumeRandomLengthString());
  }

  void add_call(std::string& calls) {
    const std::string key = bytes();
    const std::string value = bytes();
    const std::string other = bytes();
    net::FlatCall call{
        .call = number(),
        .kind = static_cast<net::FlatCall::Kind>(input_.ConsumeIntegralInRange(0, 5)),
        .if_present = rarely(),
        .return_previous = rarely(),
        .limit = static_cast<uint16_t>(number()),
        .key = key,
        .value = value,
        .ttl_ms = rarely() ? number() : 0,
        .nonce = number(),
        .sequence = number(),
        .created_ms = number()};
    if (other.size() == net::FlatCall::kCallerIdBytes) {
      call.caller_id = other;
    } else if (rarely()) {
      call.if_value = other;
    }
    if (std::max({key.size(), value.size(), other.size()}) <= net::FlatCall::kMostSize) {
      net::append_call(calls, call);
    }
  }

  void fill(pb::AuditQuery& query) {
    query.set_group(number());
    query.set_nonce(number());
  }

  void fill(pb::Continuation& continuation) {
    continuation.set_key(bytes());
    continuation.set_group(number());
    continuation.set_epoch(number());
    continuation.set_timeout_ms(number());
    if (rarely()) continuation.set_before(true);
    if (rarely()) continuation.set_detoured(true);
    if (rarely()) continuation.set_policy(number());
    if (rarely()) continuation.mutable_trace();
    while (rarely()) continuation.add_path(number());
    switch (input_.ConsumeIntegralInRange(0, 6)) {
      case 0:
        break;
      case 1:
        fill(*continuation.mutable_scan());
        break;
      case 2:
        fill(*continuation.mutable_fetch());
        break;
      case 3:
        continuation.mutable_inspect();
        break;
      case 4:
        fill(*continuation.mutable_write());
        fill_with_steps(continuation);
        break;
      default:
        fill(*continuation.mutable_write());
    }
    // Reaches the fields left out above, and unknown ones.
    if (rarely()) continuation.MergeFromString(input_.ConsumeRandomLengthString());
  }

  void fill(pb::Scan& scan) {
    scan.set_bound(bytes());
    scan.set_limit(number());
    scan.set_sent_bytes(number());
  }

  void fill(pb::Fetch& fetch) {
    fetch.set_top(input_.ConsumeBool());
    fetch.set_from_home(input_.ConsumeBool());
    fetch.set_level(number());
    if (rarely()) fill(*fetch.mutable_held());
  }

  void fill(pb::Write& write) {
    write.set_kind(static_cast<pb::Write::Kind>(input_.ConsumeIntegralInRange(0, 4)));
    write.set_value(bytes());
    if (rarely()) write.set_if_value(bytes());
    if (rarely()) fill(*write.mutable_leaf());
    if (input_.ConsumeBool()) return write.set_caller_id(bytes());
    pb::SessionId& id = *write.mutable_session_id();
    id.set_session(number());
    id.set_sequence(number());
    id.set_acknowledged(number());
    id.set_created_ms(number());
  }

  void fill_with_steps(pb::Continuation& continuation) {
    std::string packed;
    do {
      const std::string key = bytes();
      const std::string value = bytes();
      walk::append_step({.kind = static_cast<walk::StepKind>(input_.ConsumeIntegralInRange(0, 9)),
                         .key = key,
                         .value = value,
                         .ttl_ms = rarely() ? number() : 0,
                         .delta = static_cast<int64_t>(number())},
                        packed);
    } while (input_.ConsumeBool());
    continuation.mutable_key()->assign(walk::first_key_of(packed));
    pb::Write& write = *continuation.mutable_write();
    write.set_kind(pb::Write::ATOMIC);
    write.set_ttl_ms(walk::least_ttl_ms(packed));
    write.set_value(packed);
    // Without credentials, a client can send what only homes should.
    if (rarely()) {
      pb::Prepare prepare;
      prepare.mutable_attempt()->set_id(number());
      prepare.mutable_attempt()->set_deciding_key(bytes());
      write.set_kind(pb::Write::PREPARE);
      write.set_coordination(serialize(prepare));
    } else if (rarely()) {
      write.set_kind(pb::Write::RESOLVE);
      write.set_coordination(bytes());
    }
  }

  void fill(pb::NodeVersion& version) {
    version.set_id(number());
    version.set_version(number());
  }

  bool rarely() { return input_.ConsumeIntegral<uint8_t>() >= 224; }

  uint64_t number() {
    const auto choice = input_.ConsumeIntegral<uint8_t>();
    if (choice < 128) return choice % 16;
    if (choice < 176) return to_unix_ms(cluster_.right_time());
    if (choice < 192) return raw(cluster_.servers()[choice % 3].id());
    if (choice < 208) return UINT64_MAX;
    return input_.ConsumeIntegral<uint64_t>();
  }

  std::string bytes() {
    const auto choice = input_.ConsumeIntegral<uint8_t>();
    if (choice < 96) return std::string(choice % 2 + 1, static_cast<char>('a' + choice % 26));
    if (choice < 128) {
      const RequestId id = cluster_.new_request_id();
      return {id.bytes.begin(), id.bytes.end()};
    }
    if (choice < 144) {
      const size_t limit = choice % 2 == 0 ? kMaxKeyBytes : kMaxValueBytes;
      return std::string(limit + choice % 3, input_.ConsumeIntegral<char>());
    }
    return input_.ConsumeRandomLengthString();
  }

  FuzzedDataProvider& input_;
  Cluster& cluster_;
};

// A cluster whose tree has several levels and branches, and a stranger who ignores all answers.
class Target final : Process {
 public:
  Target() {
    RT_CHECK(cluster_.init().empty() && cluster_.wait_until_healthy().empty());
    std::vector<Row> rows;
    for (char first = 'a'; first <= 'z'; first++) {
      for (char second = 'a'; second <= 'h'; second++) rows.push_back({{first, second}, "a value"});
    }
    RT_CHECK(honest_.load(rows).ok());
    RT_CHECK(cluster_.move({"h", "p"}, cluster_.data_groups().back()).empty());
    stranger_.start(*this);
  }

  ~Target() override {
    stranger_.kill();
    RT_CHECK(honest_.put("seat", "alice").ok() && honest_.get("seat").value == "alice");
    const std::string problem = cluster_.verify();
    if (!problem.empty()) spdlog::critical("{}", problem);
    RT_CHECK(problem.empty());
  }

  void send(FuzzedDataProvider& input) {
    const std::string address = cluster_.servers()[input.ConsumeIntegralInRange(0, 2)].address();
    pb::Packet packet;
    packet.set_cluster(cluster_.directory().cluster());
    packet.set_sender(raw(kStranger));
    Forger forger(input, cluster_);
    while (input.remaining_bytes() > 0) forger.add_message(packet);
    const LinkId link = stranger_.dial(address);
    stranger_.send(link, packet.SerializeAsString());
    cluster_.wait(10ms);
    stranger_.close(link);
  }

 private:
  void receive(LinkId /*from*/, std::string_view /*packet*/) override {}
  void link_closed(LinkId /*link*/, bool /*connected*/) override {}
  Instant turn() override { return kNever; }

  Cluster cluster_{{.server = {.home = {.node_bytes = 256}}}};
  SimulatedClient& honest_ = cluster_.add_client();
  Host& stranger_ = cluster_.world().fabric.add_host("stranger:1");
};

}  // namespace
}  // namespace roamtree::sim

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  // Never destroyed, since its checks could not run while the program exits.
  static auto& target = *new std::optional<roamtree::sim::Target>();
  static int inputs = 0;
  if (inputs++ % roamtree::sim::kInputsPerCluster == 0) {
    google::protobuf::SetLogHandler(nullptr);
    spdlog::set_level(spdlog::level::critical);
    target.emplace();
  }
  FuzzedDataProvider input(data, size);
  target->send(input);
  return 0;
}
