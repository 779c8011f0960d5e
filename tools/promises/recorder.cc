// One client process that records every call on CLOCK_MONOTONIC, in microseconds.
//   recorder NAME CLUSTER POLICY load RATE INDEX COUNT EPOCH | probe | final
// It writes NAME.log in the current folder, a line for each call:
//   op id key condition number flags sent answered timeout outcome value [key=value ...]
// A write is also logged before it is sent, with outcome 5. Its value is its id, which is unique.
// `number` is a time to live in ms, or a scan's limit; a scan's bounds are `key` and `condition`.
// The policy `gateway` speaks Redis to 127.0.0.1:6379. It logs no timeout, and `?` for a value that
// it is not told. A load is logged as a put for each row. Keys are logged by short names; with
// $LARGE, many stand for long ones. Every fourth `load` client forks now and then, and its child
// goes on with the same Client and a log of its own. SIGUSR1 hushes it. SIGUSR2 begins a new log,
// with the same client and its copies, and the EPOCH in the file `epoch`.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <roamtree/client.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <deque>
#include <fstream>
#include <map>
#include <mutex>
#include <random>
#include <set>
#include <sstream>
#include <thread>

using namespace roamtree;
using std::string, std::to_string;

// Key i is preloaded and never written, never present, a register or a hold, as i % 4 is 0 to 3.
// "KEY.ID" is written once and erased at most once. "KEY!" belongs to the probe. record.py has the
// same scheme.
constexpr int kKeys = 100000, kPeriod = 12'000'000;

struct Call {
  string op, key, id = "-", condition = "-";
  int64_t number = 0;
  // p: return_previous, e: if_present, r: reverse, i: has an ID, o: an old one, d: a repeat, l:
  // loaded. Of one attempt only: n: the recorder held it back, u: it was behind an UNKNOWN on its
  // connection, x: its ID was ten minutes old when it was answered
  string flags = "-";
  string request = "-";
  int64_t timeout = 3'000'000, sent = 0, answered = 0;
  std::vector<Call> rows;  // Of a load.
  bool has(char flag) const { return flags.find(flag) != string::npos; }
};

volatile sig_atomic_t stopping, hushed, resuming;
string name;
FILE* out;
Client* client;
std::mt19937_64 rng{std::random_device{}()};
std::mutex mutex;
std::vector<std::pair<Call, Result>> answered;  // The only thing that the client's thread touches.
std::multimap<int64_t, std::function<void()>> timers;
std::map<string, string> last_seen;
std::set<string> writing;
int in_flight, mailbox, processes, serial;

int64_t now() { return std::chrono::steady_clock::now().time_since_epoch().count() / 1000; }
int below(int n) { return rng() % n; }
bool percent(double p) { return below(100000) < p * 1000; }
void after(int ms, std::function<void()> f) { timers.emplace(now() + ms * 1000L, std::move(f)); }
string key_at(int i) { return "k" + to_string(1000000 + i).substr(1); }
string fresh_id() { return name + "-" + to_string(++serial); }

// By the true wall clock, which shim.cc does not falsify.
int64_t wall_ms() {
  timespec time;
  syscall(SYS_clock_gettime, CLOCK_REALTIME, &time);
  return time.tv_sec * 1000 + time.tv_nsec / 1'000'000;
}

uint32_t crc32(const string& text) {
  uint32_t crc = ~0u;
  for (const unsigned char byte : text) {
    crc ^= byte;
    for (int bit = 0; bit < 8; bit++) crc = crc >> 1 ^ (crc & 1) * 0xedb88320;
  }
  return ~crc;
}

// Long keys keep the order of their names, and differ only near their ends.
const bool kLarge = getenv("LARGE") != nullptr;
string key_of(const string& short_key) {
  if (!kLarge || short_key.size() < 7 || short_key[3] % 3 != 0) return short_key;
  string key = short_key.substr(0, 4) + string(960, '=') + short_key.substr(4);
  if (crc32(short_key) % 2 == 0) key.resize(1024, ' ');
  return key;
}
string name_in(std::string_view key) {
  const string short_key =
      key.size() < 964 ? string(key)
                       : string(key.substr(0, 4)) + string(key.substr(964, key.find(' ') - 964));
  return key == key_of(short_key) ? short_key : "CORRUPT";
}

