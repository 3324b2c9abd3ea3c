#include "apps/admin/admin_server.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <thread>

#include "apps/admin/admin_client.h"
#include "apps/admin/audit_log.h"
#include "apps/admin/control_authentication.h"
#include "apps/admin/replica_host.h"
#include "base/map_lookup.h"
#include "control/control_basis.h"
#include "control/json_parser.h"
#include "drivers/http/http_server.h"
#include "transport/site_list.h"

namespace fogrelay::admin {
namespace {

// A role that does not run a task within this time is reported as unhealthy.
constexpr Duration role_call_timeout = 1s;
// Requests share a status for this long, which bounds the time that they take from the role.
constexpr Duration status_lifetime = 100ms;
// Refused requests must not push the others out of the audit log.
constexpr Duration refusal_audit_interval = 10s;
constexpr Duration catch_up_timeout = 2500ms;      // Below the timeout of the commands.
constexpr std::size_t max_control_size = 1 << 20;  // Holds max_control_id_count ids or a site list.

http::HttpResponse make_text_response(unsigned status_code, std::string_view text) {
  return {.status = status_code, .body = fmt::format("{}\n", text)};
}

http::HttpResponse make_status_response(ServerStatus status) {
  status.abbreviate_revocations();
  return {.content_type = "application/json", .body = nlohmann::json(status).dump() + "\n"};
}

// After construction, all members belong to the HTTP thread.
class HttpAdminServer final : public AdminServer {
 public:
  HttpAdminServer(AdminConfig config, AdminTarget target, posix::EventLoop& loop)
      : config_(std::move(config)),
        target_(std::move(target)),
        loop_(loop),
        name_{target_.role, config_.server_id},
        authenticator_(name_, config_.operators_path),
        server_({.address = config_.listen_address, .max_body_size = max_control_size}) {
    add_status_route("/status", make_status_response);
    add_status_route("/healthz", [](const ServerStatus&) { return make_text_response(200, "ok"); });
    add_status_route("/readyz", [](const ServerStatus& status) {
      if (status.is_ready) return make_text_response(200, "ready");
      return make_text_response(503, status.controls.is_draining ? "draining" : "not ready");
    });
    add_status_route("/metrics", [](const ServerStatus& status) {
      return http::HttpResponse{.content_type = "text/plain; version=0.0.4; charset=utf-8",
                                .body = format_prometheus_metrics(status)};
    });
    if (config_.replica != nullptr) enable_controls();
    server_.start();
  }

  ~HttpAdminServer() override {
    server_.stop();
    if (slow_query_thread_) slow_query_thread_->join();
    slow_responders_.clear();
  }
  HttpAdminServer(const HttpAdminServer&) = delete;
  HttpAdminServer& operator=(const HttpAdminServer&) = delete;

  [[nodiscard]] Address get_local_address() const override { return server_.get_address(); }

 private:
  using Responder = std::shared_ptr<http::HttpResponder>;

  void enable_controls() {
    server_.add_route("GET", "/challenge", [this](const http::HttpRequest&) {
      return http::HttpResponse{.body =
                                    authenticator_.issue_challenge(posix::get_monotonic_time())};
    });
    server_.add_route("GET", "/control_basis", [this](const http::HttpRequest& request) {
      const SharedControls controls = get_controls();
      ControlBasis basis =
          get_control_basis(controls->state, request.get_query_parameter("stream").value_or(""));
      basis.wall_time = posix::get_wall_time();
      basis.version = std::max(basis.version, controls->drain_version);
      return http::HttpResponse{.content_type = "application/json",
                                .body = nlohmann::json(basis).dump()};
    });
    target_.documents["/full_status"] = [this](const auto& /*query*/) {
      update_status();
      if (!status_) throw std::runtime_error("the role does not respond");
      return nlohmann::json(*status_).dump();
    };
    for (const auto& [path, reader] : target_.documents) {
      server_.add_route("GET", path, [](const http::HttpRequest&) {
        return make_text_response(403,
                                  "this document needs an operator's credential; use `fogrelay "
                                  "fleet` or `fogrelay status --json`");
      });
    }
    config_.queries["audit"] = [this](const nlohmann::json& query) {
      const AuditPage page = audit_log_.read_page(query.value("page", std::uint16_t{0}));
      return nlohmann::json{{"entries", page.entries}, {"has_older", page.has_older_entries}};
    };
    for (const bool is_release : {false, true}) {
      config_.queries[is_release ? "release-drain" : "reserve-drain"] =
          [this, is_release](const nlohmann::json& query) {
            drain_reservations_[query.at("request_id")] =
                is_release ? infinite_past
                           : posix::get_monotonic_time() + drain_reservation_lifetime;
            update_status();
            return nlohmann::json::object();
          };
    }
    for (const char* path : {"/control", "/query"}) {
      server_.add_async_route("POST", path,
                              [this](const http::HttpRequest& request, const Responder& responder) {
                                if (std::optional<http::HttpResponse> response =
                                        handle_signed_request(request, responder))
                                  responder->send(std::move(*response));
                              });
    }
  }

