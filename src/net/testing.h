// Certificates for tests and benchmarks.
#pragma once

#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "net/authority.h"
#include "net/tls.h"

namespace roamtree::net {

// Lives in a temporary folder.
class TestAuthority {
 public:
  TestAuthority() : folder_(std::filesystem::temp_directory_path() / "roamtree-tls-XXXXXX") {
    write(mkdtemp(folder_.data()), create_authority());
  }
  TestAuthority(const TestAuthority&) = delete;
  ~TestAuthority() { std::filesystem::remove_all(folder_); }

  std::filesystem::path issue(const CertificateRequest& request) const {
    std::filesystem::path holder = folder_ + "/holder";
    write(holder, issue_credentials(folder_, request));
    return holder;
  }
  std::shared_ptr<const TlsContext> context(Role role) const {
    return std::get<0>(
        TlsContext::load(issue({.principal = {role, "ann"}, .hosts = {"localhost"}})));
  }

 private:
  static void write(const std::filesystem::path& folder, const std::vector<PemFile>& files) {
    std::filesystem::create_directory(folder);
    for (const PemFile& file : files) std::ofstream(folder / file.name) << file.text;
  }

  std::string folder_;
};

// Returns what `to` makes of all that `from` has written.
inline std::string_view carry(TlsSession& from, TlsSession& to, std::string& buffer) {
  buffer.resize(std::max(buffer.size(), from.output().size() + TlsSession::kRecordBytes));
  const std::string_view bytes = to.decrypt(from.output(), buffer);
  from.consume_output(from.output().size());
  return bytes;
}

// Both ends of a link, after as much of a handshake as they can make.
struct SessionPair {
  SessionPair(const TlsContext& diallers, const TlsContext& acceptors)
      : dialler(diallers, TlsSession::Side::kDialler),
        acceptor(acceptors, TlsSession::Side::kAcceptor) {
    while (!dialler.output().empty()) {
      carry(dialler, acceptor, buffer);
      carry(acceptor, dialler, buffer);
    }
  }

  TlsSession dialler;
  TlsSession acceptor;
  std::string buffer;
};

}  // namespace roamtree::net
