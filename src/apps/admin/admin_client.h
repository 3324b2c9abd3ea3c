// Reaches the admin interfaces of many servers in parallel. A slow server delays no other.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "apps/admin/operator_config.h"
#include "apps/admin/server_status.h"

namespace fogrelay::admin {

// The query "reserve-drain" sets a server's metric drain_reserved for this long, until its drain
// starts, or until "release-drain" arrives with the same request id.
inline constexpr Duration drain_reservation_lifetime = 20s;

struct ServerReply {
  AdminEndpoint endpoint;
  std::optional<ServerStatus> status;
  std::string error;  // Printable ASCII. Set if `status` is not.
};

// True for a reply after which the other servers have only a short grace period to answer.
using QuorumTest = std::function<bool(const ServerStatus& status)>;

// Both functions return one reply per endpoint, in order. `timeout` applies to each HTTP request.
// Without `completes_quorum`, they wait for every server.
[[nodiscard]] std::vector<ServerReply> fetch_statuses(const std::vector<AdminEndpoint>& endpoints,
                                                      Duration timeout,
                                                      const QuorumTest& completes_quorum = {});
// A reply with a status confirms that the server has applied and stored `request`. Its version
// comes from `endpoints` and `origins`.
[[nodiscard]] std::vector<ServerReply> send_control(const std::vector<AdminEndpoint>& endpoints,
                                                    const OperatorCredential& credential,
                                                    const ControlRequest& request, Duration timeout,
                                                    const std::vector<AdminEndpoint>& origins = {},
                                                    const QuorumTest& completes_quorum = {});

// Completes the revoked ids in `replies`, with one request for each distinct set of them. A status
// whose ids have changed meanwhile keeps its revocation_summary.
void fetch_revoked_ids(std::vector<ServerReply>& replies, const OperatorCredential& credential,
                       Duration timeout);
// The sites of the newest site list in `replies` that `endpoints` lacks.
[[nodiscard]] std::set<std::uint32_t> find_unlisted_sites(
    const std::vector<AdminEndpoint>& endpoints, const std::vector<ServerReply>& replies);

using DocumentHandler =
    std::function<void(const AdminEndpoint& endpoint, const nlohmann::json& document)>;
// Passes each server's entry of AdminTarget::documents at `path`, which may have a query, to
// `handle_document`. Returns the servers that failed, or for which the handler threw.
[[nodiscard]] std::vector<ServerReply> fetch_documents(const std::vector<AdminEndpoint>& endpoints,
                                                       const OperatorCredential& credential,
                                                       const std::string& path, Duration timeout,
                                                       const DocumentHandler& handle_document);
// Like fetch_documents, for a `query` whose member "action"
// selects one of AdminConfig::queries. A large expected `response_size` limits the concurrency.
[[nodiscard]] std::vector<ServerReply> send_query(const std::vector<AdminEndpoint>& endpoints,
                                                  const OperatorCredential& credential,
                                                  const nlohmann::json& query, Duration timeout,
                                                  const DocumentHandler& handle_document,
                                                  std::size_t response_size = 0);
// The member "request_id" joins the entries of one command in the servers' audit logs. A query
// without it gets a new one.
[[nodiscard]] std::string generate_request_id();

}  // namespace fogrelay::admin
