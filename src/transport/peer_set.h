// A server's connections to the edges or the schedulers of several sites.
#pragma once

#include "transport/server_set.h"

namespace fogrelay::inline transport {

struct PeerConnection : SiteConnection {
  std::size_t address_round = 0;
};

template <std::derived_from<PeerConnection> Server>
class PeerSet : public ServerSet<Server> {
 public:
  // The references must outlive *this.
  PeerSet(SiteService service, const AddressResolver& resolve_address,
          const ClientIdentity& identity, Network& network)
      : ServerSet<Server>(service, identity, network),
        service_(service),
        resolve_address_(resolve_address) {}

  void set_peers(std::vector<Site> sites) {
    for (Site& site : sites) {
      const Address address = resolve_site(site, service_, resolve_address_).front();
      (service_ == SiteService::edge ? site.edge : site.scheduler) = address;
    }
    this->set_sites(sites);
  }

  // Like find_server, but the packets of the server's own clients do not pay for a search.
  [[nodiscard]] Server* find_sender(const Address& source, ByteView datagram) {
    for (const PacketType type :
         {PacketType::sealed, PacketType::priority_sealed, PacketType::hello, PacketType::connect,
          PacketType::path_response}) {
      if (has_packet_type(datagram, type)) return nullptr;
    }
    return this->find_server(source);
  }

  // Follows DNS, and tries the next address of a silent peer. Returns true if the address changes.
  bool update_address(TimePoint now, Server& peer) const {
    const std::vector<Address> addresses = resolve_site(peer.site, service_, resolve_address_);
    peer.address_round += peer.is_silent(now) ? 1 : 0;
    const Address& address = addresses[peer.address_round % addresses.size()];
    if (address == peer.get_server_address()) return false;
    peer.close_channel();
    static_cast<Connection&>(peer) = this->make_connection(address);
    return true;
  }

 private:
  SiteService service_;
  const AddressResolver& resolve_address_;
};

}  // namespace fogrelay::inline transport
