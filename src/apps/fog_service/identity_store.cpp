#include "apps/fog_service/identity_store.h"

#include <spdlog/spdlog.h>

#include "apps/config/cluster_config.h"
#include "drivers/posix/text_file.h"
#include "wire/credentials.h"

namespace fogrelay::fog_service {
namespace {

std::string format_identity(ClusterInfo cluster, const std::string& token) {
  cluster.settings = {};  // Servers do not send them.
  return fmt::format("token = {}\n{}", config::quote_string(token),
                     config::format_cluster_info(cluster));
}

}  // namespace

IdentityStore::~IdentityStore() {
  collect_write();
  continue_writing();
  collect_write();
}

void IdentityStore::set_base(BoxIdentity base) {
  base_ = std::move(base);
  store_update(*base_.cluster, base_.token);
}

BoxIdentity IdentityStore::read_identity() {
  try {
    if (!std::filesystem::exists(path_)) return base_;
    const auto table = config_file::ConfigTable::read_file(path_);
    const std::string token = table.get_string("token");
    ClusterInfo cluster = config::read_fetched_cluster_info(table);
    if (table.get_string("base") != hash_base()) {
      // Without base_token, which 0.2.0 lacks, the token applies to the same node and keys.
      const bool keeps_token =
          table.has_key("base_token")
              ? table.get_string("base_token") == hash_base_token()
              : parse_fog_token(token) == parse_fog_token(base_.token) &&
                    cluster.server_public_key == base_.cluster->server_public_key;
      if (!keeps_token) return base_;
      if (!table.has_key("base_token")) store_update(*base_.cluster, token);
      return {token, base_.cluster};
    }
    cluster.settings = base_.cluster->settings;
    for (const config_file::ConfigTable& keys : table.get_tables("rotated_keys")) {
      cluster.origin_public_key = config::read_key(keys, "origin_public_key");
      cluster.server_public_key = config::read_key(keys, "server_public_key");
    }
    for (const config_file::ConfigTable& key : table.get_tables("earlier_keys"))
      cluster.earlier_origin_keys.push_back(config::read_key(key, "origin_public_key"));
    // 0.2.0 and earlier lack base_token, and 0.4.0 lacks rotated_keys.
    if (!table.has_key("base_token") || (token == base_.token && !table.has_key("rotated_keys")))
      store_update(cluster, token);
    return {token, std::make_shared<ClusterInfo>(std::move(cluster))};
  } catch (const std::runtime_error& error) {
    spdlog::warn("ignoring the stored update: {}", error.what());
    return base_;
  }
}

void IdentityStore::store_update(const ClusterInfo& cluster, const std::string& token) {
  // After a rollback, the servers have their backup's keys, and the node's earlier program reads
  // only the top-level ones. So those stay the keys that belong to the token.
  const bool is_base_token = token == base_.token;
  ClusterInfo token_cluster = cluster;
  if (is_base_token) {
    token_cluster.origin_public_key = base_.cluster->origin_public_key;
    token_cluster.server_public_key = base_.cluster->server_public_key;
  }
  text_ = fmt::format("base = \"{}\"\nbase_token = \"{}\"\n{}", hash_base(), hash_base_token(),
                      format_identity(token_cluster, token));
  if (is_base_token) text_ += "\n[[rotated_keys]]\n" + config::format_public_keys(cluster);
  for (const Key256& key : cluster.earlier_origin_keys)
    text_ += fmt::format("\n[[earlier_keys]]\norigin_public_key = \"{}\"\n", format_key(key));
  needs_write_ = true;
  continue_writing();
}

void IdentityStore::continue_writing() {
  if (write_.valid() && write_.wait_for(0s) != std::future_status::ready) return;
  collect_write();
  if (!std::exchange(needs_write_, false)) return;
  write_ = std::async(std::launch::async, [path = path_, text = text_] {
    posix::write_text_file(path, text, posix::FileAccess::owner_only);
  });
}

void IdentityStore::collect_write() {
  if (!write_.valid()) return;
  try {
    write_.get();
    has_failed_ = false;
  } catch (const std::system_error& error) {
    needs_write_ = true;
    if (!std::exchange(has_failed_, true))
      spdlog::error("{}; the node's token and sites stay in memory", error.what());
  }
}

std::string IdentityStore::hash_base_token() const {
  return format_key(derive_key({}, "base token", {to_byte_view(base_.token)}));
}

std::string IdentityStore::hash_base() const {
  return format_key(derive_key({}, "base identity",
                               {to_byte_view(format_identity(*base_.cluster, base_.token))}));
}

}  // namespace fogrelay::fog_service
