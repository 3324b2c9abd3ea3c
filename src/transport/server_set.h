// Failover among the ranked servers of one service: a client uses the first that is usable.
#pragma once

#include <algorithm>
#include <vector>

#include "transport/connection.h"

namespace fogrelay::inline transport {

// How many of its ranked sites a fog node or a player uses.
inline constexpr std::size_t max_site_link_count = 4;

// A role derives from this to add its own state.
struct SiteConnection : Connection {
  Site site;
  TimePoint next_request_time = infinite_past;
  std::optional<TimePoint> unavailable_end_time;

  // Records whether the server has said that it cannot serve.
  void set_unavailable(bool is_unavailable, TimePoint end_time = infinite_future) {
    unavailable_end_time = is_unavailable ? std::optional{end_time} : std::nullopt;
  }
  [[nodiscard]] bool is_unavailable(TimePoint now) const { return now < unavailable_end_time; }
  [[nodiscard]] bool is_usable(TimePoint now) const {
    return !is_unavailable(now) && !is_silent(now);
  }
  // Moves the next request as early as `min_interval` allows, and returns its time.
  TimePoint expedite_request(TimePoint now, Duration min_interval) {
    next_request_time =
        std::min(next_request_time, std::max(now, get_request_time() + min_interval));
    return next_request_time;
  }
};

template <std::derived_from<SiteConnection> Server>
class ServerSet : std::vector<Server> {
  using Servers = std::vector<Server>;

 public:
  // The references must outlive *this.
  ServerSet(SiteService service, const ClientIdentity& identity, Network& network)
      : service_(service), identity_(identity), network_(network) {}

  using Servers::back, Servers::begin, Servers::empty, Servers::end, Servers::front, Servers::size,
      Servers::operator[];

  // Makes the first of `sites` current. A server whose address and transport remain keeps its
  // state, and the channels of the others are closed. `members` initialize the members of a new
  // Server.
  void set_sites(const std::vector<Site>& sites, Transport transport = Transport::udp,
                 const auto&... members) {
    Servers servers;
    for (const Site& site : sites) {
      Address address = service_ == SiteService::edge ? site.edge : site.scheduler;
      address.transport = transport;
      if (Server* kept = find_server(address)) {
        servers.emplace_back(std::move(*kept)).site = site;
        Servers::erase(begin() + get_index(*kept));
      } else {
        servers.push_back({{make_connection(address), site}, members...});
      }
    }
    close_channels();
    Servers::swap(servers);
    current_index_ = 0;
  }
  // Greets a server without keeping a channel. A later channel to `address` accepts the cookie.
  void send_stateless_hello(const Address& address) const { make_connection(address).send_hello(); }
  void close_channels() {
    for (Server& server : *this) server.close_channel();
  }
  // Makes the first usable server current, if there is one. Otherwise, a server that answers
  // replaces a silent one. Returns the result of find_usable.
  std::size_t select_current(TimePoint now, const auto&... arguments) {
    const std::size_t index = find_usable(0, now, arguments...);
    if (index < size()) {
      current_index_ = index;
    } else if (!empty() && get_current().is_silent(now)) {
      const auto answering =
          std::ranges::find_if(*this, [&](const Server& server) { return !server.is_silent(now); });
      if (answering != end()) current_index_ = get_index(*answering);
    }
    return index;
  }

  // Returns the first index from `index` on where Server::is_usable(now, arguments...), or size().
  [[nodiscard]] std::size_t find_usable(std::size_t index, TimePoint now,
                                        const auto&... arguments) const {
    while (index < size() && !(*this)[index].is_usable(now, arguments...)) ++index;
    return std::min(index, size());
  }
  // Returns the next server after `index`, preferably a usable one; `index` if there is no other.
  [[nodiscard]] std::size_t find_alternative(TimePoint now, std::size_t index) const {
    for (std::size_t step = 1; step < size(); ++step) {
      if ((*this)[(index + step) % size()].is_usable(now)) return (index + step) % size();
    }
    return (index + 1) % size();
  }
  // Returns the server that has sent `datagram` from `source`, or nullptr.
  [[nodiscard]] Server* find_server(const Address& source, ByteView datagram = {}) {
    for (Server& server : *this) {
      if (server.is_from_server(source, datagram)) return &server;
    }
    return nullptr;
  }
  [[nodiscard]] bool are_all_silent(TimePoint now) const {
    return std::ranges::all_of(*this, [&](const Server& server) { return server.is_silent(now); });
  }
  [[nodiscard]] std::size_t get_index(const Server& server) const { return &server - &front(); }
  [[nodiscard]] std::size_t get_current_index() const { return current_index_; }
  [[nodiscard]] Server& get_current() { return (*this)[current_index_]; }
  [[nodiscard]] const Server& get_current() const { return (*this)[current_index_]; }

 protected:
  [[nodiscard]] Connection make_connection(const Address& address) const {
    return {identity_, network_, address,
            service_ == SiteService::scheduler ? ServerKind::scheduler : ServerKind::site};
  }

 private:
  SiteService service_;
  const ClientIdentity& identity_;
  Network& network_;
  std::size_t current_index_ = 0;
};

}  // namespace fogrelay::inline transport
