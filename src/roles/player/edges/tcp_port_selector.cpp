#include "roles/player/edges/tcp_port_selector.h"

namespace fogrelay::player {
namespace {

// A second connection can cost the edge a TLS handshake, so the first has time to complete its own.
constexpr Duration second_port_delay = 500ms;
// Within this time of an answer, silence is the edge's, and not a filter of the port.
constexpr Duration selection_lifetime = 3s;
constexpr Duration idle_timeout = 60s;

}  // namespace

std::optional<Address> TcpPortSelector::translate_source(const Address& source) {
  if (!is_translated(source)) return source;
  const auto entry = edges_.find(source.ip);
  if (entry == edges_.end()) return std::nullopt;
  EdgePorts& edge = entry->second;
  const bool is_web_port = source.port == web_port_;
  if (is_web_port != edge.uses_web_port && has_recent_answer(edge)) return std::nullopt;
  prefers_web_port_ = edge.uses_web_port = is_web_port;
  edge.answer_time = now_;
  edge.unanswered_time.reset();
  return Address{source.ip, edge.site_port, Transport::tcp};
}

void TcpPortSelector::send(const Address& destination, ByteView header, ByteView payload) {
  if (!is_translated(destination)) return network_.send(destination, header, payload);
  if (!edges_.contains(destination.ip)) {
    std::erase_if(edges_,
                  [&](const auto& entry) { return now_ - entry.second.send_time > idle_timeout; });
    edges_[destination.ip].uses_web_port = prefers_web_port_;
  }
  EdgePorts& edge = edges_[destination.ip];
  edge.site_port = destination.port;
  edge.send_time = now_;
  edge.unanswered_time = edge.unanswered_time.value_or(now_);
  const Address selected = translate_destination(destination);
  network_.send(selected, header, payload);
  const Address other{destination.ip, edge.uses_web_port ? edge.site_port : web_port_,
                      Transport::tcp};
  if (other != selected && now_ - *edge.unanswered_time >= second_port_delay &&
      !has_recent_answer(edge)) {
    network_.send(other, header, payload);
  }
}

Address TcpPortSelector::translate_destination(const Address& destination) const {
  if (!is_translated(destination)) return destination;
  const auto entry = edges_.find(destination.ip);
  const bool uses_web_port =
      entry == edges_.end() ? prefers_web_port_ : entry->second.uses_web_port;
  return {destination.ip, uses_web_port ? web_port_ : destination.port, Transport::tcp};
}

bool TcpPortSelector::has_recent_answer(const EdgePorts& edge) const {
  return now_ < edge.answer_time + selection_lifetime;
}

}  // namespace fogrelay::player