// A few values are larger than a node, and with $LARGE some are the largest allowed.
string value_of(const string& id) {
  const uint32_t hash = crc32(id);
  static const size_t preloaded = getenv("COLD") != nullptr ? 2400 : 60;
  size_t filler = id == "p" ? preloaded : hash % 100 ? hash % 7 : hash % 3001;
  if (kLarge && id != "p" && hash % 20 == 1)
    filler = hash / 20 % 2 ? 16383 - id.size() : hash % 16001;
  return id + "_" + string(filler, 'a' + hash % 26);
}
string id_in(std::string_view value) {
  const string id(value.substr(0, value.find('_')));
  return value == "?" || value == value_of(id) ? id : "CORRUPT";
}

void log(const Call& c, int outcome, const Result& r) {
  for (Call row : c.rows) {
    row.sent = c.sent, row.answered = c.answered, row.timeout = c.timeout;
    // A load skips the holds that have ended on their way, and does not say which those were.
    const bool may_be_skipped = outcome == 0 && r.ended_rows > 0 && row.number != 0;
    log(row, may_be_skipped ? static_cast<int>(Outcome::kUnknown) : outcome, {});
  }
  if (c.op == "load") return;
  fprintf(out, "%s %s %s %s %ld %s %ld %ld %ld %d %s", c.op.c_str(), c.id.c_str(), c.key.c_str(),
          c.condition.c_str(), c.number, c.flags.c_str(), c.sent, c.answered, c.timeout, outcome,
          r.value ? id_in(*r.value).c_str() : "-");
  for (const RowView row : r.rows)
    fprintf(out, " %s=%s", name_in(row.key).c_str(), id_in(row.value).c_str());
  fputc('\n', out);
}

void answer(Call c, Result r) {
  c.answered = now();
  std::lock_guard lock(mutex);
  answered.emplace_back(std::move(c), std::move(r));
}

#include "gateway.h"

void send(Call c) {
  in_flight++;
  c.sent = now();
  if (client == nullptr) return send_to_gateway(c);
  const std::chrono::microseconds timeout(c.timeout);
  auto done = [c](Result r) { answer(c, std::move(r)); };
  if (c.op == "get") return client->get(key_of(c.key), {timeout}, done);
  if (c.op == "scan")
    return client->scan(
        {key_of(c.key), key_of(c.condition), uint64_t(c.number), c.has('r'), timeout}, done);
  log(c, 5, {});
  fflush(out);
  if (c.op == "load") {
    std::vector<Row> rows;
    for (const Call& row : c.rows) {
      std::optional<WallTime> end;
      if (row.number) end = WallTime(std::chrono::milliseconds(wall_ms() + row.number));
      if (percent(10))
        rows.insert(rows.begin() + below(rows.size() + 1),
                    {key_of(row.key), value_of("overwritten"), end});
      rows.push_back({key_of(row.key), value_of(row.id), end});
    }
    return client->load(std::move(rows), timeout, done);
  }
  WriteOptions o{.timeout = timeout, .if_present = c.has('e'), .return_previous = c.has('p')};
  if (c.condition != "-") o.if_value = value_of(c.condition);
  if (c.has('i')) o.request_id = RequestId::parse(c.request);
  if (c.number) o.ttl = std::chrono::milliseconds(c.number);
  if (c.op == "insert") client->insert(key_of(c.key), value_of(c.id), o, done);
  if (c.op == "put") client->put(key_of(c.key), value_of(c.id), o, done);
  if (c.op == "erase") client->erase(key_of(c.key), o, done);
}

sockaddr_un address_of(int index) {
  sockaddr_un address{AF_UNIX};
  snprintf(address.sun_path, sizeof address.sun_path, "%d.sock", index);
  return address;
}

// Has a random process repeat the write, with its request ID.
void hand_over(const Call& c) {
  const string text = c.op + " " + c.key + " " + c.id + " " + c.condition + " " +
                      to_string(c.number) + " " + c.flags.substr(0, c.flags.find_first_of("nux")) +
                      (c.has('d') ? " " : "d ") + c.request;
  const sockaddr_un to = address_of(below(processes));
  if (sendto(mailbox, text.data(), text.size(), 0, (const sockaddr*)&to, sizeof to) < 0)
    after(5, [c] { hand_over(c); });
}

