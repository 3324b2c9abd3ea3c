// Runs against a real one-member etcd on loopback.
#include "drivers/etcd/etcd_election.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <semaphore>
#include <thread>

#include "drivers/etcd/etcd_monitor.h"
#include "drivers/posix/file_descriptor.h"
#include "drivers/posix/socket_address.h"
#include "support/oversized_http_server.h"

namespace fogrelay::etcd {
namespace {

using testing::FieldsAre;
using testing::HasSubstr;

// Accepts connections and never answers, like a frozen member.
struct SilentListener {
  SilentListener() { posix::check_system_call(listen(descriptor.get_value(), 16), "listen"); }
  posix::FileDescriptor descriptor{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  Address address = posix::bind_socket(descriptor.get_value(), Address::from_ipv4(0x7f000001, 0));
};

// A loopback address of this process alone. Another test could take a released ephemeral port.
Address get_private_address(std::uint16_t port) {
  return Address::from_ipv4(0x7f400000 | static_cast<std::uint32_t>(getpid()), port);
}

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
  void SetUp() override { start_etcd("http", {}); }

  void start_etcd(const std::string& scheme, const std::vector<std::string>& further_arguments) {
    launch_etcd(scheme, further_arguments);
    ASSERT_THAT(Candidate{get_options()}.run_campaign({}), FieldsAre(false, 0, ""));
  }

  void launch_etcd(const std::string& scheme, const std::vector<std::string>& further_arguments) {
    const std::string client_url = scheme + "://" + format_address(address_);
    const std::string peer_url = "http://" + format_address(get_private_address(2380));
    std::vector<std::string> arguments{"etcd",
                                       "--data-dir=" + directory_ + "/data",
                                       "--listen-client-urls=" + client_url,
                                       "--advertise-client-urls=" + client_url,
                                       "--listen-peer-urls=" + peer_url,
                                       "--initial-advertise-peer-urls=" + peer_url,
                                       "--initial-cluster=default=" + peer_url,
                                       "--logger=zap",
                                       "--log-level=error"};
    arguments.insert(arguments.end(), further_arguments.begin(), further_arguments.end());
    std::vector<char*> pointers(arguments.size() + 1);
    std::ranges::transform(arguments, pointers.begin(),
                           [](std::string& text) { return text.data(); });
    ASSERT_EQ(posix_spawnp(&pid_, "etcd", nullptr, nullptr, pointers.data(), environ), 0);
  }

  void TearDown() override {
    if (pid_ > 0 && kill(pid_, SIGKILL) == 0) waitpid(pid_, nullptr, 0);
    std::filesystem::remove_all(directory_);
  }

  [[nodiscard]] EtcdOptions get_options() const {
    return {.endpoints = {address_}, .request_timeout = 30s, .tls_context = tls_context_};
  }

  Address address_ = get_private_address(2379);
  std::string directory_ = testing::TempDir() + "etcd-" + std::to_string(getpid());
  std::shared_ptr<TlsContext> tls_context_;
  pid_t pid_ = 0;
};

TEST_F(EtcdElectionTest, MonitorReportsAMemberThatAnswersReadsButRefusesWrites) {
  const auto read_header = [&] {
    return post_json({address_}, "/v3/maintenance/status", nlohmann::json::object()).at("header");
  };
  const nlohmann::json header = read_header();
  const auto set_alarm = [&](const std::string& action) {
    post_json({address_}, "/v3/maintenance/alarm",
              {{"action", action}, {"memberID", header.at("member_id")}, {"alarm", "NOSPACE"}});
  };
  EtcdMonitor monitor{{.endpoints = {address_}, .request_timeout = 200ms}};
  const auto wait_for_change = [&] {
    for (int index = 0; index < 3000 && !monitor.update_state({}); ++index) {
      std::this_thread::sleep_for(10ms);
    }
  };
  set_alarm("ACTIVATE");
  ASSERT_EQ(Candidate{get_options()}.run_campaign({}).error, "");
  wait_for_change();
  EXPECT_TRUE(monitor.is_failing());
  EXPECT_THAT(monitor.get_error(), HasSubstr("database space exceeded"));

  set_alarm("DEACTIVATE");
  wait_for_change();
  EXPECT_FALSE(monitor.is_failing());
  EXPECT_EQ(read_header().at("revision"), header.at("revision"));
}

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

TEST_F(EtcdElectionTest, ReadsTheValueThatRelease030Stored) {
  // In base64, the key is "/fogrelay/epoch", and the value is "107 00000000000000ab 100".
  post_json({.address = address_}, "/v3/kv/put",
            {{"key", "L2ZvZ3JlbGF5L2Vwb2No"}, {"value", "MTA3IDAwMDAwMDAwMDAwMDAwYWIgMTAw"}});
  Candidate candidate{get_options()};
  EXPECT_THAT(candidate.run_campaign({}), FieldsAre(false, 100, ""));
  EXPECT_THAT(candidate.run_campaign({100, 108}), FieldsAre(true, 108, ""));
}

TEST_F(EtcdElectionTest, MovesPastFrozenAndDeadMembers) {
  const SilentListener frozen_member;
  EtcdOptions options = get_options();
  options.endpoints = {frozen_member.address, get_private_address(2381), address_};
  EXPECT_THAT(Candidate{options}.run_campaign({0, 7}), FieldsAre(true, 7, ""));

  options = {.endpoints = {frozen_member.address}, .request_timeout = 100ms};
  EXPECT_THAT(Candidate{options}.run_campaign({7, 8}).error,
              testing::HasSubstr(format_address(frozen_member.address)));
}

TEST_F(EtcdElectionTest, FrozenMembersDoNotDelayAnother) {
  const std::array<SilentListener, 12> frozen_members;
  EtcdOptions options{.request_timeout = 3s};
  for (const SilentListener& member : frozen_members) options.endpoints.push_back(member.address);
  options.endpoints.push_back(address_);
  EXPECT_THAT(Candidate{options}.run_campaign({}), FieldsAre(false, 0, ""));
}

TEST(EtcdClientTest, AcceptsTheLateAnswerOfADistantMember) {
  const SilentListener member;
  Candidate candidate{{.endpoints = {member.address}}};
  candidate.election->start_campaign({}, {});
  const posix::FileDescriptor connection{accept(member.descriptor.get_value(), nullptr, nullptr)};
  std::this_thread::sleep_for(500ms);
  const std::string_view response = "HTTP/1.1 200 OK\r\nContent-Length: 13\r\n\r\n{\"header\":{}}";
  std::ignore = send(connection.get_value(), response.data(), response.size(), MSG_NOSIGNAL);
  EXPECT_THAT(candidate.wait_for_result(), FieldsAre(false, 0, ""));
}

TEST(EtcdClientTest, AbandonsAnOversizedResponse) {
  OversizedHttpServer server;
  EXPECT_THAT([&] { post_json({.address = server.get_address()}, "/", {}); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("buffer overflow")));
}

class EtcdTlsTest : public EtcdElectionTest {
 protected:
  void SetUp() override {
    std::filesystem::create_directories(directory_);
    std::string ip = format_address(address_);
    ip.erase(ip.find(':'));
    for (const char* name : {"member", "client", "stranger"}) create_certificate(name, ip);
    create_certificate("elsewhere", "192.0.2.1");
  }

