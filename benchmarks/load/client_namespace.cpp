#include "load/client_namespace.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/socket.h>

#include <optional>

#include "drivers/posix/file_descriptor.h"

namespace fogrelay::load {
namespace {

constexpr std::uint32_t first_loopback_ip = 0x7f010001;   // 127.1.0.1
constexpr std::uint32_t first_namespace_ip = 0xc6120001;  // 198.18.0.1

struct Namespaces {
  posix::FileDescriptor server;
  posix::FileDescriptor client;
};
std::optional<Namespaces> namespaces;

posix::FileDescriptor open_namespace(const std::filesystem::path& path) {
  return posix::FileDescriptor{posix::check_system_call(open(path.c_str(), O_RDONLY | O_CLOEXEC),
                                                        "cannot open " + path.string())};
}

void enter_namespace(const posix::FileDescriptor& descriptor) {
  posix::check_system_call(setns(descriptor.get_value(), CLONE_NEWNET),
                           "cannot enter a network namespace");
}

int create_socket(int type) {
  return posix::check_system_call(socket(AF_INET, type | SOCK_CLOEXEC, 0),
                                  "cannot create a client socket");
}

}  // namespace

void set_client_namespace(const std::filesystem::path& path) {
  if (!path.empty()) namespaces = {open_namespace("/proc/self/ns/net"), open_namespace(path)};
}

int create_client_socket(int type) {
  if (!namespaces) {
    const int descriptor = create_socket(type);
    // Clients bind to the wildcard address, and must not be reachable from other machines.
    posix::check_system_call(setsockopt(descriptor, SOL_SOCKET, SO_BINDTODEVICE, "lo", 3),
                             "SO_BINDTODEVICE");
    return descriptor;
  }
  enter_namespace(namespaces->client);
  const int descriptor = create_socket(type);
  enter_namespace(namespaces->server);
  return descriptor;
}

std::uint32_t get_first_client_ip() { return namespaces ? first_namespace_ip : first_loopback_ip; }

}  // namespace fogrelay::load