// How long the servers will still remember an ID, in ms. With an argument, backdates it to leave
// that long.
int64_t life_of(RequestId& id, int64_t left = -1) {
  const int64_t horizon = wall_ms() - 600'000;
  int64_t date = 0;
  for (int i = 0; i < 6; i++) {
    if (left >= 0) id.bytes[i] = (horizon + left) >> (40 - 8 * i);
    date = date << 8 | id.bytes[i];
  }
  return date - horizon;
}

// Clients then fight over a few registers and holds.
const bool kRivals = getenv("RIVALS") != nullptr;

void write(Call c, bool needs_id) {
  if (!writing.insert(c.key).second) return;  // Bounds the search for an order.
  c.id = fresh_id();
  if (needs_id || percent(kRivals ? 10 : 40)) {
    c.flags += 'i';
    RequestId id = RequestId::generate();
    life_of(id, 600'000);  // This machine's clock may be wrong.
    if (c.op != "erase" && percent(10)) life_of(id, 200 + below(4000)), c.flags += 'o';
    c.request = id.to_string();
    if (percent(3)) hand_over(c);  // Two attempts at once.
  }
  if (percent(c.has('i') ? 5 : 0.3))
    c.timeout = 500 + below(6000);  // Gives up while it is under way.
  send(c);
}

// Some holds outlast the run, so that every backup and every restore of one must have them.
int draw_ttl() { return percent(5) ? 3'600'000 : 20 + below(1200); }

void change(int i) {
  Call c{.key = key_at(i)};
  const bool is_hold = i % 4 == 3;
  const auto seen = last_seen.find(c.key);
  const int dice = below(100), ttl = is_hold ? draw_ttl() : 0;
  if (dice < 40 && seen != last_seen.end()) {
    c.op = dice < 8 ? "erase" : "put", c.condition = seen->second, c.number = dice < 12 ? 0 : ttl;
  } else if (dice >= 93) {
    c.op = "erase", c.flags += 'p';
  } else if (is_hold || dice < 50) {
    c.op = "insert", c.number = ttl;
  } else {
    c.op = "put", c.flags += dice < 56 ? "" : dice < 64 ? "pe" : "p";
  }
  write(c, c.has('e') || (c.op == "erase" && c.condition == "-"));
}

void scan(int i) {
  const bool is_long = percent(1);
  const int span = is_long ? 1500 : 4 + below(40), from = std::max(0, i - below(span));
  send({.op = "scan",
        .key = key_at(from),
        .condition = key_at(from + span),
        .number = is_long ? 0 : 1 + below(30),
        .flags = percent(50) ? "r" : "-"});
}

void insert_once(int i) { write({.op = "insert", .key = key_at(i) + "." + fresh_id()}, false); }

// Registers, holds and new keys, at the hot spot and anywhere.
void load(int hot) {
  Call c{.op = "load", .timeout = percent(5) ? 500 + below(6000) : 3'000'000};
  for (int rows = 1 + below(30); rows > 0; rows--) {
    const int i = percent(70) ? hot + below(256) : below(kKeys);
    Call row{.op = "put",
             .key = percent(30) ? key_at(i) + "." + fresh_id() : key_at(i | 2),
             .id = fresh_id(),
             .flags = "l"};
    if (row.key.size() == 7 && i % 2 == 1) row.number = 20 + below(1200);
    if (writing.insert(row.key).second) c.rows.push_back(row);
  }
  if (!c.rows.empty()) send(c);
}

// Each period has a new hot spot, and three phases. nemesis.py knows this schedule.
void step(int64_t time) {
  const int hot = (time / kPeriod * 7919 * 4 + 5000) % (kKeys - 2000),
            phase = time % kPeriod * 3 / kPeriod;
  const double dice = below(10000) / 100.0;
  if (client != nullptr && percent(0.1)) return load(hot);
  if (kRivals && percent(30)) return change((hot + 100 + below(32)) | 2);
  if (percent(3)) {  // Everywhere.
    const int i = below(kKeys);
    return dice < 60   ? send({"get", key_at(i)})
           : dice < 80 ? scan(i)
           : dice < 90 ? insert_once(i)
                       : change(i | 2);
  }
  if (phase == 0) {  // An on-sale: leaves split, empty and merge under the scans.
    const int i = hot + below(64);
    return dice < 60   ? send({"get", key_at(i)})
           : dice < 80 ? scan(i)
           : dice < 88 ? insert_once(i)
                       : change(i | 2);
  }
  if (phase == 1) {  // A stampede on one leaf, which is often written: relays.
    const int i = hot + 100 + below(8);
    return dice < 80 ? send({"get", key_at(i | 2)}) : dice < 83 ? scan(i) : change(i | 2);
  }
  const int i = hot + 200 + below(48);  // Browsing: mirrors.
  return dice < 90 ? send({"get", key_at(i | 2)}) : dice < 99.8 ? scan(i) : change(i | 2);
}

// The ID of the write that is waiting on each of the probe's keys.
std::map<string, string> probing;

// A write that is in doubt may wait though its range is served. So each second another is sent, to
// a key just after it.
void probe_beside(const string& key, const string& id, char second) {
  if (stopping || probing[key] != id || second > '9') return;
  if (second != '0')
    send({.op = "put", .key = key + second, .id = fresh_id(), .timeout = 10'000'000});
  after(1000, [=] { probe_beside(key, id, second + 1); });
}

// A user with the default timeout, who writes and reads one key in turn.
void probe(const string& key, bool writes) {
  if (stopping) return;
  const string id = probing[key] = writes ? fresh_id() : "-";
  send({.op = writes ? "put" : "get", .key = key, .id = id, .timeout = 10'000'000});
  if (writes) probe_beside(key, id, '0');
}

void finish(Call c, const Result& r) {
  in_flight--;
  if (auto id = RequestId::parse(c.request); id && life_of(*id) <= 0) c.flags += 'x';
  log(c, int(r.outcome), r);
  if (r.outcome == Outcome::kBadInput) fprintf(stderr, "%s: %s\n", c.id.c_str(), r.message.c_str());
  for (const Call& row : c.rows) {
    writing.erase(row.key);
    if (r.ok() && row.key.size() > 7 && percent(80))
      after(200 + below(2500), [row] { write({"erase", row.key}, false); });
  }
  if (c.op == "scan" || c.op == "load" || hushed) return;
  if (c.key.size() == 9 && c.key[7] == '!') return;
  if (c.key.back() == '!') return after(50 + below(50), [c] { probe(c.key, c.op == "get"); });
  const bool is_definite = r.outcome <= Outcome::kNo, is_once = c.key.size() > 7;
  if (is_definite && !is_once) {
    if (r.ok() && c.op != "get" && c.op != "erase")
      last_seen[c.key] = c.id;
    else if (r.value && r.value != "?" && !(r.ok() && c.op == "erase"))
      last_seen[c.key] = id_in(*r.value);
    else
      last_seen.erase(c.key);
  }
  if (c.op == "get") return;
  // A group whose time is wrong says "unknown" at once, and writes that stay open would pile up
  // beyond any search.
  const bool is_barred = r.outcome == Outcome::kUnknown && !c.has('o') && !c.has('u') &&
                         c.answered - c.sent < 1'000'000 &&
                         (c.timeout == 0 || c.timeout > 1'000'000);
  if (!c.has('d')) after(is_barred ? 20'000 : 0, [key = c.key] { writing.erase(key); });
  if (is_once && c.op == "insert" && r.ok() && !c.has('d') && (c.key[6] % 8 || percent(20)))
    after(200 + below(2500), [c] { write({"erase", c.key}, false); });
  if (!c.has('i')) return;
  if (RequestId id = *RequestId::parse(c.request);
      c.has('o')) {  // Repeats until its record must have been purged.
    if (life_of(id) > -30000 && (percent(70) || !is_definite))
      after(below(is_definite ? 2000 : 10000), [c] { hand_over(c); });
  } else if (r.outcome == Outcome::kUnknown || (c.has('d') && !is_definite))
    after(below(is_barred ? 2000 : 200), [c] { hand_over(c); });
  else if (is_definite && percent(25))
    after(below(percent(80) ? 3000 : 60000), [c] { hand_over(c); });
}

// Returns true in the child, which has forgotten its parent's calls.
bool fork_a_child() {
  static pid_t child;
  int status = 0;
  if (child != 0 && waitpid(child, &status, WNOHANG) == 0) return false;
  if (status != 0) printf("DIED: a child of %s, with status %d\n", name.c_str(), status);
  fflush(out), fflush(stdout);
  const string child_name = name + "f" + to_string(++serial);
  std::lock_guard lock(mutex);
  if ((child = fork()) != 0) return false;
  name = child_name, in_flight = 0;
  out = fopen((name + ".log").c_str(), "w");
  rng.seed(std::random_device{}());
  answered.clear(), timers.clear(), writing.clear();
  return true;
}

int main(int, char** argv) {
  name = argv[1];
  out = fopen((name + ".log").c_str(), "w");
  ClientOptions options{.policy = parse_policy(argv[3]).value_or(Policy::kAdaptive)};
  if (const char* folder = getenv("ROAMTREE_CREDENTIALS")) options.credentials = folder;
  std::istringstream list(argv[2]);
  for (string address; getline(list, address, ',');) options.cluster.push_back(address);
  if (argv[3] != string("gateway")) client = new Client(options);
  signal(SIGTERM, [](int) { stopping = 1; });
  signal(SIGUSR1, [](int) { hushed = 1; });
  signal(SIGUSR2, [](int) { resuming = 1; });
  const string mode = argv[4];
  const double rate = mode == "load" ? atof(argv[5]) / 1e6 : 0;
  mailbox = socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0);
  if (mode == "load") {
    processes = atoi(argv[7]);
    const sockaddr_un self = address_of(atoi(argv[6]));
    unlink(self.sun_path);
    if (bind(mailbox, (const sockaddr*)&self, sizeof self) != 0) return 2;
  } else if (mode == "probe") {
    for (int i = 0; i < 100; i++) probe(key_at(i * (kKeys / 100) + 500) + "!", true);
  } else {
    for (const char* flags : {"-", "r"})
      send({.op = "scan", .key = "k", .condition = "l", .flags = flags, .timeout = 30'000'000});
  }
  double due = 0;
  bool is_child = false;
  int64_t epoch = mode == "load" ? atol(argv[8]) : 0, stop_at = mode == "final" ? 0 : INT64_MAX / 2;
  int64_t fork_at =
      mode == "load" && client != nullptr && atoi(argv[6]) % 4 == 3 ? now() + 2'000'000 : INT64_MAX;
  // At the end it only repeats for a while, and then waits for longer than any call may take.
  for (int64_t last = now(), give_up_at = INT64_MAX;
       last < give_up_at && (last < stop_at || in_flight > 0);) {
    usleep(500);
    decltype(answered) batch;
    {
      std::lock_guard lock(mutex);
      batch.swap(answered);
    }
    for (const auto& [c, r] : batch) finish(c, r);
    const int64_t time = now();
    if (stopping) stop_at = std::min(stop_at, time + 4'000'000);
    if (time >= stop_at) hushed = 1, give_up_at = std::min(give_up_at, time + 60'000'000);
    if (hushed) timers.clear(), writing.clear(), fflush(out);
    if (resuming && in_flight == 0) {
      out = freopen((name + ".log").c_str(), "w", out);
      std::ifstream("epoch") >> epoch;
      hushed = 0;
      resuming = 0;
    }
    if (time >= fork_at && !hushed && !stopping) {
      is_child = fork_a_child();
      fork_at = is_child ? INT64_MAX : time + 1'000'000 + below(3'000'000);
      if (is_child) stop_at = time + 1'000'000;
    }
    while (!timers.empty() && timers.begin()->first <= time)
      timers.extract(timers.begin()).mapped()();
    char text[512];
    for (ssize_t n; !is_child && (n = recv(mailbox, text, sizeof text, 0)) > 0;) {
      Call c;
      std::istringstream(string(text, n)) >> c.op >> c.key >> c.id >> c.condition >> c.number >>
          c.flags >> c.request;
      if (!hushed) send(c);
    }
    if (!stopping) due = std::min(due + (time - last) * rate, 50.0);
    for (; due >= 1; due--)
      if (in_flight < 2000 && !hushed) step(time - epoch);
    last = time;
  }
  if (in_flight != 0) printf("UNANSWERED: %d calls of %s\n", in_flight, name.c_str());
  const ClientCounters n = client ? client->counters() : ClientCounters{};
  printf(
      "{\"%s clients' ships\":%lu,\"%s clients' mirrored_reads\":%lu,\"clients' "
      "mirrored_changes\":%lu,\"clients' retries\":%lu}\n",
      argv[3], n.ships, argv[3], n.mirrored_reads, n.mirrored_changes, n.retries);
  fflush(out), fflush(stdout);
  _exit(0);
}
