#include "apps/admin/admin_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/url/url_view.hpp>
#include <nlohmann/json.hpp>

#include "apps/admin/control_authentication.h"
#include "apps/admin/http_call.h"
#include "apps/config/cluster_config.h"
#include "base/printable_text.h"
#include "base/random.h"
#include "control/json_parser.h"
#include "control/signed_controls.h"
#include "drivers/posix/clock.h"

namespace fogrelay::admin {
namespace {

constexpr std::size_t max_connection_count = 768;  // Below the usual limit of 1,024 descriptors.
// Bounds the large requests or responses in transit, so that each meets its timeout at 50 Mbit/s.
constexpr std::size_t max_total_transfer_size = 12 << 20;
constexpr std::size_t max_document_size = 256 << 20;
constexpr int max_attempt_count = 8;  // A challenge can expire while other responses are parsed.
// Once a quorum has sent its ControlBasis or its status, the others have this long.
constexpr Duration read_grace_period = 200ms;
constexpr Duration write_grace_period = 500ms;  // The same for a control, which servers store.

using ResultHandler = std::function<void(const HttpResult&)>;
// Must call the handler exactly once, with the result whose body is the server's status.
using Exchange = std::function<void(const AdminEndpoint&, ResultHandler)>;
using ReplyParser = std::function<ServerReply(const AdminEndpoint&, const HttpResult&)>;

std::string get_first_line(std::string_view text) {
  return make_printable(text.substr(0, text.find('\n')));
}

std::string describe_failure(const HttpResult& result) {
  if (result.status_code == 0) return get_first_line(result.body);
  return fmt::format("HTTP {}: {}", result.status_code, get_first_line(result.body));
}

ServerReply parse_reply(const AdminEndpoint& endpoint, const HttpResult& result) {
  try {
    auto status = parse_json(result.body).get<ServerStatus>();
    if (status.name == endpoint.name) return {.endpoint = endpoint, .status = std::move(status)};
    return {
        .endpoint = endpoint,
        .error = fmt::format("the server at this address is {}", format_server_name(status.name))};
  } catch (const std::exception& error) {
    return {.endpoint = endpoint, .error = "invalid status: " + get_first_line(error.what())};
  }
}

ServerReply make_reply(const AdminEndpoint& endpoint, const HttpResult& result,
                       const ReplyParser& parse_result = parse_reply) {
  if (result.status_code == 200) return parse_result(endpoint, result);
  return {.endpoint = endpoint, .error = describe_failure(result)};
}

std::vector<ServerReply> run_exchanges(boost::asio::io_context& context,
                                       const std::vector<AdminEndpoint>& endpoints,
                                       const Exchange& start_exchange,
                                       std::size_t transfer_size = 0,
                                       const ReplyParser& parse_result = parse_reply) {
  std::vector<ServerReply> replies(endpoints.size());
  std::size_t started_count = 0;
  std::function<void()> start_next = [&] {
    if (started_count == endpoints.size()) return;
    const std::size_t index = started_count++;
    start_exchange(endpoints[index], [&, index](const HttpResult& result) {
      replies[index] = make_reply(endpoints[index], result, parse_result);
      start_next();
    });
  };
  const std::size_t connection_count =
      std::min(max_connection_count, max_total_transfer_size / (transfer_size + 1) + 1);
  for (std::size_t count = 0; count < connection_count; ++count) start_next();
  context.run();
  return replies;
}

// Like run_exchanges, but gives the other servers only `grace_period` after the quorum.
std::vector<ServerReply> run_until_quorum(boost::asio::io_context& context,
                                          const std::vector<AdminEndpoint>& endpoints,
                                          const Exchange& start_exchange, std::size_t transfer_size,
                                          const QuorumTest& completes_quorum,
                                          Duration grace_period) {
  boost::asio::steady_timer timer{context};
  bool has_quorum = false;
  std::size_t pending_count = endpoints.size();
  const auto start_counted_exchange = [&](const AdminEndpoint& endpoint, ResultHandler finish) {
    start_exchange(endpoint, [&, finish = std::move(finish)](const HttpResult& result) {
      finish(result);
      if (--pending_count == 0) timer.cancel();
    });
  };
  const auto parse_result = [&](const AdminEndpoint& endpoint, const HttpResult& result) {
    ServerReply reply = parse_reply(endpoint, result);
    if (!has_quorum && reply.status && completes_quorum && completes_quorum(*reply.status)) {
      has_quorum = true;
      timer.expires_after(grace_period);
      timer.async_wait([&](const auto& /*error*/) { context.stop(); });
    }
    return reply;
  };
  std::vector<ServerReply> replies =
      run_exchanges(context, endpoints, start_counted_exchange, transfer_size, parse_result);
  for (std::size_t index = 0; index < replies.size(); ++index) {
    if (!replies[index].status && replies[index].error.empty())
      replies[index] = {.endpoint = endpoints[index], .error = "no answer yet"};
  }
  return replies;
}

struct ControlSender {
  boost::asio::io_context& context;
  OperatorCredential credential;
  std::string path;
  std::string body;
  Duration timeout;
  std::size_t max_response_size = HttpCall{}.max_response_size;

