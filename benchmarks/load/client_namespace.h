// The network of the scripted clients: loopback, or a namespace that veth_pair.py has created.
#pragma once

#include <cstdint>
#include <filesystem>

namespace fogrelay::load {

// Call before any other thread starts. An empty `path` selects loopback.
void set_client_namespace(const std::filesystem::path& path);
// Returns the descriptor of an IPv4 socket. `type` is as for socket().
[[nodiscard]] int create_client_socket(int type);
// This address and the next 131,070 are local to the clients.
[[nodiscard]] std::uint32_t get_first_client_ip();

}  // namespace fogrelay::load
