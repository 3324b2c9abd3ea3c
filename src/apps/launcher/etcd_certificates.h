// A private certificate authority for the etcd members of three origins.
#pragma once

#include <filesystem>
#include <string>

namespace fogrelay::launcher {

// Creates those of etcd-ca.crt, etcd-ca.key, etcd-IP.crt and etcd-IP.key that `key_directory`
// lacks. They are valid for ten years, for servers and for clients. Throws std::runtime_error.
void generate_etcd_certificate(const std::filesystem::path& key_directory, const std::string& ip);

}  // namespace fogrelay::launcher
