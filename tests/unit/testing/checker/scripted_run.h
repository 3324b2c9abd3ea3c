// A small run that a test scripts by hand: it keeps every promise until the test plants a fault.
#pragma once

#include <gmock/gmock.h>

#include <map>
#include <nlohmann/json.hpp>

#include "testing/checker/payload.h"
#include "testing/checker/recorder.h"
#include "testing/checker/report.h"
#include "wire/stripe_packet.h"

namespace fogrelay::checker {

// Chunk n holds chunk_size bytes and has t0 = n * chunk_interval.
class ScriptedRun : public testing::Test {
 protected:
  static constexpr NodeIndex origin = 0, edge = 1, second_edge = 2, scheduler = 3, fog = 4,
                             second_fog = 5, player = 6, second_player = 7;
  static constexpr std::size_t chunk_size = 1001;
  static constexpr Duration chunk_interval = 100ms;
  static constexpr Duration path_rtt = 40ms;
  static constexpr std::uint32_t end_index = 198;  // The later chunks are in flight at the end.

  ScriptedRun() {
    const Bitrate cap{8'000'000};
    description = {.scenario = "scripted", .mode = "sim", .duration = 20s, .stream_rate = {80'000}};
    description.group_count = 1;
    description.nodes = {{Role::origin},      {Role::edge, 0, cap, cap}, {Role::edge, 1, cap, cap},
                         {Role::scheduler},   {Role::fog, 0, cap, cap},  {Role::fog, 1, cap, cap},
                         {.viewer_index = 0}, {.viewer_index = 1}};
    description.get_input_time = [](std::uint64_t offset) { return get_t0(offset / chunk_size); };
    description.get_capture_time = description.get_input_time;
    description.find_node = [](const Address& address) {
      return std::optional{address.get_ipv4()};
    };
    description.get_path_rtt = [](NodeIndex, NodeIndex) { return path_rtt; };
  }

  static RunTime get_t0(std::uint32_t index) { return chunk_interval * index; }
  static SequenceNumber get_sequence(std::uint32_t index) {
    return SequenceNumber::from_parts(1, index);
  }
  static Address get_address(NodeIndex node) { return Address::from_ipv4(node, 9000); }
  [[nodiscard]] Bytes get_payload(std::uint32_t index) const {
    Bytes payload(chunk_size);
    fill_payload(description.seed, index * chunk_size, payload);
    return payload;
  }

  Recorder& get_recorder(NodeIndex node = origin) {
    const std::size_t shard = node % shard_count;
    const std::filesystem::path file =
        trace_directory.empty() ? ""
                                : trace_directory / ("shard-" + std::to_string(shard) + ".csv");
    return recorders_.try_emplace(shard, description, file).first->second;
  }
  NodeRecorder& get_node(NodeIndex node) {
    if (!nodes_.contains(node)) nodes_[node] = &get_recorder(node).add_node(node);
    return *nodes_[node];
  }

  void trace_message(NodeIndex node, RunTime now, Direction direction, NodeIndex peer,
                     const auto& message) {
    get_node(node).record_message(now, direction, get_address(peer),
                                  encode_control_message(message));
  }
  void send_stripe(NodeIndex node, RunTime now, NodeIndex peer, std::size_t wire_size = 1000) {
    get_node(node).record_send(now, peer, Bytes{0xC0}, wire_size);
  }
  static Bytes create_stripe(const StripeHeader& header) {
    struct CapturingNetwork final : Network {
      void send(const Address&, ByteView prefix, ByteView payload) override {
        datagram.assign(prefix.begin(), prefix.end());
        datagram.insert(datagram.end(), payload.begin(), payload.end());
      }
      Bytes datagram;
    } network;
    fogrelay::send_stripe(network, {}, {}, {}, header, Bytes(50));
    return network.datagram;
  }
  // The parity stripe of chunk `index` that the subscription `session_id` carries.
  static Bytes create_fog_stripe(std::uint32_t index, std::uint8_t session_id) {
    return create_stripe({get_sequence(index), get_parity_index(session_id), session_id});
  }
  // The same stripe on its way from an edge, which puts track 0 in the session id.
  static Bytes create_feed_stripe(std::uint32_t index, std::uint8_t session_id) {
    return create_stripe({get_sequence(index), get_parity_index(session_id)});
  }
  static std::uint8_t get_parity_index(std::uint8_t session_id) {
    return data_stripe_count + session_id;
  }
  void send_packet(NodeIndex node, RunTime now, NodeIndex peer,
                   PacketType type = PacketType::sealed) {
    get_node(node).record_send(now, peer, Bytes{static_cast<std::uint8_t>(type)}, 100);
  }
  void receive_packet(NodeIndex node, RunTime now, NodeIndex peer,
                      PacketType type = PacketType::sealed) {
    get_node(node).record_receive(now, peer, Bytes{static_cast<std::uint8_t>(type)});
  }
  void lose_packet(NodeIndex node, RunTime now, NodeIndex peer,
                   PacketType type = PacketType::sealed) {
    get_recorder(node).record_loss(now, node, peer, Bytes{static_cast<std::uint8_t>(type)});
  }
  void admit_player(NodeIndex node, RunTime now = 0s) {
    get_node(node).record_join(now - 50ms);
    trace_message(node, now, Direction::received, edge, EdgeStatus{.is_admitted = true});
  }
  void play_payload(NodeIndex node, RunTime now, SequenceNumber sequence, const Bytes& payload) {
    get_node(node).record_play(now, {.sequence = sequence, .payload = payload});
  }
  // Plays the chunks in [first, end), none before `earliest_time`.
  void play_chunks(NodeIndex node, std::uint32_t first, std::uint32_t end, Duration delay = 200ms,
                   RunTime earliest_time = 0s) {
    for (std::uint32_t index = first; index < end; ++index) {
      play_payload(node, std::max(get_t0(index) + delay, earliest_time), get_sequence(index),
                   get_payload(index));
    }
  }
  // Edges receive the chunks before `edge_end_index`.
  void publish_chunks(std::uint32_t edge_end_index = end_index) {
    for (std::uint32_t index = 0; index < end_index; ++index) {
      get_recorder().record_published_chunk(get_t0(index) + 110ms, get_sequence(index),
                                            get_payload(index));
      if (index >= edge_end_index) continue;
      trace_message(second_edge, get_t0(index) + 110ms, Direction::sent, fog,
                    FeedStatus{.latest_sequence = get_sequence(index)});
    }
  }

  // Ends the run. A further call of get_node starts a new one.
  nlohmann::json finish_run() {
    ReportBuilder builder(description);
    ReportBuilder scanning_builder(description);
    std::vector<Bytes> records;
    for (auto& [shard, recorder] : recorders_)
      scanning_builder.scan_record(records.emplace_back(recorder.finish_record()));
    for (const Bytes& record : records) {
      builder.add_record(record);
      scanning_builder.add_record(record);
    }
    recorders_.clear();
    nodes_.clear();
    report = builder.build_report(trace_directory);
    EXPECT_EQ(scanning_builder.build_report().json, report.json);
    return nlohmann::json::parse(report.json);
  }
  // Ends the run, and returns each broken rule of `promise`, or of all, with its count.
  using RuleCounts = std::map<std::string, int>;
  RuleCounts find_violations(const std::string& promise = {}) {
    json = finish_run();
    RuleCounts counts;
    std::map<std::string, int> totals;
    for (const auto& rule : json["violation_details"]) {
      totals[rule["promise"]] += rule["count"].get<int>();
      if (promise.empty() || rule["promise"] == promise) counts[rule["rule"]] = rule["count"];
    }
    for (const auto& [name, count] : json["violations"].items()) EXPECT_EQ(count, totals[name]);
    EXPECT_EQ(report.is_passed, json["valid"] && json["violation_details"].empty());
    return counts;
  }

  RunDescription description;
  std::size_t shard_count = 2;
  std::filesystem::path trace_directory;
  Report report;
  nlohmann::json json;

 private:
  std::map<std::size_t, Recorder> recorders_;
  std::map<NodeIndex, NodeRecorder*> nodes_;
};

}  // namespace fogrelay::checker
