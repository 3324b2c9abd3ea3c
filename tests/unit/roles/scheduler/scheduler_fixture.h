// A scheduler with 600 fog nodes, and scripted clients.
#pragma once

#include <gmock/gmock.h>

#include <deque>

#include "roles/scheduler/scheduler.h"
#include "support/recording_network.h"
#include "transport/channel.h"
#include "wire/credentials.h"

namespace fogrelay::scheduler {

class SchedulerFixture : public testing::Test {
 protected:
  struct Client {
    Client(SchedulerFixture& test, PeerRole role, std::string token)
        : address(Address::from_ipv4(++test.client_count, 1)),
          identity(role, std::move(token), derive_server_public_key({}), test.random) {}
    Address address;
    RecordingNetwork network;
    ClientIdentity identity;
    ChannelClient channel{identity, network, {}};
    Bytes stripe_indices;
  };

  std::vector<DisclosureRecord> saved_records;

  void SetUp() override { start_scheduler(); }

  void start_scheduler() {
    fog_nodes.clear();
    SchedulerConfig config;
    config.cluster = std::make_shared<ClusterInfo>(
        ClusterInfo{.server_public_key = derive_server_public_key({})});
    config.verify_viewer_token = [](std::string_view token, Duration) {
      return std::string{token};
    };
    config.disclosure_records = saved_records;
    config.save_disclosure_records = [this](const auto& records) { saved_records = records; };
    config.get_input_delay = [this] { return input_delay; };
    scheduler = create_scheduler(config, network, now);
    while (fog_nodes.size() < 600) {
      fog_nodes.emplace_back(*this, PeerRole::fog, issue_fog_token({}, fog_nodes.size()));
    }
    send_heartbeats({});
    send_heartbeats({});
  }

  template <typename Reply>
  std::vector<Reply> send_request(Client& client, const auto& request) {
    std::vector<Reply> replies;
    client.channel.send_message(now, encode_control_message(request));
    while (!client.network.datagrams.empty()) {
      scheduler->handle_datagram(now, client.address, client.network.take_datagrams().at(0).bytes);
      for (const SentDatagram& datagram : network.take_datagrams()) {
        const auto bytes = client.channel.handle_datagram(now, datagram.bytes);
        if (const auto message = bytes ? decode_control_message(*bytes) : std::nullopt) {
          replies.push_back(std::get<Reply>(*message));
        }
      }
    }
    return replies;
  }

  void send_heartbeats(const std::set<std::uint64_t>& failed_node_ids) {
    for (std::uint32_t id = 0; id < fog_nodes.size(); ++id) {
      if (failed_node_ids.contains(id)) continue;
      Heartbeat heartbeat{.send_time = now.time_since_epoch(),
                          .echoed_scheduler_time = now.time_since_epoch(),
                          .domain_id = id,
                          .nat_type = NatType::open,
                          .has_feed = true,
                          .slot_count = 100,
                          .needed_count = needed_count};
      heartbeat.stripe_indices = fog_nodes[id].stripe_indices;
      fog_nodes[id].stripe_indices =
          send_request<HeartbeatReply>(fog_nodes[id], heartbeat).at(0).stripe_indices;
    }
  }

  TimePoint now{10s};
  Random random{expand_test_seed(1)};
  std::uint32_t client_count = 0;
  Duration input_delay{};
  std::uint32_t needed_count = 0;  // Of the 100 slots of each node.
  RecordingNetwork network;
  std::unique_ptr<Scheduler> scheduler;
  std::deque<Client> fog_nodes;
};

}  // namespace fogrelay::scheduler