  void add_status_route(std::string path,
                        std::function<http::HttpResponse(const ServerStatus&)> format) {
    server_.add_route("GET", std::move(path), [this, format = std::move(format)](const auto&) {
      if (posix::get_monotonic_time() >= status_time_ + status_lifetime) update_status();
      return status_ ? format(*status_) : make_text_response(503, "the role does not respond");
    });
  }

  void update_status() {
    ServerStatus status{.name = name_,
                        .uptime_seconds = to_seconds(posix::get_monotonic_time() - start_time_)};
    if (config_.replica != nullptr) status.controls = get_controls()->role_controls;
    try {
      loop_.call(
          [&](TimePoint now) {
            collect_status(target_, loop_, status);
            if (config_.replica != nullptr) config_.replica->extend_status(now, status);
          },
          role_call_timeout);
      if (config_.replica != nullptr) add_request_metrics(status);
      status_ = std::move(status);
    } catch (const std::runtime_error&) {
      status_.reset();
    }
    status_time_ = posix::get_monotonic_time();
  }

  void add_request_metrics(ServerStatus& status) {
    const TimePoint now = posix::get_monotonic_time();
    std::erase_if(drain_reservations_, [&](const auto& entry) {
      return entry.second < now || status.controls.is_draining;
    });
    status.set_flag("drain_reserved",
                    "1 while a command checks whether this server can be drained.",
                    !drain_reservations_.empty());
    status.set_flag("audit_write_failed", "1 while entries of the audit log are not stored.",
                    !audit_log_.write_pending_entries());
  }

  [[nodiscard]] SharedControls get_controls() const { return config_.replica->get_controls(); }

  [[nodiscard]] bool wait_for_catch_up() const {
    const TimePoint deadline = posix::get_monotonic_time() + catch_up_timeout;
    while (config_.replica->is_catching_up() && posix::get_monotonic_time() < deadline) {
      std::this_thread::sleep_for(gossip_tick_interval);
    }
    return !config_.replica->is_catching_up();
  }

  // Returns nullopt if `responder` gets the response later.
  std::optional<http::HttpResponse> handle_signed_request(const http::HttpRequest& request,
                                                          const Responder& responder) {
    const auto [result, operator_name] = authenticator_.authenticate_request(
        posix::get_monotonic_time(), *config_.get_keys(),
        get_controls()->role_controls.revoked_operators,
        request.get_header("authorization").value_or(""), request.body);
    if (result == AuthenticationResult::stale_challenge) {
      return make_text_response(409, "the challenge is used or has expired");
    }
    // A new server may not know yet that the operator is revoked, and would spread the control.
    const bool is_named = result == AuthenticationResult::accepted && !operator_name.empty();
    if (is_named && !wait_for_catch_up()) {
      return refuse_request(operator_name, request,
                            "the server lacks the cluster's controls, which may revoke the "
                            "operator; only the control secret is accepted",
                            503);
    }
    if (result == AuthenticationResult::revoked ||
        (is_named && get_controls()->role_controls.revoked_operators.contains(operator_name))) {
      return refuse_request(operator_name, request,
                            fmt::format("the operator {} is revoked", operator_name));
    }
    if (result == AuthenticationResult::rejected) {
      return refuse_request("(unknown)", request,
                            fmt::format("the request is not signed with the control secret for {}, "
                                        "or by an operator of its operators file",
                                        format_server_name(name_)));
    }
    AuditEntry entry = describe_request(request.body);
    entry.operator_name = operator_name.empty() ? "(control secret)" : operator_name;
    if (request.path == "/query" && config_.slow_actions.contains(entry.action)) {
      start_slow_query(request.body, std::move(entry), responder);
      return std::nullopt;
    }
    http::HttpResponse response =
        request.path == "/query"
            ? execute_query(request.body)
            : execute_control(
                  {request.body, request.get_query_parameter("signature").value_or("")});
    // Monitoring scripts poll it.
    if (request.path == "/query" && entry.action == "full_status") return response;
    audit_response(std::move(entry), response);
    // A query changes nothing, and an export can have thousands of pages.
    if (request.path == "/control") audit_log_.sync_entries();
    return response;
  }

  void audit_response(AuditEntry entry, const http::HttpResponse& response) {
    entry.result =
        response.status == 200 ? "ok" : response.body.substr(0, response.body.find('\n'));
    audit_log_.add_entry(entry);
  }

