// What webrtc::Endpoint sends for a fog node, an edge or a scheduler, without the cryptography.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <unordered_map>

#include "base/node_proxy.h"
#include "drivers/webrtc/setup_retries.h"
#include "policy/prefix_table.h"
#include "testing/harness/browser/webrtc_packets.h"

namespace fogrelay::harness {

class EndpointModel final : public NodeProxy {
 public:
  // `prefix_table` is that of a scheduler, and null for other roles.
  EndpointModel(Network& network, bool uses_gcm, Duration acknowledgement_delay = {},
                std::shared_ptr<const PrefixTable> prefix_table = nullptr)
      : NodeProxy(network),
        uses_gcm_(uses_gcm),
        acknowledgement_delay_(acknowledgement_delay),
        prefix_table_(std::move(prefix_table)) {}

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override;
  void send(const Address& destination, ByteView header, ByteView payload) override;
  void send_in_background(std::size_t wire_size, BackgroundTask task) override;
  void handle_timeout(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::min({NodeProxy::get_next_timeout(), setup_retries_.get_next_timeout(),
                     get_acknowledgement_time()});
  }

 private:
  struct Browser {
    WebRtcStep step = WebRtcStep::hello;  // The last one that the node has answered.
    TimePoint hello_time;
    bool has_keys = false;
    bool awaits_acknowledgement = false;
  };

  [[nodiscard]] TimePoint get_acknowledgement_time() const {
    return acknowledgement_timers_.empty() ? infinite_future
                                           : acknowledgement_timers_.front().first;
  }
  void send_answer(TimePoint now, const Address& browser, WebRtcStep step);

  std::unordered_map<Address, Browser> browsers_;
  bool uses_gcm_;
  Duration acknowledgement_delay_;
  std::shared_ptr<const PrefixTable> prefix_table_;
  std::deque<std::pair<TimePoint, Address>> acknowledgement_timers_;
  // Of the tags of AES-GCM, until the role is charged. The packets keep their size.
  std::shared_ptr<std::atomic<std::size_t>> excess_size_ =
      std::make_shared<std::atomic<std::size_t>>();
  webrtc::SetupRetries setup_retries_;
  // Stripe packets keep their whole header here, and the answers shrink by what compression saves.
  double saved_size_ = 0;
};

}  // namespace fogrelay::harness