  // Self-signed, so each certificate is its own authority.
  void create_certificate(const std::string& name, const std::string& ip) const {
    const std::string command = fmt::format(
        "cd {0} && openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj "
        "/O={1} "
        "-addext subjectAltName=IP:{2} -out {1}.crt -keyout {1}.key 2>/dev/null",
        directory_, name, ip);
    ASSERT_EQ(std::system(command.c_str()), 0);
  }

  [[nodiscard]] std::shared_ptr<TlsContext> load_context(const std::string& authority,
                                                         const std::string& name) const {
    const std::filesystem::path directory = directory_;
    return load_tls_context({directory / (authority + ".crt"), directory / (name + ".crt"),
                             directory / (name + ".key")});
  }

  void start_tls_etcd() {
    // etcd's gateway connects to its own server with the member's certificate.
    std::ofstream{directory_ + "/trusted.crt"} << std::ifstream{directory_ + "/member.crt"}.rdbuf()
                                               << std::ifstream{directory_ + "/client.crt"}.rdbuf();
    tls_context_ = load_context("member", "client");
    start_etcd("https", {"--cert-file=" + directory_ + "/member.crt",
                         "--key-file=" + directory_ + "/member.key", "--client-cert-auth",
                         "--trusted-ca-file=" + directory_ + "/trusted.crt"});
  }

  [[nodiscard]] std::string get_error(std::shared_ptr<TlsContext> context) const {
    return Candidate{
        {.endpoints = {address_}, .request_timeout = 10ms, .tls_context = std::move(context)}}
        .run_campaign({7, 8})
        .error;
  }
};

TEST_F(EtcdTlsTest, ElectsOnlyWhenBothEndsAreAuthenticated) {
  start_tls_etcd();
  EXPECT_THAT(Candidate{get_options()}.run_campaign({0, 7}), FieldsAre(true, 7, ""));
  EXPECT_THAT(get_error(load_context("stranger", "client")),
              HasSubstr("TLS: self-signed certificate"));
  EXPECT_NE(get_error(load_context("member", "stranger")), "");
  EXPECT_NE(get_error(nullptr), "");
  EXPECT_THAT(Candidate{get_options()}.run_campaign({}), FieldsAre(false, 7, ""));
}

TEST_F(EtcdTlsTest, RejectsTrustedCertificateOfAnotherAddress) {
  launch_etcd("https", {"--cert-file=" + directory_ + "/elsewhere.crt",
                        "--key-file=" + directory_ + "/elsewhere.key"});
  std::string error;
  for (int attempt_count = 0; attempt_count < 1000 && !error.ends_with("IP address mismatch");
       ++attempt_count) {
    error = get_error(load_context("elsewhere", "client"));
  }
  EXPECT_THAT(error, HasSubstr("TLS: IP address mismatch"));
}

TEST_F(EtcdTlsTest, NamesKeyThatDoesNotMatchCertificate) {
  const std::filesystem::path directory = directory_;
  EXPECT_THAT(
      [&] {
        std::ignore = load_tls_context(
            {directory / "member.crt", directory / "client.crt", directory / "stranger.key"});
      },
      testing::ThrowsMessage<std::runtime_error>(HasSubstr("stranger.key: key values mismatch")));
}

}  // namespace
}  // namespace fogrelay::etcd
