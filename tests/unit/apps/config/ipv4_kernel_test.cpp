// The default address of a home on a kernel without IPv6.
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <future>

#include "apps/config/cluster_config.h"

namespace fogrelay::config {
namespace {

// Makes socket(AF_INET6) fail in the calling thread, as ipv6.disable=1 does.
bool disable_ipv6() {
  std::array<sock_filter, 6> filter{
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_socket, 0, 3),
       BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, AF_INET6, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EAFNOSUPPORT),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{filter.size(), filter.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

TEST(Ipv4KernelTest, HomeBindsIpv4AlthoughASiteHasAHostName) {
  std::async(std::launch::async, [] {
    ASSERT_TRUE(disable_ipv6());
    const ClusterInfo cluster{.sites = {{.edge_hosts = {"site.example.com:7001"}}}};
    EXPECT_EQ(read_home_bind_address(config_file::ConfigTable::parse_text("", "fog.toml"), cluster),
              Address::from_ipv4(0, 0));
  }).get();
}

}  // namespace
}  // namespace fogrelay::config
