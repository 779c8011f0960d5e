// The part of recorder.cc that makes its calls through a gateway, pipelined on a connection for
// each kind of overlap.
struct Reply {
  char type = 0;  // Zero if the connection broke.
  std::optional<string> text;
  std::vector<Reply> items;
};

inline Reply read_reply(FILE* in) {
  char line[4096];
  if (!fgets(line, sizeof line, in) || !string(line).ends_with("\r\n")) return {};
  Reply r{line[0]};
  const long n = atol(line + 1);
  if (r.type == '*') {
    for (long i = 0; i < n; i++)
      if (!r.items.emplace_back(read_reply(in)).type) return {};
  } else if (r.type != '$') {
    r.text = line + 1;
  } else if (n >= 0) {
    if (fread(r.text.emplace(n + 2, 0).data(), n + 2, 1, in) != 1) return {};
    r.text->resize(n);
  }
  return r;
}

inline Result result_of(const Call& c, const Reply& reply) {
  const bool reads = c.op == "get" || c.op == "scan", has_condition = c.condition != "-";
  if (!reply.type) return {reads ? Outcome::kRefused : Outcome::kUnknown};
  if (reply.type == '-') {
    const char code = reply.text->at(0);
    return {.outcome = code == 'R'   ? Outcome::kRefused
                       : code == 'U' ? Outcome::kUnknown
                                     : Outcome::kBadInput,
            .message = *reply.text};
  }
  Result r;
  bool done = true;
  if (c.op == "scan") {
    for (const Reply& row : reply.items)
      r.rows.push_back({*row.items.at(0).text, *row.items.at(1).text});
  } else if (c.op == "get" || c.op == "insert" || c.has('p')) {
    r.value = reply.text;
    done = c.op == "insert" ? !r.value : r.value || (c.op == "put" && !c.has('e'));
  } else {
    done = reply.type == ':' ? reply.text->at(0) == '1' : reply.type == '+';
    if (!done && has_condition) r.value = "?";
  }
  r.outcome = done ? Outcome::kDone : Outcome::kNo;
  return r;
}

inline std::vector<string> command_for(const Call& c) {
  std::vector<string> words;
  const auto add = [&](bool wanted, std::vector<string> more) {
    if (wanted) words.insert(words.end(), more.begin(), more.end());
  };
  const bool sets = c.op == "insert" || c.op == "put", has_condition = c.condition != "-";
  add(c.has('i'), {"RT.ONCE", c.request});
  add(c.op == "get", {"GET", key_of(c.key)});
  add(c.op == "scan", {"RT.RANGE", key_of(c.key), key_of(c.condition), to_string(c.number)});
  add(c.has('r'), {"REV"});
  add(c.op == "erase", {has_condition ? "DELIFEQ" : c.has('p') ? "GETDEL" : "DEL", key_of(c.key)});
  add(sets, {"SET", key_of(c.key), value_of(c.id)});
  add(sets && has_condition, {"IFEQ"});
  add(c.op != "scan" && has_condition, {value_of(c.condition)});
  add(c.op == "insert", {"NX"});
  add(c.has('e'), {"XX"});
  add(sets && c.number, {"PX", to_string(c.number)});
  add(c.op == "insert" || (sets && c.has('p')), {"GET"});
  return words;
}

struct Connection {
  const char* overlap;
  std::mutex lock;
  std::deque<Call> waiting;
  int fd = -1;

  void write(const std::vector<string>& words) {
    string text = "*" + to_string(words.size()) + "\r\n";
    for (const string& word : words) text += "$" + to_string(word.size()) + "\r\n" + word + "\r\n";
    if (::send(fd, text.data(), text.size(), MSG_NOSIGNAL | MSG_DONTWAIT) != ssize_t(text.size()))
      shutdown(fd, SHUT_RDWR);
  }

  void open() {
    const sockaddr_in to{AF_INET, htons(6379), {htonl(INADDR_LOOPBACK)}};
    const int yes = 1;
    fd = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes);
    if (connect(fd, (const sockaddr*)&to, sizeof to) != 0) return close(fd), void(fd = -1);
    write({"RT.OVERLAP", overlap});
    std::thread([this, in = fdopen(fd, "r")] {
      // After UNKNOWN, the gateway refuses the commands that it has read but not started, and
      // closes the connection.
      int64_t unknown_at = 0, replied_at = 0;
      for (Reply reply = read_reply(in); reply.type && (reply = read_reply(in)).type;
           waiting.pop_front(), lock.unlock()) {
        lock.lock();
        Call& c = waiting.front();
        const Result r = result_of(c, reply);
        replied_at = now();
        if (c.sent <= unknown_at &&
            r.message.starts_with("REFUSED Not run, because an earlier write"))
          c.flags += 'u';
        if (r.outcome == Outcome::kUnknown && !unknown_at) unknown_at = replied_at;
        answer(c, r);
      }
      std::lock_guard held(lock);
      for (; !waiting.empty(); waiting.pop_front()) {
        if (unknown_at && waiting.front().sent < replied_at + 1'000'000)
          waiting.front().flags += 'u';
        answer(waiting.front(), result_of(waiting.front(), {}));
      }
      fclose(in), fd = -1;
    }).detach();
  }
};
inline Connection connections[] = {{"none"}, {"reads"}, {"reads"}, {"all"},
                                   {"all"},  {"all"},   {"all"},   {"all"}};

inline void send_to_gateway(Call c) {
  c.timeout = 0;
  if (c.op == "scan" && c.number == 0) c.number = 1024;
  if (c.id != "-") log(c, 5, {}), fflush(out);
  Connection& to = connections[below(std::size(connections))];
  std::lock_guard held(to.lock);
  if (to.fd < 0) to.open();
  if (to.fd < 0) return answer(c, {Outcome::kRefused});
  // A probe is always sent, or the recorder's own refusal would pass for the cluster's.
  if (to.waiting.size() > 50 && !c.key.ends_with('!'))
    return c.flags += 'n', answer(c, {Outcome::kRefused});
  to.waiting.push_back(c);
  to.write(command_for(c));
}
