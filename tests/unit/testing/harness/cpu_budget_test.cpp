#include "testing/harness/host/cpu_budget.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "testing/harness/run/request_report.h"
#include "wire/channel_packet.h"

namespace fogrelay::harness {
namespace {

constexpr std::uint32_t operation_count = 100'000;

double measure_receive_seconds(double core_count, bool is_server = false) {
  CpuBudget budget(Role::edge, core_count);
  for (std::uint32_t index = 0; index < operation_count; ++index)
    budget.charge_message({}, Direction::received, 50, is_server);
  return to_seconds(budget.get_idle_time().time_since_epoch());
}

double measure_send_seconds(double core_count, std::uint32_t datagrams_per_destination) {
  CpuBudget budget(Role::edge, core_count);
  for (std::uint32_t index = 0; index < operation_count; ++index)
    budget.charge_send({}, Address::from_ipv4(1 + index / datagrams_per_destination, 1), 1400,
                       false);
  return to_seconds(budget.get_idle_time().time_since_epoch());
}

TEST(CpuBudgetTest, SmallerSiteHasItsShareOfTheRoleThread) {
  EXPECT_NEAR(measure_receive_seconds(0.6) / measure_receive_seconds(6), 10, 0.01);
}

TEST(CpuBudgetTest, FurtherCoresSpeedUpSendingButNotRequests) {
  EXPECT_EQ(measure_receive_seconds(12), measure_receive_seconds(6));
  EXPECT_LT(measure_send_seconds(12, 1), measure_send_seconds(6, 1));
}

TEST(CpuBudgetTest, ServerTrafficTakesTheSameTimeAtEverySiteSize) {
  EXPECT_NEAR(measure_receive_seconds(0.06, true), measure_receive_seconds(6, true), 1e-4);
}

TEST(CpuBudgetTest, DatagramsToOneDestinationShareASendCall) {
  EXPECT_LT(measure_send_seconds(6, 20), measure_send_seconds(6, 1) / 4);
}

TEST(CpuBudgetTest, IdleTimeIsNotSavedForLaterWork) {
  CpuBudget budget(Role::scheduler, 2);
  const Bytes datagram(200, static_cast<std::uint8_t>(PacketType::connect));
  std::ignore = budget.charge_receive(TimePoint{10s}, {}, datagram, false);
  EXPECT_GT(budget.get_idle_time(), TimePoint{10s + 50us});
  EXPECT_LT(budget.get_idle_time(), TimePoint{10s + 1ms});
}

TEST(CpuBudgetTest, RepeatedConnectPacketCostsNoKeyExchange) {
  CpuBudget budget(Role::scheduler, 2);
  const Bytes datagram(200, static_cast<std::uint8_t>(PacketType::connect));
  std::ignore = budget.charge_receive({}, {}, datagram, false);
  std::ignore = budget.charge_receive(TimePoint{1s}, {}, datagram, false);
  EXPECT_LT(budget.get_idle_time(), TimePoint{1s + 10us});
}

Bytes create_viewer_connect(std::uint32_t id) {
  Bytes datagram(200);
  copy_bytes(channel_packet::make_prefix(PacketType::connect, id), datagram.data());
  return datagram;
}

TEST(CpuBudgetTest, EdgeRunsNewViewersKeyExchangesOnlyOnIdleCores) {
  const auto count_accepted = [](std::uint32_t sends_per_millisecond) {
    CpuBudget budget(Role::edge, 6);
    std::uint32_t accepted_count = 0;
    for (std::uint32_t index = 0; index < 4000; ++index) {
      const TimePoint now{index * 1ms};
      for (std::uint32_t ip = 0; ip < sends_per_millisecond; ++ip)
        budget.charge_send(now, Address::from_ipv4(ip, 1), 1400, false);
      accepted_count += budget.charge_receive(now, {}, create_viewer_connect(index), false) ? 1 : 0;
    }
    return accepted_count;
  };
  EXPECT_EQ(count_accepted(1000), 4000);
  EXPECT_LT(count_accepted(2000), 2000);
}

// One second of `fogrelay-load requests --match-day 1` for a full site with 70% browsers.
double measure_utilization(std::uint32_t repair_count) {
  CpuBudget budget(Role::edge, 6);
  std::uint32_t ip = 0;
  const auto send_datagram = [&](std::size_t size, bool may_be_browser) {
    Address destination = Address::from_ipv4(++ip, 1);
    if (may_be_browser && ip % 10 < 7) destination.transport = Transport::webrtc;
    budget.charge_send({}, destination, size, false);
  };
  const Bytes request(60, static_cast<std::uint8_t>(PacketType::sealed));
  constexpr std::uint32_t update_count = 32'000;
  constexpr std::uint32_t feed_count = 140'000;
  constexpr std::uint32_t direct_stripe_count = 285'000;
  constexpr std::uint32_t acknowledgement_count = 90'000;
  for (std::uint32_t index = 0; index < update_count + repair_count; ++index) {
    std::ignore = budget.charge_receive({}, {}, request, false);
    budget.charge_message({}, Direction::received, request.size(), false);
    if (index < update_count) budget.charge_message({}, Direction::sent, 100, false);
    send_datagram(index < update_count ? 130 : 1400, true);
  }
  for (std::uint32_t index = 0; index < feed_count; ++index) send_datagram(1400, false);
  // Near saturation, the direct stripes of six chunks share a send call.
  for (std::uint32_t index = 0; index < direct_stripe_count; ++index) {
    if (index % 6 != 0) --ip;
    send_datagram(1400, true);
  }
  for (std::uint32_t index = 0; index < acknowledgement_count; ++index) send_datagram(57, false);
  return to_seconds(budget.get_idle_time().time_since_epoch());
}

TEST(CpuBudgetTest, EdgeSaturatesWithin25PercentOfTheRealOne) {
  constexpr std::uint32_t real_repair_rate = 440'000;  // See journal/server-cpu-model.md.
  EXPECT_LT(measure_utilization(real_repair_rate * 3 / 4), 1);
  EXPECT_GT(measure_utilization(real_repair_rate * 5 / 4), 1);
}

TEST(RequestReportTest, CountsOnlySecondsWithViewers) {
  const auto timeline = nlohmann::ordered_json::parse(
      R"([{"t_s": 0, "playing": 0}, {"t_s": 1, "playing": 10}, {"t_s": 2, "playing": 30},
          {"t_s": 3, "playing": 40}])");
  const auto figures = describe_edge_requests({{0, 1000}, {1, 40}, {2, 200}}, timeline);
  EXPECT_EQ(figures["mean"], 3);
  EXPECT_EQ(figures["worst_second"], 5);
  EXPECT_TRUE(describe_edge_requests({}, nlohmann::ordered_json::array())["mean"].is_null());
}

}  // namespace
}  // namespace fogrelay::harness
