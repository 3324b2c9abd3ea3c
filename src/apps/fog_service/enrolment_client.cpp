#include "apps/fog_service/enrolment_client.h"

#include <spdlog/spdlog.h>

#include "apps/config/cluster_config.h"
#include "apps/fog_service/http_download.h"
#include "base/random.h"
#include "drivers/posix/text_file.h"
#include "wire/credentials.h"

namespace fogrelay::fog_service {
namespace {

constexpr ProcessLimits download_limits{.max_allocation_size = 4 << 20, .timeout = 10s};

}  // namespace

EnrolmentClient::EnrolmentClient(EnrolmentOptions options) : options_(std::move(options)) {
  if (!std::filesystem::exists(path_)) return;
  try {
    const auto enrolment = config::open_enrolment(
        options_.code, posix::read_text_file(path_, download_limits.max_allocation_size));
    if (!enrolment) throw std::runtime_error("it is damaged, or belongs to another enrolment_code");
    adopt_enrolment(*enrolment);
  } catch (const std::runtime_error& error) {
    spdlog::warn("ignoring {}: {}", path_.string(), error.what());
  }
}

bool EnrolmentClient::fetch_identity() {
  const std::string challenge = format_key(generate_system_seed());
  const std::string document =
      download_document(fmt::format("{}/enrolment?node_id={}&challenge={}&renewable=1",
                                    options_.url, options_.code.node_id, challenge),
                        download_limits);
  const std::optional<config::Enrolment> enrolment =
      config::open_enrolment(options_.code, document);
  if (!enrolment) throw std::runtime_error("enrolment_code was not issued by this service");
  if (enrolment->challenge != challenge)
    throw std::runtime_error("the response answers an earlier request");
  if (identity_.cluster && enrolment->cluster_file.public_key != public_key_) {
    throw std::runtime_error("the cluster file is not signed with the key of the first enrolment");
  }
  if (enrolment->token == identity_.token && enrolment->cluster_file.signature == signature_)
    return false;
  adopt_enrolment(*enrolment);
  try {
    posix::write_text_file(path_, document, posix::FileAccess::owner_only);
  } catch (const std::system_error& error) {
    spdlog::error("{}; the next start needs the enrolment service", error.what());
  }
  spdlog::info("enrolled as node {}, with {} sites and site_list_version {}", options_.code.node_id,
               identity_.cluster->sites.size(), identity_.cluster->site_list_version);
  return true;
}

void EnrolmentClient::adopt_enrolment(const config::Enrolment& enrolment) {
  if (parse_fog_token(enrolment.token) != options_.code.node_id) {
    throw std::runtime_error("the enrolment has the token of another node");
  }
  ClusterInfo cluster = config::read_fetched_cluster_info(
      config_file::ConfigTable::parse_text(enrolment.cluster_file.text, path_));
  options_.override_settings(cluster.settings);
  identity_ = {enrolment.token, std::make_shared<ClusterInfo>(std::move(cluster))};
  public_key_ = enrolment.cluster_file.public_key;
  signature_ = enrolment.cluster_file.signature;
}

}  // namespace fogrelay::fog_service
