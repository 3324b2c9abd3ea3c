// One player in a browser's worker, or in a Node.js service.
#pragma once

#include "apps/wasm_player/host_network.h"
#include "apps/wasm_player/page_output.h"
#include "base/pause_detector.h"
#include "drivers/wasm/browser_network.h"
#include "drivers/wasm/cluster_description.h"
#include "media/cmaf_gateway/subscription_policy.h"
#include "roles/player/player.h"

namespace fogrelay::wasm_player {

class PageSession final : private wasm::ConnectionHost {
 public:
  // `options` is the message "start". Throws std::exception if it is invalid.
  PageSession(TimePoint now, const nlohmann::json& options);

  void advance_time(TimePoint now);  // Precedes each of the next four calls.
  void handle_page_message(const nlohmann::json& message);
  void handle_network_message(wasm::ConnectionId id, std::optional<std::uint32_t> rtp_timestamp,
                              ByteView bytes) {
    network_.handle_message(id, rtp_timestamp, bytes);
  }
  void handle_datagram(const Address& source, ByteView datagram) {
    player_->handle_datagram(now_, source, datagram);
  }
  void handle_timeout();
  [[nodiscard]] TimePoint get_next_timeout() const;
  void shut_down() { player_->shut_down(now_); }

 private:
  void open_connection(wasm::ConnectionId id, const Address& peer,
                       const std::optional<wasm::IntroductionRoute>& introduction) override;
  void send_message(wasm::ConnectionId id, ByteView message) override;
  void close_connection(wasm::ConnectionId id) override;
  void probe_nat(const Address& edge, const Address& scheduler) override;
  void query_site(const Address& scheduler) override;
  [[nodiscard]] std::vector<Address> resolve_host(const std::string& host_port);
  void start_player(std::shared_ptr<const ClusterInfo> cluster);
  void change_stream(const nlohmann::json& message);
  void update_addresses(std::string_view description_text);
  void update_suspension();
  void post_status();

  TimePoint now_;
  TimePoint status_time_;
  std::shared_ptr<wasm::ClusterDescription> description_;
  std::string stream_name_error_;
  bool has_unknown_host_ = false;  // Since the last status.
  wasm::BrowserNetwork network_;
  HostNetwork host_network_;  // A service uses it instead.
  nlohmann::json options_;
  playback::CdnFallback fallback_;
  std::optional<PageOutput> output_;
  cmaf_gateway::SubscriptionPolicy subscription_policy_;
  bool is_suspension_requested_ = false;  // By the host.
  bool is_suspended_ = false;
  PauseDetector pause_detector_;
  std::unique_ptr<player::Player> player_;
};

}  // namespace fogrelay::wasm_player
