// One blocking request to etcd's v3 HTTP JSON gateway, with or without TLS.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <stop_token>
#include <string>

#include "base/address.h"
#include "drivers/http/tls_context.h"

namespace fogrelay::etcd {

using http::load_tls_context;
using http::TlsContext;
using http::TlsPaths;

struct EtcdMember {
  Address address;
  TlsContext* tls_context = nullptr;  // If set, the member's certificate must name its IP address.
};

// Throws std::exception on any failure, including a timeout and a request of `stop_token`.
nlohmann::json post_json(const EtcdMember& member, const std::string& target,
                         const nlohmann::json& body, const std::stop_token& stop_token = {});

}  // namespace fogrelay::etcd
