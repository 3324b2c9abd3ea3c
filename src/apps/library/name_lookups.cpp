#include "apps/library/name_lookups.h"

#include <ares.h>
#include <poll.h>

#include "drivers/posix/socket_address.h"

namespace fogrelay::library {

class NameLookups::Query {
 public:
  explicit Query(const NameQuery& name) : port_(name.port) {
    // c-ares 1.18 ignores `options timeout:`, and waits 5 s for a silent server. The timeout
    // doubles with each round of tries, so an answer may still take 15 s.
    ares_options options{
        .timeout = 1000, .tries = 4, .sock_state_cb = update_socket, .sock_state_cb_data = this};
    const int status = ares_init_options(
        &channel_, &options, ARES_OPT_TIMEOUTMS | ARES_OPT_TRIES | ARES_OPT_SOCK_STATE_CB);
    if (status != ARES_SUCCESS) {
      finish_query(this, status, 0, nullptr);
      return;
    }
    const ares_addrinfo_hints hints{.ai_family = posix::to_socket_family(name.family),
                                    .ai_socktype = SOCK_DGRAM};
    ares_getaddrinfo(channel_, name.host.c_str(), nullptr, &hints, finish_query, this);
  }
  ~Query() {
    if (channel_ != nullptr) ares_destroy(channel_);
  }
  Query(const Query&) = delete;
  Query& operator=(const Query&) = delete;

  [[nodiscard]] std::future<NameLookup> get_result() { return result_.get_future(); }
  [[nodiscard]] bool is_finished() const { return is_finished_; }

  void process_sockets() {
    if (is_finished_) return;
    std::vector<pollfd> events = sockets_;
    poll(events.data(), events.size(), /*timeout=*/0);
    for (const pollfd& event : events) {
      ares_process_fd(channel_, (event.revents & ~POLLOUT) != 0 ? event.fd : ARES_SOCKET_BAD,
                      (event.revents & POLLOUT) != 0 ? event.fd : ARES_SOCKET_BAD);
    }
    ares_process_fd(channel_, ARES_SOCKET_BAD, ARES_SOCKET_BAD);  // Only the timeouts.
  }

 private:
  static void update_socket(void* context, ares_socket_t socket, int reads, int writes) {
    std::vector<pollfd>& sockets = static_cast<Query*>(context)->sockets_;
    std::erase_if(sockets, [socket](const pollfd& entry) { return entry.fd == socket; });
    const auto events =
        static_cast<std::int16_t>((reads != 0 ? POLLIN : 0) | (writes != 0 ? POLLOUT : 0));
    if (events != 0) sockets.push_back({.fd = socket, .events = events});
  }

  static void finish_query(void* context, int status, int /*timeout_count*/, ares_addrinfo* info) {
    Query& query = *static_cast<Query*>(context);
    NameLookup lookup{.error = status == ARES_SUCCESS ? "" : ares_strerror(status)};
    if (info != nullptr) {
      for (const ares_addrinfo_node* node = info->nodes; node != nullptr; node = node->ai_next) {
        lookup.addresses.push_back(posix::from_socket_address(*node->ai_addr, Transport::udp));
        lookup.addresses.back().port = query.port_;
      }
      ares_freeaddrinfo(info);
    }
    query.is_finished_ = true;
    query.result_.set_value(std::move(lookup));
  }

  std::uint16_t port_;
  std::promise<NameLookup> result_;
  std::vector<pollfd> sockets_;
  ares_channel channel_ = nullptr;
  bool is_finished_ = false;
};

NameLookups::NameLookups() = default;
NameLookups::~NameLookups() = default;

std::future<NameLookup> NameLookups::start_lookup(const NameQuery& name) {
  return queries_.emplace_back(name).get_result();
}

void NameLookups::poll_lookups() {
  for (Query& query : queries_) query.process_sockets();
  queries_.remove_if([](const Query& query) { return query.is_finished(); });
}

}  // namespace fogrelay::library
