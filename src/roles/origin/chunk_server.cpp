#include "roles/origin/chunk_server.h"

#include "base/map_lookup.h"
#include "base/stripes.h"
#include "transport/origin_client.h"
#include "wire/stripe_packet.h"

namespace fogrelay::origin {
namespace {

constexpr Duration subscription_timeout = 3s;
// A repeated grant replaces a lost one before the key changes, and adds a staged generation.
constexpr Duration key_grant_interval = 1s;

// The newest ranges acknowledge the live chunks, so every page starts with them.
std::vector<SequenceRange> list_ranges_for_origin(const SequenceSet& set, SequenceNumber cursor) {
  std::vector<SequenceRange> ranges = to_newest_ranges(set, {});
  if (!cursor.is_set() || ranges.size() < max_status_range_count) return ranges;
  ranges.resize(max_status_range_count / 2);
  std::ranges::copy(to_newest_ranges(set, std::min(cursor, ranges.back().first)),
                    std::back_inserter(ranges));
  ranges.resize(std::min(ranges.size(), max_status_range_count));
  return ranges;
}

// Only a packager may read or change the timeline.
void remove_packager_claims(OriginPoll& poll) {
  poll.packager_token.reset();
  poll.timeline_cursor.reset();
}

OriginPoll remove_unproved_positions(const KeyRing& keys, OriginPoll poll) {
  if (!verify_catalog_mac(keys, poll.catalog_version, poll.catalog_mac)) poll.catalog_version = {};
  if (!verify_publication_proof(keys, poll.track_id,
                                {poll.latest_sequence, poll.key_id, poll.publication_mac})) {
    poll.latest_sequence = {};
  }
  return poll;
}

}  // namespace

ChunkServer::ChunkServer(const OriginConfig& config, Network& network, Random& random,
                         const ChunkLog& log, const CatalogStore& catalog,
                         const EpochClocks& clocks, ChunkServerOwner& owner)
    : config_{config},
      network_{network},
      log_{log},
      catalog_{catalog},
      clocks_{clocks},
      owner_{owner},
      channels_{config, {.accepts_clients = false}, network, *this, random} {}

void ChunkServer::push_chunks(TimePoint now, Audience audience,
                              const std::vector<const LoggedChunk*>& chunks) {
  std::vector<PeerIndex> peers;
  for (PeerIndex peer = 0; peer < clients_.size(); ++peer) {
    const auto entry = clients_[peer].find(chunks.front()->header.track_id);
    if (entry != clients_[peer].end() && entry->second.is_in_audience(now, audience)) {
      peers.push_back(peer);
      Subscription& subscription = entry->second;
      for (const LoggedChunk* chunk : chunks) {
        const std::uint32_t key_id = chunk->header.key_id;
        if (std::exchange(subscription.granted_key_id, key_id) != key_id ||
            now - subscription.grant_time >= key_grant_interval) {
          subscription.grant_time = now;
          send_content_keys(peer, chunk->header);
        }
      }
    }
  }
  const ChunkHeader& last = chunks.back()->header;
  const ProofStripe proof =
      make_proof_stripe(*config_.keys, last.track_id, last.sequence, last.key_id);
  network_.send_in_parallel(peers.size(), [&](std::size_t index, Network& network) {
    for (const LoggedChunk* chunk : chunks) {
      send_stripes(network, peers[index], *chunk, all_data_stripes_mask, false);
    }
    if (audience != Audience::origins) send_proof(network, peers[index], last, proof);
  });
}

void ChunkServer::push_records(TimePoint now, const IndexRequest& request) {
  for (PeerIndex peer = 0; peer < clients_.size(); ++peer) {
    const Subscription* subscription = find_value(clients_[peer], request.track_id);
    if (subscription != nullptr && now - subscription->poll_time <= subscription_timeout &&
        std::ranges::count(subscription->poll.index_requests, request.kind, &IndexRequest::kind) >
            0) {
      send_records(peer, request);
    }
  }
}

void ChunkServer::push_pending_records(TimePoint now, TrackId track_id) {
  for (PeerIndex peer = 0; peer < clients_.size(); ++peer) {
    const Subscription* subscription = find_value(clients_[peer], track_id);
    if (subscription != nullptr && subscription->is_in_audience(now, Audience::origins))
      send_pending_records(peer, subscription->poll);
  }
}

void ChunkServer::announce_status(TimePoint now, Audience audience,
                                  std::optional<TrackId> track_id) {
  for (PeerIndex peer = 0; peer < clients_.size(); ++peer) {
    bool needs_catalog = !track_id;
    Client& client = clients_[peer];
    const auto [first, end] =
        track_id ? client.equal_range(*track_id) : std::pair{client.begin(), client.end()};
    for (const auto& [id, subscription] : std::ranges::subrange{first, end}) {
      if (!subscription.is_in_audience(now, audience)) continue;
      if (std::exchange(needs_catalog, false)) send_catalog(peer, subscription.poll);
      send_status(now, peer, subscription.poll, false);
    }
  }
}

void ChunkServer::collect_metrics(TimePoint now, MetricSink& sink) const {
  const auto edge_count = std::ranges::count_if(clients_, [&](const Client& client) {
    return std::ranges::any_of(client, [&](const auto& entry) {
      return entry.second.is_in_audience(now, Audience::edges);
    });
  });
  sink.add_count("origin_edges", "Edges that follow this origin.", edge_count);
  sink.add_count("origin_fetches_total", "Repair and catch-up requests received.", fetch_count_);
}

bool ChunkServer::Subscription::is_in_audience(TimePoint now, Audience audience) const {
  if (now - poll_time > subscription_timeout) return false;
  if (audience == Audience::origins) return poll.kind == OriginClientKind::origin;
  return poll.kind == OriginClientKind::edge && (audience == Audience::edges || poll.needs_relay);
}

void ChunkServer::handle_open(TimePoint /*now*/, PeerIndex peer) {
  if (peer >= clients_.size()) clients_.resize(peer + 1);
}

void ChunkServer::handle_close(TimePoint now, PeerIndex peer) {
  clients_[peer] = {};
  std::erase_if(commitments_, [&](const auto& entry) {
    return now - entry.second.report_time >= get_hold_duration(config_.cluster->settings);
  });
}

void ChunkServer::handle_message(TimePoint now, PeerIndex peer, ByteView message) {
  auto decoded = decode_origin_message(message);
  if (!decoded) return;
  if (auto* poll = std::get_if<OriginPoll>(&*decoded)) {
    if (poll->kind != OriginClientKind::edge && !channels_.get_peer(peer).is_origin) return;
    if (poll->index_requests.size() > chain_kinds.size()) return;
    if (!poll->packager_token || poll->packager_token != config_.packager_token)
      remove_packager_claims(*poll);
    Client& client = clients_[peer];
    // A poll removes its expired neighbors, so that its cost does not grow with the tracks.
    const auto has_expired = [&](Client::iterator entry) {
      return entry != client.end() && now - entry->second.poll_time > subscription_timeout;
    };
    while (has_expired(client.begin())) client.erase(client.begin());
    for (auto entry = client.upper_bound(poll->track_id); has_expired(entry);)
      entry = client.erase(entry);
    client[poll->track_id].poll = *poll;
    client[poll->track_id].poll_time = now;
    if (poll->kind == OriginClientKind::edge)
      owner_.handle_edge_poll(now, remove_unproved_positions(*config_.keys, *poll));
    if (poll->balance) balances_.add_report(now, channels_.get_peer(peer).address, *poll->balance);
    if (poll->committed_rate)
      commitments_[channels_.get_peer(peer).address] = {*poll->committed_rate, now};
    if (poll->track_id == client.begin()->first) send_catalog(peer, *poll);
    for (const IndexRequest& request : poll->index_requests) send_records(peer, request);
    if (poll->kind == OriginClientKind::origin) send_pending_records(peer, *poll);
    send_status(now, peer, *poll, true);
  } else if (const auto* update = std::get_if<IndexUpdate>(&*decoded)) {
    owner_.handle_edge_records(now, *update);
  } else if (const auto* fetch = std::get_if<ChunkFetch>(&*decoded)) {
    handle_fetch(now, peer, *fetch);
  }
}

void ChunkServer::handle_fetch(TimePoint now, PeerIndex peer, const ChunkFetch& fetch) {
  ++fetch_count_;
  const Client& client = clients_[peer];
  const bool is_served =
      (!client.empty() && client.begin()->second.poll.kind != OriginClientKind::edge) ||
      owner_.get_status(now, fetch.track_id).role != OriginRole::recovering;
  const TrackLog& log = log_.get_track(fetch.track_id);
  const LoggedChunk* chunk = log.find_chunk(fetch.sequence);
  if (is_served && chunk != nullptr && may_fetch_chunk(now, peer, chunk->header)) {
    const ChunkHeader& header = chunk->header;
    send_content_keys(peer, header);
    send_stripes(network_, peer, *chunk, fetch.mask, true);
    // A proof before the first poll would make this process take its own epoch for a repeated one.
    if (!client.empty() && !channels_.get_peer(peer).is_origin &&
        header.sequence == log.get_published_sequence()) {
      send_proof(network_, peer, header,
                 make_proof_stripe(*config_.keys, header.track_id, header.sequence, header.key_id));
    }
  } else {
    channels_.send_message(peer,
                           encode_origin_message(FetchRefusal{fetch.sequence, fetch.track_id}));
  }
}

// A site gets twice what an edge requests, which allows for delays, and not the rest of the log.
bool ChunkServer::may_fetch_chunk(TimePoint now, PeerIndex peer, const ChunkHeader& header) const {
  const Client& client = clients_[peer];
  if (channels_.get_peer(peer).is_origin || header.sequence.get_index() == 0 ||
      (!client.empty() && client.begin()->second.poll.packager_token)) {
    return true;
  }
  const TrackLog& log = log_.get_track(header.track_id);
  auto successor = log.get_chunks().find(header.sequence);
  std::ranges::advance(successor, 2 * gap_window_size, log.get_chunks().end());
  if (successor == log.get_chunks().end() || successor->first >= log.get_published_sequence())
    return true;
  return clocks_.find_origin_time(successor->second.header) >=
         now - 2 * get_edge_history_duration(config_.cluster->settings);
}

void ChunkServer::send_content_keys(PeerIndex peer, const ChunkHeader& header) {
  if (channels_.get_peer(peer).is_origin) return;
  const KeyRing& ring = *config_.keys;
  ContentKeyGrant grant;
  for (const std::uint32_t key_id : {header.key_id, header.key_id + 1}) {
    grant.keys.push_back(ring.derive_content_key(header.track_id, key_id));
    const std::uint32_t staged_id = move_key_id(key_id, ring.get_newest_generation());
    if (staged_id != key_id)
      grant.keys.push_back(ring.derive_content_key(header.track_id, staged_id));
  }
  channels_.send_message(peer, encode_key_message(grant));
}

void ChunkServer::send_catalog(PeerIndex peer, const OriginPoll& poll) {
  CatalogUpdate update{catalog_.get_update(poll.catalog_version)};
  if (update.signed_catalog.empty()) return;
  for (const CatalogPage& page : catalog_.get_pages(poll.catalog_version))
    channels_.send_message(peer, encode_origin_message(page));
  update.version_mac = compute_catalog_mac(*config_.keys, catalog_.get_catalog().version);
  channels_.send_message(peer, encode_origin_message(std::move(update)));
}

void ChunkServer::send_records(PeerIndex peer, const IndexRequest& request) {
  IndexUpdate update = log_.get_index_log().get_index().make_update(
      request, channels_.get_peer(peer).get_message_limit());
  if (!update.signed_records.empty())
    channels_.send_message(peer, encode_origin_message(std::move(update)));
}

// The peer's head can be on another branch, so only an equal id shows that it has the ancestors.
void ChunkServer::send_pending_records(PeerIndex peer, const OriginPoll& poll) {
  std::vector<const SignedRecord*> records =
      log_.get_index_log().list_pending_records(poll.track_id);
  if (records.empty() || records.front()->id <= poll.head_id) return;
  records.erase(std::ranges::find(records, poll.head_id, &SignedRecord::id), records.end());
  while (!records.empty()) {
    IndexUpdate batch;
    while (!records.empty() && try_append_record(batch, *records.back(), max_message_size))
      records.pop_back();
    channels_.send_message(peer, encode_origin_message(PendingRecords{batch.signed_records}));
  }
}

void ChunkServer::send_status(TimePoint now, PeerIndex peer, const OriginPoll& poll,
                              bool is_reply) {
  OriginStatus status = poll.kind == OriginClientKind::reader
                            ? owner_.get_reader_status(now, poll.track_id)
                            : owner_.get_status(now, poll.track_id);
  if (is_reply) status.echoed_send_time = poll.send_time;
  if (const Commitment* commitment =
          poll.committed_rate ? nullptr
                              : find_value(commitments_, channels_.get_peer(peer).address);
      commitment != nullptr &&
      now - commitment->report_time < get_hold_duration(config_.cluster->settings)) {
    status.previous_committed_rate = commitment->rate;
    status.previous_commitment_age = now - commitment->report_time;
  }
  if (poll.balance) status.balance = balances_.get_sum(now);
  if (poll.timeline_cursor) status.wall_time = config_.get_wall_time(now);
  const IndexLog& index_log = log_.get_index_log();
  for (const IndexRequest& request : poll.index_requests) {
    status.checkpoints.push_back(
        index_log.get_index().get_chain(poll.track_id, request.kind).get_checkpoint());
  }
  const TrackLog& log = log_.get_track(poll.track_id);
  if (poll.kind != OriginClientKind::edge)
    status.track_ids =
        log_.list_track_ids(poll.track_id, clients_[peer][poll.track_id].track_cursor);
  if (poll.kind == OriginClientKind::origin) {
    status.head_id = index_log.get_head_id(poll.track_id);
    status.durable_head_id = index_log.get_durable_head_id(poll.track_id);
    status.stored_ranges = list_ranges_for_origin(log.get_durable_set(), poll.range_cursor);
    for (std::size_t index = 0; index < status.stored_ranges.size(); ++index) {
      const bool has_ended = log.has_epoch_ended(status.stored_ranges[index].first.get_epoch());
      status.ended_range_mask |= std::uint64_t{has_ended} << index;
    }
  } else if (poll.kind == OriginClientKind::reader) {
    status.is_track_removed = !log_.is_configured(poll.track_id);
    // A published chunk is durable on two origins, even while this one's disk is full.
    status.stored_ranges =
        to_newest_ranges(log.get_durable_set() + log.get_published_set(), poll.range_cursor);
  }
  if (poll.kind != OriginClientKind::origin) status.vote_mask.reset();
  if (poll.kind != OriginClientKind::edge) {
    // A start takes less of the message than two ranges.
    status.epoch_starts = log.list_epoch_starts(std::min(
        max_epoch_start_count, (max_status_range_count - status.stored_ranges.size()) / 2));
  }
  if (!status.codec_headers.empty() && (poll.kind != OriginClientKind::origin ||
                                        encode_origin_message(status).size() > max_message_size)) {
    status.codec_headers.clear();
  }
  channels_.send_message(peer, encode_origin_message(std::move(status)));
}

void ChunkServer::send_stripes(Network& network, PeerIndex peer, const LoggedChunk& chunk,
                               StripeMask mask, bool is_repair) const {
  const Peer& client = channels_.get_peer(peer);
  const std::size_t stripe_size = chunk.sealed_chunk.size() / data_stripe_count;
  for_each_stripe(mask & all_data_stripes_mask, [&](std::uint8_t index) {
    send_stripe(network, client.address, client.keys.tag_key, config_.cluster->settings,
                {.sequence = chunk.header.sequence,
                 .stripe_index = index,
                 .session_id = get_session_id(chunk.header.track_id),
                 .is_repair = is_repair,
                 .track_id = chunk.header.track_id},
                ByteView{chunk.sealed_chunk}.subspan(index * stripe_size, stripe_size),
                client.datagram_limit);
  });
}

void ChunkServer::send_proof(Network& network, PeerIndex peer, const ChunkHeader& header,
                             const ProofStripe& proof) const {
  const Peer& client = channels_.get_peer(peer);
  send_stripe(network, client.address, client.keys.tag_key, config_.cluster->settings,
              {.sequence = header.sequence,
               .stripe_index = proof_stripe_index,
               .session_id = get_session_id(header.track_id),
               .track_id = header.track_id},
              proof);
}

}  // namespace fogrelay::origin
