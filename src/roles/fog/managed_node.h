// A fog node as a member of the fleet: it checks in, and runs only while it is needed. See
// journal/idle-fleet.md.
#pragma once

#include "roles/fog/check_in_client.h"

namespace fogrelay::fog {

// The node is awake until a scheduler says otherwise, and for as long as it has a subscriber.
class ManagedNode final : public FogNode {
 public:
  // As create_fog_node. `version` is that of the program.
  ManagedNode(FogConfig config, std::string version, Network& network, TimePoint now);

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override;
  void handle_timeout(TimePoint now) override;
  void handle_resume(TimePoint now, Duration pause_duration) override {
    node_->handle_resume(now, pause_duration);
  }
  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::min(review_time_, is_awake_ ? node_->get_next_timeout() : infinite_future);
  }
  bool reserve_upload(TimePoint now, std::size_t wire_size, TrafficClass kind) override {
    return node_->reserve_upload(now, wire_size, kind);
  }
  void shut_down(TimePoint now) override { node_->shut_down(now); }
  [[nodiscard]] bool is_ready() const override { return node_->is_ready(); }
  void collect_metrics(MetricSink& sink) const override;

  void set_upload_cap(Bitrate upload_cap) override;
  void set_paused(bool is_paused) override;
  void set_mapped_address(std::optional<Address> address) override;
  [[nodiscard]] std::uint64_t get_sent_byte_count() const override {
    return node_->get_sent_byte_count();
  }
  [[nodiscard]] BoxState get_state() const override;
  [[nodiscard]] bool has_subscribers() const override { return node_->has_subscribers(); }
  [[nodiscard]] const ReceiptCollector& get_receipts() const override {
    return node_->get_receipts();
  }

  [[nodiscard]] const ClusterInfo& get_cluster() const { return *config_.cluster; }
  // Takes effect once the node has no subscriber. `token` must have the same node id.
  void set_identity(std::shared_ptr<const ClusterInfo> cluster, std::string token);
  // True if schedulers do not answer, or if the servers have failed to update the node.
  [[nodiscard]] bool needs_identity() const {
    return check_ins_.is_unanswered() || update_attempt_count_ > 1;
  }
  [[nodiscard]] const std::string& get_token() const { return config_.token; }
  [[nodiscard]] bool is_duplicate() const { return check_ins_.get_reply().is_duplicate; }

 private:
  void review_state(TimePoint now);
  void plan_update(TimePoint now);
  void replace_node(TimePoint now);

  FogConfig config_;
  Network& network_;
  Random random_;
  CheckInClient check_ins_;
  std::unique_ptr<FogNode> node_;  // Gets neither datagrams nor timeouts unless is_awake_.
  bool is_awake_ = true;
  bool is_paused_ = false;
  bool has_new_identity_ = false;
  std::optional<Address> mapped_address_;
  TimePoint review_time_;
  TimePoint update_time_ = infinite_past;  // When the node last woke to get an update.
  std::uint32_t update_attempt_count_ = 0;
  std::uint32_t update_id_ = 0;  // Of those attempts.
};

}  // namespace fogrelay::fog
