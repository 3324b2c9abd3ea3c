// Runs against a real one-member etcd on loopback.
#include "election/etcd_election.h"

#include <gmock/gmock.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <semaphore>

#include "runtime/file_descriptor.h"
#include "runtime/socket_address.h"

namespace fogrelay {
namespace {

using testing::FieldsAre;

// Accepts connections and never answers, like a frozen member.
struct SilentListener {
  SilentListener() { check_system_call(listen(descriptor.get_value(), 16), "listen"); }
  FileDescriptor descriptor{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  Address address = bind_socket(descriptor.get_value(), Address::from_ipv4(0x7f000001, 0));
};

struct Candidate {
  explicit Candidate(EtcdOptions options)
      : election{create_etcd_election(std::move(options), [this] { completion.release(); })} {}

  CampaignResult wait_for_result() {
    completion.acquire();
    return election->poll_campaign_result({}).value_or(CampaignResult{.error = "no result"});
  }
  CampaignResult run_campaign(Campaign campaign) {
    election->start_campaign({}, campaign);
    return wait_for_result();
  }

  std::binary_semaphore completion{0};
  std::unique_ptr<Election> election;
};

class EtcdElectionTest : public testing::Test {
 protected:
  void SetUp() override {
    const std::string client_url = "http://" + format_address(address_);
    const std::string peer_url = "http://" + format_address(SilentListener{}.address);
    std::vector<std::string> arguments{"etcd",
                                       "--data-dir=" + directory_,
                                       "--listen-client-urls=" + client_url,
                                       "--advertise-client-urls=" + client_url,
                                       "--listen-peer-urls=" + peer_url,
                                       "--initial-advertise-peer-urls=" + peer_url,
                                       "--initial-cluster=default=" + peer_url,
                                       "--logger=zap",
                                       "--log-level=error"};
    std::vector<char*> pointers(arguments.size() + 1);
    std::ranges::transform(arguments, pointers.begin(),
                           [](std::string& text) { return text.data(); });
    ASSERT_EQ(posix_spawnp(&pid_, "etcd", nullptr, nullptr, pointers.data(), environ), 0);
    ASSERT_THAT(Candidate{get_options()}.run_campaign({}), FieldsAre(false, 0, ""));
  }

  void TearDown() override {
    if (pid_ > 0 && kill(pid_, SIGKILL) == 0) waitpid(pid_, nullptr, 0);
    std::filesystem::remove_all(directory_);
  }

  [[nodiscard]] EtcdOptions get_options() const {
    return {.endpoints = {address_}, .request_timeout = 30s};
  }

  Address address_ = SilentListener{}.address;
  std::string directory_ = testing::TempDir() + "etcd-" + std::to_string(getpid());
  pid_t pid_ = 0;
};

TEST_F(EtcdElectionTest, GrantsEachEpochToExactlyOneOfThreeSimultaneousCandidates) {
  std::array<Candidate, 3> candidates{Candidate{get_options()}, Candidate{get_options()},
                                      Candidate{get_options()}};
  for (std::uint32_t epoch = 1; epoch <= 30; ++epoch) {
    for (Candidate& candidate : candidates)
      candidate.election->start_campaign({}, {epoch - 1, epoch});
    int elected_count = 0;
    for (Candidate& candidate : candidates) {
      const CampaignResult result = candidate.wait_for_result();
      EXPECT_EQ(result.epoch, epoch) << result.error;
      elected_count += result.is_elected ? 1 : 0;
    }
    ASSERT_EQ(elected_count, 1);
  }
  EXPECT_THAT(candidates[0].run_campaign({.known_epoch = 29, .proposed_epoch = 99}),
              FieldsAre(false, 30, ""));
}

TEST_F(EtcdElectionTest, MovesPastFrozenAndDeadMembers) {
  const SilentListener frozen_member;
  EtcdOptions options = get_options();
  options.endpoints = {frozen_member.address, SilentListener{}.address, address_};
  EXPECT_THAT(Candidate{options}.run_campaign({0, 7}), FieldsAre(true, 7, ""));

  options = {.endpoints = {frozen_member.address}, .request_timeout = 100ms};
  EXPECT_THAT(Candidate{options}.run_campaign({7, 8}).error,
              testing::HasSubstr(format_address(frozen_member.address)));
}

}  // namespace
}  // namespace fogrelay
