#include "roles/fog/managed_node.h"

#include <utility>

#include "wire/stripe_packet.h"

namespace fogrelay::fog {
namespace {

constexpr Duration review_interval = 500ms;
// Servers send a new token or site list on their channels, so an idle node wakes for this long. The
// time between such attempts grows fourfold, to 17 hours.
constexpr Duration update_duration = 15s;
constexpr std::uint32_t max_update_backoff_exponent = 6;

}  // namespace

ManagedNode::ManagedNode(FogConfig config, std::string version, Network& network, TimePoint now)
    : config_(std::move(config)),
      network_(network),
      random_(config_.random_seed),
      check_ins_(config_, std::move(version), network, random_, now),
      review_time_(now) {
  replace_node(now);
}

void ManagedNode::handle_datagram(TimePoint now, const Address& source, ByteView datagram) {
  if (has_packet_type(datagram, PacketType::check_in_reply)) {
    check_ins_.handle_reply(now, datagram);
  } else if (is_awake_) {
    node_->handle_datagram(now, source, datagram);
  }
}

void ManagedNode::handle_timeout(TimePoint now) {
  if (now >= review_time_) review_state(now);
  if (is_awake_) node_->handle_timeout(now);
}

void ManagedNode::collect_metrics(MetricSink& sink) const {
  node_->collect_metrics(sink);
  sink.add_count("fog_duplicate_identity", "1 while another running box has this node id.",
                 is_duplicate());
}

void ManagedNode::set_upload_cap(Bitrate upload_cap) {
  config_.upload_cap = upload_cap;
  node_->set_upload_cap(upload_cap);
}

void ManagedNode::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  node_->set_paused(is_paused);
}

void ManagedNode::set_mapped_address(std::optional<Address> address) {
  mapped_address_ = address;
  node_->set_mapped_address(address);
}

BoxState ManagedNode::get_state() const {
  if (check_ins_.get_reply().is_revoked && !node_->is_ready()) return BoxState::revoked;
  return is_awake_ || is_paused_ ? node_->get_state() : BoxState::idle;
}

void ManagedNode::set_identity(std::shared_ptr<const ClusterInfo> cluster, std::string token) {
  // node_ keeps its own copy of the configuration.
  config_.cluster = std::move(cluster);
  config_.token = std::move(token);
  has_new_identity_ = true;
  check_ins_.restart_check_ins();
}

void ManagedNode::review_state(TimePoint now) {
  review_time_ = now + review_interval;
  plan_update(now);
  // A revoked node keeps its channels, so that it serves again within seconds of its restoration.
  const bool is_needed = !check_ins_.get_reply().is_fleet_idle ||
                         now - update_time_ < update_duration ||
                         get_receipts().count_unconfirmed_receipts() > 0;
  if ((is_needed != is_awake_ || has_new_identity_) && !node_->has_subscribers()) {
    is_awake_ = is_needed;
    node_->shut_down(now);
    config_.initial_sent_byte_count = node_->get_sent_byte_count();
    config_.initial_receipts = get_receipts().list_receipts(now);
    replace_node(now);
  }
  if (const std::size_t wire_size = check_ins_.send_if_due(now, get_state())) {
    node_->reserve_upload(now, wire_size, TrafficClass::stream);
  }
}

void ManagedNode::plan_update(TimePoint now) {
  if (std::exchange(update_id_, check_ins_.get_reply().update_id) != update_id_)
    update_attempt_count_ = 0;
  const std::uint32_t exponent = std::min(update_attempt_count_, max_update_backoff_exponent);
  if (!check_ins_.get_reply().needs_update) {
    update_attempt_count_ = 0;
  } else if (now - update_time_ > update_duration * (1 << (2 * exponent))) {
    update_time_ = now;
    ++update_attempt_count_;
  }
}

void ManagedNode::replace_node(TimePoint now) {
  has_new_identity_ = false;
  config_.random_seed = random_.generate_key<Key256>();
  FogConfig node_config = config_;
  config_.initial_receipts = std::vector<HeldReceipt>{};
  node_config.handle_identity_change = [this](const ClusterInfo& cluster,
                                              const std::string& token) {
    auto updated_cluster = std::make_shared<ClusterInfo>(cluster);
    updated_cluster->settings = config_.cluster->settings;  // They may be from set_identity.
    config_.cluster = std::move(updated_cluster);
    config_.token = token;
    check_ins_.restart_check_ins();
    config_.handle_identity_change(cluster, token);
  };
  node_.reset();
  node_ = create_fog_node(std::move(node_config), network_, now);
  node_->set_paused(is_paused_);
  node_->set_mapped_address(mapped_address_);
}

}  // namespace fogrelay::fog