  void start_attempt(const AdminEndpoint& endpoint, const ResultHandler& finish,
                     int attempt_number) const {
    const HttpCall call{.address = endpoint.address, .path = "/challenge", .timeout = timeout};
    start_http_call(context, call, [=, this](const HttpResult& result) {
      if (result.status_code != 200) return finish(result);
      if (!config::parse_key(result.body)) return finish({.body = "the challenge is malformed"});
      post_request(endpoint, result.body, finish, attempt_number);
    });
  }

  void post_request(const AdminEndpoint& endpoint, std::string_view challenge,
                    const ResultHandler& finish, int attempt_number) const {
    const HttpCall call{.address = endpoint.address,
                        .path = path,
                        .body = body,
                        .authorization = sign_control(credential, endpoint.name, challenge, body),
                        .timeout = timeout,
                        .max_response_size = max_response_size};
    start_http_call(context, call, [=, this](const HttpResult& result) {
      if (result.status_code != 409 || attempt_number == max_attempt_count) return finish(result);
      start_attempt(endpoint, finish, attempt_number + 1);
    });
  }
};

std::string format_request(nlohmann::json request) {
  request.emplace("request_id", generate_request_id());
  return request.dump();
}

std::vector<ServerReply> collect_documents(boost::asio::io_context& context,
                                           const std::vector<AdminEndpoint>& endpoints,
                                           const Exchange& start_exchange,
                                           const DocumentHandler& handle_document,
                                           std::size_t response_size = 0) {
  const auto parse_document = [&](const AdminEndpoint& endpoint, const HttpResult& result) {
    ServerReply reply{.endpoint = endpoint};
    try {
      handle_document(endpoint, parse_json(result.body));
    } catch (const std::exception& error) {
      reply.error = "invalid response: " + get_first_line(error.what());
    }
    return reply;
  };
  std::vector<ServerReply> failures =
      run_exchanges(context, endpoints, start_exchange, response_size, parse_document);
  std::erase_if(failures, [](const ServerReply& reply) { return reply.error.empty(); });
  return failures;
}

std::vector<ControlBasis> fetch_control_bases(const std::vector<AdminEndpoint>& endpoints,
                                              const std::string& stream_name, Duration timeout) {
  boost::asio::io_context context;
  boost::asio::steady_timer timer{context};
  bool has_quorum = false;
  std::vector<ControlBasis> reports;
  const std::string path =
      "/control_basis?stream=" + (stream_name.empty() ? "" : validate_stream_name(stream_name));
  const auto start_exchange = [&](const AdminEndpoint& endpoint, ResultHandler finish) {
    start_http_call(context, {.address = endpoint.address, .path = path, .timeout = timeout},
                    std::move(finish));
  };
  collect_documents(
      context, endpoints, start_exchange,
      [&](const AdminEndpoint& endpoint, const nlohmann::json& document) {
        reports.push_back(document);
        reports.back().is_origin = endpoint.name.role == Role::origin;
        if (reports.size() == endpoints.size()) context.stop();
        if (has_quorum || (!reports.back().is_origin && 2 * reports.size() <= endpoints.size()))
          return;
        has_quorum = true;
        timer.expires_after(read_grace_period);
        timer.async_wait([&](const auto& /*error*/) { context.stop(); });
      });
  return reports;
}

}  // namespace

std::string generate_request_id() {
  return config::format_key(generate_system_seed()).substr(0, 16);
}

std::vector<ServerReply> fetch_statuses(const std::vector<AdminEndpoint>& endpoints,
                                        Duration timeout, const QuorumTest& completes_quorum) {
  boost::asio::io_context context;
  const auto start_exchange = [&](const AdminEndpoint& endpoint, ResultHandler finish) {
    start_http_call(context, {.address = endpoint.address, .path = "/status", .timeout = timeout},
                    std::move(finish));
  };
  return run_until_quorum(context, endpoints, start_exchange, 0, completes_quorum,
                          read_grace_period);
}

std::vector<ServerReply> send_control(const std::vector<AdminEndpoint>& endpoints,
                                      const OperatorCredential& credential,
                                      const ControlRequest& request, Duration timeout,
                                      const std::vector<AdminEndpoint>& origins,
                                      const QuorumTest& completes_quorum) {
  std::vector<AdminEndpoint> basis_endpoints = origins;
  std::ranges::copy_if(endpoints, std::back_inserter(basis_endpoints), [&](const auto& endpoint) {
    return std::ranges::count(origins, endpoint.name, &AdminEndpoint::name) == 0;
  });
  const Duration start_time = posix::get_wall_time();
  const ControlBasis basis = combine_control_bases(
      fetch_control_bases(basis_endpoints, request.stream_name, timeout), start_time);
  const SignedControl control =
      sign_request(credential, format_request(assign_version(request, basis)));
  boost::asio::io_context context;
  const ControlSender sender{context, credential, "/control?signature=" + control.signature,
                             control.text, timeout};
  const auto start_exchange = [&](const AdminEndpoint& endpoint, const ResultHandler& finish) {
    sender.start_attempt(endpoint, finish, 1);
  };
  return run_until_quorum(context, endpoints, start_exchange, sender.body.size(), completes_quorum,
                          write_grace_period);
}

void fetch_revoked_ids(std::vector<ServerReply>& replies, const OperatorCredential& credential,
                       Duration timeout) {
  std::map<RevocationSummary, Controls> controls_by_summary;
  std::vector<AdminEndpoint> endpoints;
  std::set<RevocationSummary> summaries;
  for (const ServerReply& reply : replies) {
    if (reply.status && reply.status->revocation_summary &&
        summaries.insert(*reply.status->revocation_summary).second) {
      endpoints.push_back(reply.endpoint);
    }
  }
  std::ignore = fetch_documents(endpoints, credential, "/full_status", timeout,
                                [&](const AdminEndpoint&, const nlohmann::json& document) {
                                  const auto status = document.get<ServerStatus>();
                                  controls_by_summary[status.summarize_revocations()] =
                                      status.controls;
                                });
  for (ServerReply& reply : replies) {
    if (!reply.status || !reply.status->revocation_summary) continue;
    const auto entry = controls_by_summary.find(*reply.status->revocation_summary);
    if (entry == controls_by_summary.end()) continue;
    reply.status->controls.revoked_node_ids = entry->second.revoked_node_ids;
    reply.status->controls.revoked_viewer_ids = entry->second.revoked_viewer_ids;
    reply.status->revocation_summary.reset();
  }
}

std::set<std::uint32_t> find_unlisted_sites(const std::vector<AdminEndpoint>& endpoints,
                                            const std::vector<ServerReply>& replies) {
  std::map<std::uint32_t, std::set<std::uint32_t>> ids_by_version{{0, {}}};
  for (const ServerReply& reply : replies) {
    if (!reply.status) continue;
    const std::set<std::uint32_t>& ids = reply.status->site_ids;
    ids_by_version[reply.status->site_list_version].insert(ids.begin(), ids.end());
  }
  std::set<std::uint32_t> ids = ids_by_version.rbegin()->second;
  for (const AdminEndpoint& endpoint : endpoints) {
    if (endpoint.name.role == Role::edge || endpoint.name.role == Role::scheduler) {
      ids.erase(endpoint.name.id);
    }
  }
  return ids;
}

std::vector<ServerReply> fetch_documents(const std::vector<AdminEndpoint>& endpoints,
                                         const OperatorCredential& credential,
                                         const std::string& path, Duration timeout,
                                         const DocumentHandler& handle_document) {
  const boost::urls::url_view url{path};
  nlohmann::json query{{"action", url.path().substr(1)}};
  for (const auto& parameter : url.params()) query[parameter.key] = parameter.value;
  return send_query(endpoints, credential, query, timeout, handle_document);
}

std::vector<ServerReply> send_query(const std::vector<AdminEndpoint>& endpoints,
                                    const OperatorCredential& credential,
                                    const nlohmann::json& query, Duration timeout,
                                    const DocumentHandler& handle_document,
                                    std::size_t response_size) {
  boost::asio::io_context context;
  const ControlSender sender{context, credential,       "/query", format_request(query),
                             timeout, max_document_size};
  const auto start_exchange = [&](const AdminEndpoint& endpoint, const ResultHandler& finish) {
    sender.start_attempt(endpoint, finish, 1);
  };
  return collect_documents(context, endpoints, start_exchange, handle_document, response_size);
}

}  // namespace fogrelay::admin
