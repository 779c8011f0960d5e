// Makes OpenSSL's allocations fail while a connection's TLS is set up.
#include <gmock/gmock.h>
#include <openssl/crypto.h>

#include <cstdlib>

#include "net/testing.h"

namespace roamtree::net {
namespace {

// How many more allocations succeed on this thread. Negative for all.
thread_local int allocations_left = -1;

bool may_allocate() { return allocations_left < 0 || (allocations_left > 0 && allocations_left--); }

// OpenSSL takes these only before its first allocation.
const bool kHasHooks =
    CRYPTO_set_mem_functions(
        [](size_t size, const char*, int) { return may_allocate() ? std::malloc(size) : nullptr; },
        [](void* old, size_t size, const char*, int) {
          return may_allocate() ? std::realloc(old, size) : nullptr;
        },
        [](void* memory, const char*, int) { std::free(memory); }) == 1;

TEST(TlsSetUp, ALackOfMemoryFailsOneConnectionAndNotTheProcess) {
  if (!kHasHooks) GTEST_SKIP() << "OpenSSL was used before this program began.";
  const TestAuthority authority;
  const std::shared_ptr<const TlsContext> server = authority.context(Role::kServer);
  ASSERT_TRUE(SessionPair(*server, *server).acceptor.principal());
  int failures = 0;
  for (;; failures++) {
    allocations_left = failures;
    TlsSession acceptor(*server, TlsSession::Side::kAcceptor);
    allocations_left = -1;
    if (acceptor.fault().empty()) break;
    EXPECT_THAT(acceptor.fault(), testing::HasSubstr("could not be set up"));
    TlsSession dialler(*server, TlsSession::Side::kDialler);
    std::string buffer;
    EXPECT_EQ(carry(dialler, acceptor, buffer), "");
    EXPECT_EQ(acceptor.output(), "");
    EXPECT_FALSE(acceptor.is_established());
  }
  EXPECT_GT(failures, 2);
  EXPECT_TRUE(SessionPair(*server, *server).acceptor.principal());
}

}  // namespace
}  // namespace roamtree::net
