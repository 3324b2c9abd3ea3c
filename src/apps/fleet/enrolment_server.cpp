#include "apps/fleet/enrolment_server.h"

#include <charconv>

#include "apps/config/cluster_config.h"
#include "apps/config/key_ring_file.h"
#include "wire/fog_token.h"

namespace fogrelay::fleet {
namespace {

constexpr std::uint16_t default_port = 8070;
constexpr std::size_t max_connection_count = 1000;
constexpr Duration connection_timeout = 5s;

}  // namespace

EnrolmentConfig read_enrolment_config(const config_file::ConfigTable& table,
                                      const std::vector<std::string>& assignments) {
  ClusterInfo cluster = *config::read_cluster_info(table, assignments);
  const KeyGeneration keys = config::read_key_ring(table, cluster).get_active();
  cluster.origin_public_key = keys.certificate.origin_public_key;
  cluster.server_public_key = keys.certificate.server_public_key;
  EnrolmentConfig result{.listen_address = table.find_address("listen").value_or(
                             Address::from_ipv4(0x7f000001, default_port)),
                         .cluster_secret = keys.secret,
                         .enrolment_secret = config::read_key(table, "enrolment_secret")};
  result.cluster_file =
      config::sign_cluster_file(result.enrolment_secret, config::format_cluster_info(cluster));
  table.reject_unknown_keys();
  return result;
}

EnrolmentServer::EnrolmentServer(EnrolmentConfig config)
    : config_(std::move(config)),
      server_({.address = config_.listen_address,
               .max_connection_count = max_connection_count,
               .request_timeout = connection_timeout,
               .write_timeout = connection_timeout}) {
  server_.add_route("GET", "/enrolment", std::bind_front(&EnrolmentServer::handle_request, this));
  server_.add_route("GET", "/healthz",
                    [](const http::HttpRequest&) { return http::HttpResponse{.body = "ok\n"}; });
  server_.start();
}

bool EnrolmentServer::replace_config(const EnrolmentConfig& config) {
  const std::scoped_lock lock{mutex_};
  return std::exchange(config_, config) != config;
}

// The request needs no proof, because only the holder of the code can open the response.
http::HttpResponse EnrolmentServer::handle_request(const http::HttpRequest& request) {
  const std::string id_text = request.get_query_parameter("node_id").value_or("");
  const std::string challenge = request.get_query_parameter("challenge").value_or("");
  std::uint64_t node_id = 0;
  std::from_chars(id_text.data(), id_text.data() + id_text.size(), node_id);
  if (std::to_string(node_id) != id_text || !parse_key(challenge)) {
    return {.status = 400,
            .body = "expected a node_id, and a challenge of 64 hexadecimal digits\n"};
  }
  const std::scoped_lock lock{mutex_};
  std::string token =
      issue_renewable_fog_token(config_.cluster_secret, config_.enrolment_secret, node_id);
  // A node of 0.3.0 or earlier would report such a token as another node's, and never reach the
  // server that names its protocol version as the cause.
  if (!request.get_query_parameter("renewable")) token = std::string{get_fog_access_token(token)};
  return {.content_type = "application/octet-stream",
          .body = config::seal_enrolment(
              config::derive_enrolment_code(config_.enrolment_secret, node_id),
              {token, config_.cluster_file, challenge})};
}

}  // namespace fogrelay::fleet
