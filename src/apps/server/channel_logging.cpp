#include "apps/server/channel_logging.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <map>

#include "apps/config/cluster_config.h"
#include "drivers/posix/file_descriptor.h"

namespace fogrelay::server {
namespace {

constexpr Duration denial_log_interval = 10s;

std::string_view get_denial_advice(DenialCause cause) {
  if (cause == DenialCause::old_protocol) return "; upgrade this incompatible peer";
  if (cause == DenialCause::too_many_streams)
    return "; to allow more, raise max_streams_per_account or set unlimited_accounts";
  return "";
}

void enable_key_log(ServerConfig& config, const std::string& path) {
  const auto file = std::make_shared<posix::FileDescriptor>(
      posix::check_system_call(open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600),
                               "cannot open FOGRELAY_KEY_LOG_FILE " + path));
  spdlog::warn("FOGRELAY_KEY_LOG_FILE is set: the keys of all channels are written to {}", path);
  config.log_channel_keys = [file](std::uint64_t id, const Key256& client_key,
                                   const Key256& server_key) {
    // One write per line, so that several servers can share the file.
    const std::string line = fmt::format("{:016x} {} {}\n", id, config::format_key(client_key),
                                         config::format_key(server_key));
    posix::check_system_call(write(file->get_value(), line.data(), line.size()),
                             "cannot write to FOGRELAY_KEY_LOG_FILE");
  };
}

}  // namespace

void enable_channel_logging(ServerConfig& config) {
  config.report_denial = [next_log_times = std::map<DenialCause, TimePoint>{}](
                             TimePoint now, const Address& source, const Denial& denial) mutable {
    const DenialCause cause = denial.cause;
    if (now < next_log_times[cause]) return;
    next_log_times[cause] = now + denial_log_interval;
    spdlog::warn("refused a connection from {}: {}{}", format_address(source),
                 get_denial_cause_name(cause), get_denial_advice(cause));
  };
  if (const char* path = std::getenv("FOGRELAY_KEY_LOG_FILE")) enable_key_log(config, path);
}

}  // namespace fogrelay::server
