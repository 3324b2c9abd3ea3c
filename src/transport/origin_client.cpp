#include "transport/origin_client.h"

#include <algorithm>
#include <utility>

#include "base/stripes.h"

namespace fogrelay::inline transport {
namespace {

// A chunk's stripes are sent back to back, so this much silence means that the rest is lost.
constexpr Duration reordering_timeout = 2ms;
constexpr Duration min_retry_interval = 8ms;
constexpr Duration max_retry_interval = 200ms;
// Assumed until a link has a sample.
constexpr Duration initial_round_trip_time = 300ms;
constexpr Duration max_round_trip_time = 2s;
constexpr std::uint32_t attempts_per_link = 2;
constexpr Duration pushed_chunk_lifetime = 3s;
constexpr std::size_t max_download_count = 1024;
// An announcement may have waited in a queue for an unknown time.
constexpr Duration announcement_uncertainty = 200ms;

}  // namespace

OriginClient::OriginClient(const std::vector<Address>& origins, const ClientIdentity& identity,
                           Network& network, OriginClientListener& listener)
    : identity_{identity},
      keys_{identity.keys},
      needs_content_keys_{!identity.is_origin()},
      listener_{listener} {
  for (const Address& address : origins) {
    links_.push_back({.channel = ChannelClient{identity, network, address, ServerKind::origin}});
  }
}

void OriginClient::replace_origins(const std::vector<Address>& origins) {
  for (OriginLink& link : links_) {
    if (std::ranges::count(origins, link.channel.get_server_address()) > 0) continue;
    const auto address = std::ranges::find_if_not(
        origins, [this](const Address& candidate) { return is_origin(candidate); });
    if (address == origins.end()) return;
    link.channel.close_channel();
    link = {.channel = {identity_, link.channel.get_network(), *address, ServerKind::origin}};
  }
}

bool OriginClient::is_origin(const Address& source) const {
  return std::ranges::any_of(
      links_, [&](const OriginLink& link) { return link.channel.get_server_address() == source; });
}

bool OriginClient::handle_datagram(TimePoint now, const Address& source, ByteView datagram) {
  const auto link = std::ranges::find_if(links_, [&](const OriginLink& candidate) {
    return candidate.channel.get_server_address() == source;
  });
  if (link == links_.end()) return false;
  const auto link_index = static_cast<std::size_t>(link - links_.begin());
  if (is_stripe_packet(datagram)) {
    if (const auto stripe = receive_stripe(*link, datagram))
      handle_stripe(now, link_index, *stripe);
    return true;
  }
  const auto plaintext = link->channel.handle_datagram(now, datagram);
  if (const auto key_message = plaintext ? decode_key_message(*plaintext) : std::nullopt) {
    if (const auto* grant = std::get_if<ContentKeyGrant>(&*key_message)) {
      for (const ContentKey& key : grant->keys) content_keys_.add_key(key);
    }
    return true;
  }
  auto message = plaintext ? decode_origin_message(*plaintext) : std::nullopt;
  if (!message) return false;
  if (auto* status = std::get_if<OriginStatus>(&*message)) {
    handle_status(now, link_index, std::move(*status));
  } else if (const auto* refusal = std::get_if<FetchRefusal>(&*message)) {
    const auto entry = downloads_.find({refusal->track_id, refusal->sequence});
    if (entry != downloads_.end()) handle_refusal(now, link_index, entry->second);
  } else if (const auto* page = std::get_if<CatalogPage>(&*message)) {
    catalog_.add_page(*page);
  } else if (const auto* update = std::get_if<CatalogUpdate>(&*message)) {
    const SequenceNumber previous_version = catalog_.get_catalog().version;
    catalog_.update_catalog(update->signed_catalog, keys_);
    if (catalog_.get_catalog().version != previous_version) catalog_mac_ = update->version_mac;
  } else if (const auto* index_update = std::get_if<IndexUpdate>(&*message)) {
    listener_.handle_index_update(now, *index_update);
  } else if (const auto* records = std::get_if<PendingRecords>(&*message)) {
    listener_.handle_pending_records(now, *records);
  }
  return true;
}

void OriginClient::handle_timeout(TimePoint now) {
  if (now < next_timeout_) return;
  next_timeout_ = infinite_future;
  std::erase_if(downloads_, [&](const auto& entry) { return now >= entry.second.expiry_time; });
  for (auto& [chunk_id, download] : downloads_) {
    if (now >= download.request_time) send_request(now, chunk_id, download);
    next_timeout_ = std::min(next_timeout_, download.request_time);
  }
}

void OriginClient::send_poll(TimePoint now, std::size_t link_index, OriginPoll poll) {
  poll.send_time = now.time_since_epoch();
  poll.catalog_version = catalog_.get_catalog().version;
  poll.catalog_mac = catalog_mac_;
  links_[link_index].tracks.try_emplace(poll.track_id,
                                        OriginLink::Track{StripeReceiver{poll.track_id}});
  links_[link_index].channel.send_message(now, encode_origin_message(poll));
}

void OriginClient::send_records(TimePoint now, std::size_t link_index, IndexUpdate update) {
  links_[link_index].channel.send_message(now, encode_origin_message(std::move(update)));
}

void OriginClient::request_chunk(TimePoint now, const ChunkRequest& request) {
  if (downloads_.size() >= max_download_count || downloads_.contains(request.chunk_id) ||
      !listener_.needs_chunk(request.chunk_id)) {
    return;
  }
  Download& download = downloads_[request.chunk_id];
  download.receiver = StripeReceiver{request.chunk_id.track_id};
  download.receiver.add_reference(request.chunk_id.sequence);
  download.link_index = request.link_index;
  download.start_time = now;
  download.expiry_time = now + request.lifetime;
  schedule_request(download, now + request.delay);
}

void OriginClient::close_channels() {
  for (OriginLink& link : links_) link.channel.close_channel();
}

std::size_t OriginClient::count_downloads_before(TimePoint time) const {
  return static_cast<std::size_t>(std::ranges::count_if(downloads_, [&](const auto& entry) {
    return entry.second.start_time < time && !entry.second.is_unavailable;
  }));
}

bool OriginClient::is_downloading(ChunkId chunk_id) const {
  const auto entry = downloads_.find(chunk_id);
  return entry != downloads_.end() && !entry->second.is_unavailable;
}

std::size_t OriginClient::get_download_count(TrackId track_id) const {
  return static_cast<std::size_t>(std::distance(downloads_.lower_bound({track_id, {}}),
                                                downloads_.upper_bound({track_id, {UINT64_MAX}})));
}

PublicationProof OriginClient::get_publication_proof(TrackId track_id) const {
  const auto entry = publication_proofs_.find(track_id);
  return entry != publication_proofs_.end() ? entry->second : PublicationProof{};
}

void OriginClient::schedule_request(Download& download, TimePoint time) {
  download.request_time = time;
  next_timeout_ = std::min(next_timeout_, time);
}

void OriginClient::send_request(TimePoint now, ChunkId chunk_id, Download& download) {
  const bool has_link_failed =
      !links_[download.link_index].is_responsive(now) ||
      (download.attempt_count > 0 && download.attempt_count % attempts_per_link == 0);
  if (has_link_failed) {
    download.link_index = find_next_link(now, download).value_or(download.link_index);
  }
  OriginLink& link = links_[download.link_index];
  if (link.channel.is_established()) {
    const ChunkFetch fetch{chunk_id.sequence, all_data_stripes_mask & ~download.received_mask,
                           chunk_id.track_id};
    link.channel.send_message(now, encode_origin_message(fetch));
  }
  const Duration backoff = min_retry_interval * (1 << std::min(download.attempt_count++, 8U));
  download.request_time = now + scale_duration(link.round_trip_time.value_or(0us), 1.25) +
                          std::min(backoff, max_retry_interval);
}

std::optional<std::size_t> OriginClient::find_next_link(TimePoint now,
                                                        const Download& download) const {
  for (std::size_t step = 1; step <= links_.size(); ++step) {
    const std::size_t index = (download.link_index + step) % links_.size();
    if (links_[index].is_responsive(now) && (download.refusal_mask >> index & 1) == 0) return index;
  }
  return std::nullopt;
}

void OriginClient::handle_status(TimePoint now, std::size_t link_index, OriginStatus status) {
  OriginLink& link = links_[link_index];
  Duration transit_time = link.round_trip_time.value_or(0us) / 2;
  Duration uncertainty = transit_time + announcement_uncertainty;
  if (status.echoed_send_time) {
    const TimePoint send_time = std::min(now, TimePoint{*status.echoed_send_time});
    link.answered_time = std::max(link.answered_time, send_time);
    uncertainty = (now - send_time) / 2;
    // The poll may have waited for a handshake. A longer estimate would expire chunks early.
    transit_time =
        std::min(uncertainty, link.round_trip_time.value_or(initial_round_trip_time) / 2);
    // Falls at once and rises slowly, so that a pause or a handshake does not delay repairs.
    const Duration sample = std::min(now - send_time, max_round_trip_time);
    link.round_trip_time =
        std::min(sample, (link.round_trip_time.value_or(initial_round_trip_time) * 7 + sample) / 8);
    link.min_round_trip_time = std::min(link.min_round_trip_time, sample);
  }
  for (ClockReading reading : status.clocks) {
    reading.uncertainty += uncertainty;
    clocks_.add_reading(now - transit_time, reading);
  }
  // A restarted origin has a new clock, and a new channel generation.
  const std::uint32_t generation = link.channel.get_generation();
  if (std::exchange(link.status_generation, generation) != generation) {
    link.status = {};
    for (auto& [track_id, track] : link.tracks) track.status.reset();
  }
  const auto entry = link.tracks.find(status.track_id);
  if (entry == link.tracks.end()) return;
  OriginLink::Track& track = entry->second;
  if (track.status && status.origin_time < track.status->origin_time) return;
  if (status.origin_time >= link.status.origin_time) link.status = status;
  track.receiver.add_reference(std::max(status.published_sequence, status.sealed_sequence));
  track.status = std::move(status);
  listener_.handle_status(now, link_index, *track.status);
}

void OriginClient::handle_refusal(TimePoint now, std::size_t link_index, Download& download) {
  download.refusal_mask |= 1U << link_index;
  if (link_index != download.link_index) return;
  download.attempt_count = 0;
  std::optional<std::size_t> next_link = find_next_link(now, download);
  schedule_request(download, next_link ? now : now + max_retry_interval);
  if (!next_link) {
    download.is_unavailable = true;
    download.refusal_mask = 0;
    next_link = find_next_link(now, download);
  }
  download.link_index = next_link.value_or(link_index);
}

std::optional<Stripe> OriginClient::receive_stripe(OriginLink& link, ByteView datagram) {
  const auto packet = parse_stripe_packet(datagram);
  if (!packet || !link.channel.has_keys() || packet->header.stripe_index > proof_stripe_index) {
    return std::nullopt;
  }
  const Key128& tag_key = link.channel.get_keys().tag_key;
  const auto has_session_of = [&](TrackId track_id) {
    return packet->header.session_id == get_session_id(track_id);
  };
  // The session id is the low byte of the track id.
  for (unsigned id = packet->header.session_id; id <= UINT16_MAX;) {
    const auto entry = link.tracks.lower_bound({static_cast<std::uint16_t>(id)});
    if (entry == link.tracks.end()) break;
    if (has_session_of(entry->first)) {
      if (auto stripe = entry->second.receiver.receive_packet(*packet, tag_key)) return stripe;
    }
    id = entry->first.value + 1U +
         static_cast<std::uint8_t>(packet->header.session_id - entry->first.value - 1U);
  }
  for (auto& [chunk_id, download] : downloads_) {
    if (!has_session_of(chunk_id.track_id) ||
        static_cast<std::uint16_t>(chunk_id.sequence.value - packet->header.sequence.value) != 0) {
      continue;
    }
    if (auto stripe = download.receiver.receive_packet(*packet, tag_key)) return stripe;
  }
  return std::nullopt;
}

void OriginClient::handle_stripe(TimePoint now, std::size_t link_index, const Stripe& stripe) {
  const ChunkId chunk_id{stripe.header.track_id, stripe.header.sequence};
  if (stripe.header.stripe_index == proof_stripe_index) {
    const auto proof = parse_proof_stripe(chunk_id.sequence, stripe.data);
    PublicationProof& newest_proof = publication_proofs_[chunk_id.track_id];
    if (proof && proof->sequence >= newest_proof.sequence) newest_proof = *proof;
    return;
  }
  request_chunk(now, {chunk_id, link_index, reordering_timeout, pushed_chunk_lifetime});
  const auto entry = downloads_.find(chunk_id);
  if (entry == downloads_.end()) return;
  Download& download = entry->second;
  if (download.received_mask == 0)
    download.sealed_chunk.resize(stripe.data.size() * data_stripe_count);
  const StripeMask stripe_bit = 1U << stripe.header.stripe_index;
  if ((download.received_mask & stripe_bit) != 0 ||
      download.sealed_chunk.size() != stripe.data.size() * data_stripe_count) {
    return;
  }
  copy_bytes(stripe.data, &download.sealed_chunk[stripe.data.size() * stripe.header.stripe_index]);
  download.received_mask |= stripe_bit;
  download.link_index = link_index;
  download.attempt_count = 0;
  if (download.received_mask != all_data_stripes_mask) {
    schedule_request(download, now + reordering_timeout);
    return;
  }
  const auto header = parse_chunk_header(download.sealed_chunk);
  if (!header || ChunkId{header->track_id, header->sequence} != chunk_id ||
      !verify_chunk(download.sealed_chunk, keys_.get_chunk_key(header->key_id))) {
    download.received_mask = 0;
    handle_refusal(now, link_index, download);
    return;
  }
  if (needs_content_keys_ && content_keys_.find_key(header->track_id, header->key_id) == nullptr) {
    download.received_mask &= ~stripe_bit;  // The reply to a fetch repeats the ContentKeyGrant.
    return schedule_request(download, now + reordering_timeout);
  }
  Bytes sealed_chunk = std::move(download.sealed_chunk);
  downloads_.erase(entry);
  if (downloads_.empty()) next_timeout_ = infinite_future;
  if (listener_.needs_chunk(chunk_id))
    listener_.handle_chunk(now, *header, std::move(sealed_chunk));
}

}  // namespace fogrelay::inline transport