  void start_slow_query(std::string body, AuditEntry entry, const Responder& responder) {
    if (!slow_query_thread_) slow_query_thread_.emplace(1);
    slow_responders_.push_back(responder);
    boost::asio::post(*slow_query_thread_,
                      [this, body = std::move(body), entry = std::move(entry)] {
                        server_.post([this, entry, response = execute_query(body)] {
                          audit_response(entry, response);
                          slow_responders_.front()->send(response);
                          slow_responders_.pop_front();
                        });
                      });
  }

  http::HttpResponse refuse_request(const std::string& operator_name,
                                    const http::HttpRequest& request, const std::string& reason,
                                    unsigned status_code = 403) {
    const TimePoint now = posix::get_monotonic_time();
    if (TimePoint& next_time = refusal_audit_times_[operator_name]; now >= next_time) {
      next_time = now + refusal_audit_interval;
      AuditEntry entry = describe_request(request.body);
      entry.operator_name = operator_name;
      entry.arguments.clear();
      entry.result = reason;
      audit_log_.add_entry(entry);
    }
    return make_text_response(status_code, reason);
  }

  http::HttpResponse execute_query(std::string_view body) {
    try {
      const nlohmann::json query = parse_json(body);
      const std::string action = query.at("action");
      if (const DocumentReader* read_document = find_value(target_.documents, '/' + action)) {
        return {.content_type = "application/json", .body = (*read_document)(query)};
      }
      const auto entry = config_.queries.find(action);
      if (entry == config_.queries.end()) return make_text_response(400, "unknown query");
      return {.content_type = "application/json", .body = entry->second(query).dump()};
    } catch (const std::exception& error) {
      return make_text_response(400, error.what());
    }
  }

  void validate_request(const ControlRequest& request) const {
    const std::shared_ptr<const KeyRing> keys = config_.get_keys();
    if (request.action == ControlAction::revoke_operator) {
      for (const std::string& name : request.names) {
        if (!get_controls()->role_controls.revoked_operators.contains(name) &&
            !find_operator_key(config_.operators_path, validate_operator_name(name))) {
          throw std::invalid_argument(fmt::format("the operators file has no operator {}", name));
        }
      }
    }
    // Roles also accept a retired key, which may have signed the stored list.
    const ClusterInfo cluster{.origin_public_key =
                                  keys->get_active().certificate.origin_public_key};
    if (request.action == ControlAction::set_sites && keys->get_phase().first_accepted > 0 &&
        !open_site_list(cluster, request.site_list)) {
      throw std::invalid_argument("the site list is not signed with the origin's active key");
    }
  }

  http::HttpResponse execute_control(const SignedControl& control) {
    try {
      const ControlRequest request = parse_json(control.text);
      validate_request(request);
      const std::string_view action_name = get_action_name(request.action);
      if (!is_action_for_role(request.action, name_.role)) {
        return make_text_response(
            400, fmt::format("{} does not apply to {}", action_name, format_server_name(name_)));
      }
      config_.replica->execute_request(control);
      spdlog::info("applied the control {}", action_name);
    } catch (const std::system_error& error) {
      spdlog::error("{}", error.what());
      return make_text_response(507, fmt::format("applied, but not stored: {}", error.what()));
    } catch (const std::runtime_error&) {
      return make_text_response(503, "the role does not respond");
    } catch (const std::exception& error) {
      return make_text_response(400, error.what());
    }
    update_status();
    return status_ ? make_status_response(*status_)
                   : make_text_response(503, "applied, but the role no longer responds");
  }

  AdminConfig config_;
  AdminTarget target_;
  posix::EventLoop& loop_;
  ServerName name_;
  TimePoint start_time_ = posix::get_monotonic_time();
  ControlAuthenticator authenticator_;
  AuditLog audit_log_{config_.state_directory, name_};
  std::map<std::string, TimePoint> refusal_audit_times_;  // By operator: the earliest next entry.
  std::map<std::string, TimePoint> drain_reservations_;   // By request id: the expiry.
  std::optional<ServerStatus> status_;                    // Unset if the role did not respond.
  TimePoint status_time_ = infinite_past;
  std::optional<boost::asio::thread_pool> slow_query_thread_;
  std::deque<Responder> slow_responders_;  // In the order of their queries.
  http::HttpServer server_;  // Last, so that its thread ends before the other members do.
};

}  // namespace

std::unique_ptr<AdminServer> start_admin_server(AdminConfig config, AdminTarget target,
                                                posix::EventLoop& loop) {
  return std::make_unique<HttpAdminServer>(std::move(config), std::move(target), loop);
}

}  // namespace fogrelay::admin
