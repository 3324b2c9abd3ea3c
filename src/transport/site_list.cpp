#include "transport/site_list.h"

#include <fmt/format.h>

#include <stdexcept>
#include <utility>

#include "wire/codec.h"
#include "wire/message_limits.h"

namespace fogrelay::inline transport {
namespace {

constexpr double page_egress_share = 0.005;  // Fits in the default edge_margin.
constexpr double min_page_rate = 10;
// An edge with an older list may replace a transfer that has made no progress for this long.
constexpr Duration transfer_timeout = 10s;
// Longer than the digest that the same key signs for a chunk, so no signature serves as both.
constexpr std::string_view signature_context = "fogrelay signed site list, format 1";

// The order of the members is the wire format: only append.
struct SiteList {
  std::uint32_t version = 0;
  std::vector<Site> sites;
};
using SiteListMessage = std::variant<SiteList>;

std::string add_signature_context(ByteView body) {
  return std::string{signature_context}.append(to_string_view(body));
}

TokenBucket make_page_limit(Bitrate egress_cap) {
  const double rate = std::max(
      min_page_rate, page_egress_share * egress_cap.get_bytes_per_second() / site_list_page_size);
  return {rate, std::max(min_page_rate, rate / 10)};
}

}  // namespace

Bytes sign_site_list(const ClusterInfo& cluster, const SigningKey& signing_key) {
  if (cluster.site_list_version == 0) {
    throw std::invalid_argument("the cluster file needs a site_list_version of at least 1");
  }
  const ByteView body =
      encode_message<SiteListMessage>(SiteList{cluster.site_list_version, cluster.sites});
  Bytes result(sizeof(Signature) + body.size());
  if (result.size() > max_site_list_size) {
    throw std::invalid_argument(fmt::format("a list of {} sites takes {} bytes; the limit is {}",
                                            cluster.sites.size(), result.size(),
                                            max_site_list_size));
  }
  const std::string message = add_signature_context(body);
  copy_bytes(body, copy_bytes(sign_message(to_byte_view(message), signing_key), result.data()));
  return result;
}

std::optional<ClusterInfo> open_site_list(const ClusterInfo& cluster, ByteView signed_list,
                                          std::span<const Key256> other_keys) {
  if (signed_list.size() <= sizeof(Signature)) return std::nullopt;
  const ByteView body = signed_list.subspan(sizeof(Signature));
  const std::string message = add_signature_context(body);
  const auto has_signed = [&](const Key256& key) {
    return verify_signature(signed_list.first(sizeof(Signature)), to_byte_view(message), key);
  };
  if (!has_signed(cluster.origin_public_key) &&
      std::none_of(other_keys.rbegin(), other_keys.rend(), has_signed) &&
      std::ranges::none_of(cluster.earlier_origin_keys, has_signed)) {
    return std::nullopt;
  }
  auto list = decode_message<SiteListMessage>(body);
  if (!list || std::get<SiteList>(*list).sites.empty()) return std::nullopt;
  ClusterInfo result = cluster;
  result.site_list_version = std::get<SiteList>(*list).version;
  result.sites = std::move(std::get<SiteList>(*list).sites);
  return result;
}

std::uint32_t read_site_list_version(ByteView signed_list) {
  if (signed_list.size() <= sizeof(Signature)) return 0;
  const auto list = decode_message<SiteListMessage>(signed_list.subspan(sizeof(Signature)));
  return list ? std::get<SiteList>(*list).version : 0;
}

SiteListServer::SiteListServer(const ClusterInfo& cluster, Bitrate egress_cap)
    : configured_(cluster), page_limit_(make_page_limit(egress_cap)) {}

bool SiteListServer::set_signed_list(Bytes signed_list, std::span<const Key256> other_keys) {
  if (signed_list == signed_list_) return false;
  std::optional<ClusterInfo> next = open_site_list(configured_, signed_list, other_keys);
  if (!next) throw std::invalid_argument("the site list is not signed with the origin's key");
  const ClusterInfo& current = get_cluster();
  if (next->site_list_version < current.site_list_version ||
      (next->site_list_version == current.site_list_version && next->sites != current.sites)) {
    throw std::invalid_argument(
        fmt::format("site_list_version {} is invalid: another list needs a version above {}",
                    next->site_list_version, current.site_list_version));
  }
  latest_ = std::move(next);
  signed_list_ = std::move(signed_list);
  return true;
}

std::optional<SiteListPage> SiteListServer::make_page(TimePoint now, SiteListProgress progress) {
  if (!latest_ || progress.version >= latest_->site_list_version ||
      !page_limit_.try_consume_tokens(now, 1)) {
    return std::nullopt;
  }
  ++page_count_;
  const std::uint32_t offset = progress.offset < signed_list_.size() ? progress.offset : 0;
  const ByteView rest = ByteView{signed_list_}.subspan(offset);
  const ByteView bytes = rest.first(std::min(rest.size(), site_list_page_size));
  return SiteListPage{.version = latest_->site_list_version,
                      .offset = offset,
                      .is_last = bytes.size() == rest.size(),
                      .bytes = {bytes.begin(), bytes.end()}};
}

std::optional<SiteListProgress> SiteListClient::get_progress() const {
  if (version_ == 0 && pending_bytes_.empty()) return std::nullopt;
  return SiteListProgress{version_, static_cast<std::uint32_t>(pending_bytes_.size())};
}

void SiteListClient::set_sites(const ClusterInfo& cluster) {
  if (cluster.site_list_version < version_ || cluster.sites.empty()) return;
  update_ = std::make_unique<ClusterInfo>(cluster_);
  update_->site_list_version = version_ = cluster.site_list_version;
  update_->sites = cluster.sites;
}

void SiteListClient::handle_page(TimePoint now, const SiteListPage& page,
                                 std::span<const Key256> other_keys) {
  if (page.version <= version_) return;
  if (page.version != pending_version_) {
    if (page.version < pending_version_ && now - page_time_ < transfer_timeout) return;
    pending_version_ = page.version;
    pending_bytes_.clear();
    page_time_ = now;
  }
  if (page.offset != pending_bytes_.size()) return;
  page_time_ = now;
  pending_bytes_.insert(pending_bytes_.end(), page.bytes.begin(), page.bytes.end());
  if (!page.is_last && pending_bytes_.size() < max_site_list_size) return;
  std::optional<ClusterInfo> next =
      open_site_list(cluster_, std::exchange(pending_bytes_, {}), other_keys);
  pending_version_ = 0;
  if (!next || next->site_list_version <= version_) return;
  version_ = next->site_list_version;
  update_ = std::make_unique<ClusterInfo>(std::move(*next));
}

}  // namespace fogrelay::inline transport
