#include "testing/harness/host/shard.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "roles/scheduler/reputation.h"
#include "testing/harness/run/load_report.h"

namespace fogrelay::harness {
namespace {

// Nodes that start together would otherwise keep their periodic work in phase.
constexpr Duration fog_launch_spread = 1s;

class TotalsSink final : public MetricSink {
 public:
  explicit TotalsSink(Totals& totals) : totals_(totals) {}

  void add_metric(std::string_view name, std::string_view /*help*/, double value) override {
    auto entry = totals_.find(name);
    if (entry == totals_.end()) entry = totals_.emplace(name, 0).first;
    entry->second += value;
  }

 private:
  Totals& totals_;
};

std::filesystem::path get_trace_path(const RunPlan& plan, ShardIndex index) {
  const std::filesystem::path& directory = plan.options.trace_directory;
  return directory.empty() ? directory : directory / fmt::format("shard-{}.csv", index);
}

// A total order, so the result does not depend on which thread produced a packet.
constexpr auto precedes_packet = [](const Packet& left, const Packet& right) {
  const auto get_key = [](const Packet& packet) {
    return std::tie(packet.envelope.destination, packet.envelope.time, packet.envelope.source,
                    packet.order);
  };
  return get_key(left) < get_key(right);
};

void prefetch_bytes(const void* data, std::size_t size) {
  constexpr std::size_t cache_line_size = 64;
  for (std::size_t offset = 0; offset < size; offset += cache_line_size)
    __builtin_prefetch(static_cast<const std::uint8_t*>(data) + offset);
}

}  // namespace

void Placement::place_node(NodeIndex node, ShardIndex shard) {
  if (node >= shard_indices.size()) {
    shard_indices.resize(node + 1);
    local_indices.resize(node + 1);
  }
  if (shard >= shard_nodes.size()) shard_nodes.resize(shard + 1);
  shard_indices[node] = shard;
  local_indices[node] = static_cast<std::uint32_t>(shard_nodes[shard].size());
  shard_nodes[shard].push_back(node);
}

Shard::Shard(const RunPlan& plan, const Placement& placement, ShardSetup setup)
    : plan_(plan),
      placement_(placement),
      index_(setup.index),
      progress_(setup.progress),
      recorder_(plan.description, get_trace_path(plan, setup.index)),
      services_{plan, setup.carrier, recorder_, result_},
      calendar_(setup.step),
      next_sample_time_(plan.options.warm_up % 1s) {
  services_.shares_signature_checks = setup.shares_signature_checks;
  if (!setup.origin_backends.empty()) {
    services_.origins =
        &origins_.emplace(plan, recorder_, setup.origin_ledger, std::move(setup.origin_backends));
  }
  for (const NodeIndex node : placement.shard_nodes.at(index_)) {
    hosts_.emplace_back(services_, node);
    const NodeSpec& spec = plan.world.get_node(node);
    const std::int64_t step_count =
        std::min(setup.max_batch_duration, Duration{spec.access_delay_us}) / setup.step;
    batches_.push_back(
        spec.role == Role::player && step_count > 1
            ? BatchSchedule{step_count * setup.step, std::ssize(batches_) * setup.step}
            : BatchSchedule{});
  }
  wake_times_.resize(hosts_.size(), infinite_future);
  plan_actions();
}

void Shard::plan_actions() {
  for (const NodeHost& host : hosts_) {
    const NodeIndex node = host.get_node();
    const Role role = plan_.world.get_node(node).role;
    if (role == Role::player) continue;
    const Duration spread = role == Role::fog ? fog_launch_spread : 0s;
    const TimePoint time{scale_duration(spread, to_fraction(mix_bits(node)))};
    actions_.push_back({.time = plan_.to_run_time(time), .node = node, .kind = ActionKind::start});
  }
  std::ranges::sort(actions_);
  std::ranges::copy_if(plan_.actions, std::back_inserter(actions_), [&](const Action& action) {
    if (action.node < plan_.get_scenario().origin_count) return origins_.has_value();
    return placement_.shard_indices[action.node] == index_;
  });
}

void Shard::add_packet(const Packet& packet) {
  const BatchSchedule& batch = batches_[placement_.local_indices[packet.envelope.destination]];
  calendar_.add_packet(std::max(time_, batch.get_batch_start(packet.envelope.time)), packet);
}

std::size_t Shard::advance_to(TimePoint end, TimePoint earliest_time) {
  services_.earliest_time = earliest_time;
  arena_.recycle_blocks(time_);
  std::size_t packet_count = 0;
  while (time_ < end) {
    run_controls();
    control_time_ = std::min(get_next_control_time(), plan_.get_end_time());
    time_ = std::min(end, get_next_control_time());
    packet_count += run_nodes(time_);
  }
  return packet_count;
}

void Shard::wake_nodes(TimePoint now) {
  for (std::size_t index = 0; index < hosts_.size(); ++index) {
    hosts_[index].call_role(now, [](Node& role, TimePoint time) { role.handle_timeout(time); });
    wake_times_[index] = hosts_[index].get_wake_time();
  }
}

TimePoint Shard::get_next_event_time() const {
  return std::min({get_next_control_time(), calendar_.get_next_bucket_time(),
                   std::ranges::min(wake_times_), plan_.get_end_time()});
}

TimePoint Shard::get_next_control_time() const {
  TimePoint time = next_sample_time_;
  if (!actions_.empty()) time = std::min(time, plan_.to_harness_time(actions_.front().time));
  if (origins_) {
    time = std::min(time, TimePoint{static_cast<std::int64_t>(next_frame_index_) * frame_interval});
  }
  return time;
}

void Shard::run_controls() {
  if (next_sample_time_ <= time_) {
    sample_nodes();
    next_sample_time_ += 1s;
  }
  while (!actions_.empty() && plan_.to_harness_time(actions_.front().time) <= time_) {
    apply_action(actions_.front());
    actions_.pop_front();
  }
  if (origins_ && get_next_control_time() <= time_) {
    for (std::size_t index = 0; index < hosts_.size(); ++index) {
      if (plan_.world.get_node(hosts_[index].get_node()).role != Role::origin) break;
      origins_->handle_frame(next_frame_index_, hosts_[index]);
      wake_times_[index] = hosts_[index].get_wake_time();
    }
    ++next_frame_index_;
  }
}

void Shard::apply_action(Action action) {
  if (action.node < plan_.get_scenario().origin_count && action.kind != ActionKind::start) {
    action.node = services_.origins->resolve_target(action);
    if (placement_.shard_indices[action.node] != index_) return;
  }
  const std::uint32_t index = placement_.local_indices[action.node];
  hosts_[index].apply_action(time_, action);
  wake_times_[index] = hosts_[index].get_wake_time();
}

// A counting sort.
void Shard::take_due_packets(TimePoint end) {
  calendar_.take_packets(end, unsorted_packets_);
  due_packets_.resize(unsorted_packets_.size());
  if (due_packets_.empty()) return;
  const auto get_offset = [&](const Packet& packet) -> std::uint32_t& {
    return packet_offsets_[placement_.local_indices[packet.envelope.destination]];
  };
  packet_offsets_.assign(hosts_.size(), 0);
  for (const Packet& packet : unsorted_packets_) ++get_offset(packet);
  std::exclusive_scan(packet_offsets_.begin(), packet_offsets_.end(), packet_offsets_.begin(), 0U);
  for (const Packet& packet : unsorted_packets_) due_packets_[get_offset(packet)++] = packet;
}

// Nodes cannot affect each other before `end`, so each one runs up to it without interruption.
std::size_t Shard::run_nodes(TimePoint end) {
  take_due_packets(end);
  for (auto first = due_packets_.begin(); first != due_packets_.end();) {
    const NodeIndex node = first->envelope.destination;
    const auto last = std::find_if(first, due_packets_.end(), [&](const Packet& packet) {
      return packet.envelope.destination != node;
    });
    if (last != due_packets_.end()) {
      prefetch_bytes(&hosts_[placement_.local_indices[last->envelope.destination]],
                     sizeof(NodeHost));
      prefetch_bytes(last->body, last->body_size);
    }
    run_node(placement_.local_indices[node], {first, last}, end);
    first = last;
  }
  for (std::size_t index = 0; index < wake_times_.size(); ++index) {
    if (wake_times_[index] < end) run_node(index, {}, end);
  }
  return due_packets_.size();
}

void Shard::run_node(std::size_t index, std::span<Packet> packets, TimePoint end) {
  NodeHost& host = hosts_[index];
  BatchSchedule& batch = batches_[index];
  end = std::max(end, std::min(batch.get_batch_start(end - 1us) + batch.duration, control_time_));
  deliver_packets(host, packets, end);
  host.run_timeouts(end);
  wake_times_[index] = host.get_wake_time();
  if (batch.duration > 1us) batch.last_event_time = host.get_last_event_time();
}

void Shard::deliver_packets(NodeHost& host, std::span<Packet> packets, TimePoint end) {
  if (packets.size() > 1) std::ranges::sort(packets, precedes_packet);
  std::size_t ready_count = 0;
  for (Packet& packet : packets) {
    if (!packet.has_passed_downlink && packet.envelope.time < end) {
      const std::optional<TimePoint> time = host.pass_downlink(packet);
      if (!time) continue;
      if (*time > packet.envelope.time + body_lifetime_margin) {
        packet.body = arena_.store_bytes(*time, {packet.body, packet.body_size}).data;
      }
      packet.envelope.time = *time;
      packet.has_passed_downlink = true;
    }
    if (packet.envelope.time < end) {
      packets[ready_count++] = packet;
    } else {
      add_packet(packet);
    }
  }
  packets = packets.first(ready_count);
  if (ready_count > 1) std::ranges::sort(packets, precedes_packet);
  for (const Packet& packet : packets) {
    if (&packet != &packets.back()) prefetch_bytes((&packet + 1)->body, (&packet + 1)->body_size);
    host.run_timeouts(packet.envelope.time);
    ByteView datagram{packet.body, packet.body_size};
    if (packet.prefix_size != 0) {
      datagram_.assign(packet.prefix.begin(), packet.prefix.begin() + packet.prefix_size);
      datagram_.insert(datagram_.end(), datagram.begin(), datagram.end());
      datagram = datagram_;
    }
    host.deliver_datagram(packet.envelope, datagram);
  }
}

void Shard::sample_nodes() {
  const std::int64_t second = plan_.to_run_time(time_) / 1s;
  if (second == 0) check_readiness();
  const bool is_last_sample = time_ + 1s > plan_.get_end_time();
  if (plan_.options.collects_metrics || (is_last_sample && !plan_.options.has_payloads))
    collect_metrics(second);
  for (const NodeHost& host : hosts_) {
    if (!plan_.world.is_server(host.get_node())) break;
    if (second >= 0) sample_server(second, host);
    if (const auto* scheduler = dynamic_cast<const scheduler::Scheduler*>(host.get_role())) {
      for (const std::uint64_t id : scheduler->get_reputation().get_banned_nodes())
        result_.banned_node_ids.insert(id);
      for (const std::uint64_t id : scheduler->get_reputation().get_demoted_nodes()) {
        result_.demoted_node_ids.insert(id);
      }
    }
  }
  const checker::Recorder::Progress progress = recorder_.get_progress();
  progress_.waiting_count = progress.waiting_count;
  progress_.admitted_count = progress.admitted_count;
  progress_.played_count = progress.played_count;
  progress_.skipped_count = progress.skipped_count;
}

void Shard::sample_server(std::int64_t second, const NodeHost& host) {
  const NodeIndex node = host.get_node();
  const Role role = plan_.world.get_node(node).role;
  if (host.get_role() == nullptr || role == Role::origin) return;
  Totals& totals = result_.server_samples[second][fmt::format("{}-{}", get_role_name(role),
                                                              plan_.world.get_role_index(node))];
  TotalsSink sink(totals);
  host.collect_metrics(sink);
  std::erase_if(totals, [](const auto& entry) { return !is_server_load_metric(entry.first); });
}

void Shard::check_readiness() {
  double& unready_fog_count = result_.counters["fog_nodes_not_ready"];
  for (const NodeHost& host : hosts_) {
    if (host.get_role() == nullptr || host.get_role()->is_ready()) continue;
    const Role role = plan_.world.get_node(host.get_node()).role;
    if (role == Role::fog) {
      ++unready_fog_count;
    } else {
      recorder_.record_invalid_reason(fmt::format(
          "{} {} was not ready after --warm-up-s {:g}", get_role_name(role),
          plan_.world.get_role_index(host.get_node()), to_seconds(plan_.options.warm_up)));
    }
  }
}

void Shard::collect_metrics(std::int64_t second) {
  std::map<std::string, Totals>& sources = result_.metrics[second];
  TotalsSink harness_sink(sources["harness"]);
  services_.carrier.collect_metrics(harness_sink);
  for (const NodeHost& host : hosts_) {
    if (host.get_role() == nullptr) continue;
    const NodeIndex node = host.get_node();
    const auto add_to_source = [&](const std::string& source) {
      TotalsSink sink(sources[source]);
      sink.add_metric("node_count", {}, 1);
      host.collect_metrics(sink);
    };
    const std::string role_name{get_role_name(plan_.world.get_node(node).role)};
    add_to_source(role_name);
    if (plan_.world.is_server(node)) {
      add_to_source(fmt::format("{}-{}", role_name, plan_.world.get_role_index(node)));
    }
  }
}

ShardResult Shard::finish_run() {
  if (next_sample_time_ <= time_) sample_nodes();
  for (std::size_t role = 0; role < role_count; ++role) {
    for (std::size_t outcome = 0; outcome < link_outcome_names.size(); ++outcome) {
      const std::uint64_t count = services_.link_counters[role].packet_counts[outcome];
      if (count == 0) continue;
      result_.counters[fmt::format("{}_packets_{}", get_role_name(static_cast<Role>(role)),
                                   link_outcome_names[outcome])] = static_cast<double>(count);
    }
  }
  TotalsSink sink(result_.counters);
  services_.carrier.collect_metrics(sink);
  result_.plan_fingerprint = plan_.fingerprint;
  result_.record = recorder_.finish_record();
  return std::move(result_);
}

}  // namespace fogrelay::harness
