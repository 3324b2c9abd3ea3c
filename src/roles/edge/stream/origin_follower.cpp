#include "roles/edge/stream/origin_follower.h"

#include <algorithm>
#include <utility>

#include "base/map_lookup.h"

namespace fogrelay::edge {
namespace {

constexpr Duration poll_interval = 100ms;
// With more tracks, each is polled only once its status is this old. The origin pushes chunks and
// records, so a poll replaces a lost one. See journal/polls-with-many-tracks.md.
constexpr std::size_t max_polled_track_count = 16;
constexpr Duration max_status_age = 450ms;
constexpr Duration paging_interval = 10ms;
// In one round of polls. A new edge copies up to 160,000 records, and must serve meanwhile.
constexpr std::size_t max_paging_track_count = 4;
constexpr Duration answer_timeout = 1s;
constexpr Duration leader_silence_timeout = 300ms;
// A download that takes longer than this is no longer considered to be in flight.
constexpr Duration download_timeout = 750ms;
constexpr Duration push_arrival_delay = 3ms;
constexpr std::size_t max_remembered_count = 1024;  // Ranges of received chunks.

// An origin that has lost the others is as stale as one that does not answer.
TimePoint get_quorum_time(const OriginLink& link) {
  return link.answered_time - link.status.isolation_duration;
}

// True if the origin has recently answered for the track, in its present process and epoch.
bool has_current_status(TimePoint now, const OriginLink& link, TrackId track_id) {
  const OriginStatus* status = link.find_track_status(track_id);
  return status != nullptr && link.is_responsive(now) &&
         link.status_generation == link.channel.get_generation() &&
         status->epoch == link.status.epoch && status->role == link.status.role &&
         link.status.origin_time - status->origin_time < max_status_age;
}

}  // namespace

OriginFollower::OriginFollower(const ClusterInfo& cluster, const std::vector<Address>& origins,
                               const ClientIdentity& identity, Network& network,
                               ChunkListener& listener, TimePoint now)
    : history_duration_{get_edge_history_duration(cluster.settings)},
      listener_{listener},
      keys_{identity.keys},
      client_{origins, identity, network, *this},
      poll_time_{now},
      tracks_{{cluster.initial_track_id, {}}} {}

bool OriginFollower::handle_datagram(TimePoint now, const Address& source, ByteView datagram) {
  if (!client_.is_origin(source)) return false;
  client_.handle_datagram(now, source, datagram);
  if (!has_caught_up_ && now - answered_time_ < answer_timeout) {
    has_caught_up_ = client_.count_downloads_before(infinite_future) == 0;
  }
  return true;
}

void OriginFollower::handle_timeout(TimePoint now) {
  client_.handle_timeout(now);
  if (now >= std::min(poll_time_, paging_time_)) send_polls(now);
}

TimePoint OriginFollower::get_next_timeout() const {
  return std::min({poll_time_, paging_time_, client_.get_next_timeout()});
}

bool OriginFollower::is_current(TimePoint now) const {
  return has_caught_up_ && now - answered_time_ < answer_timeout &&
         client_.count_downloads_before(now - download_timeout) == 0;
}

Duration OriginFollower::get_clock_uncertainty(TimePoint now, std::uint32_t epoch) const {
  const std::vector<ClockReading> readings = client_.get_clocks().get_readings(now);
  const auto reading = std::ranges::find(readings, epoch, &ClockReading::epoch);
  // Without a reading, handle_chunk assumes an age of up to poll_interval.
  return reading == readings.end() ? poll_interval : std::min(reading->uncertainty, answer_timeout);
}

bool OriginFollower::lacks_records(TrackId track_id) const {
  return std::ranges::any_of(chain_kinds, [&](ChainKind kind) {
    return index_.get_chain(track_id, kind).find_missing_id().is_set();
  });
}

std::set<TrackId> OriginFollower::select_paging_tracks() {
  std::set<TrackId> track_ids;
  auto entry = tracks_.upper_bound(paging_cursor_);
  for (std::size_t count = tracks_.size(); count > 0 && track_ids.size() < max_paging_track_count;
       --count, ++entry) {
    if (entry == tracks_.end()) entry = tracks_.begin();
    if (lacks_records(entry->first) || index_.get_chain(entry->first).get_records().empty())
      track_ids.insert(paging_cursor_ = entry->first);
  }
  return track_ids;
}

void OriginFollower::send_polls(TimePoint now) {
  const std::set<TrackId> paging_ids = select_paging_tracks();
  const bool polls_all = now >= poll_time_ || paging_ids.size() == tracks_.size();
  if (polls_all) poll_time_ = now + poll_interval;
  paging_time_ = infinite_future;
  const std::vector<OriginLink>& links = client_.get_links();
  const auto is_heard = [&](const OriginLink& link) {
    return link.status.role != OriginRole::recovering &&
           now - get_quorum_time(link) <
               leader_silence_timeout + link.round_trip_time.value_or(0us);
  };
  bool has_source = std::ranges::any_of(links, [&](const OriginLink& link) {
    return is_heard(link) && link.status.role == OriginRole::leader && link.status.epoch == epoch_;
  });
  for (std::size_t index = 0; index < links.size(); ++index) {
    const bool needs_relay =
        !has_source && is_heard(links[index]) && links[index].status.epoch == epoch_;
    has_source |= needs_relay;
    for (const auto& [track_id, track] : tracks_) {
      const bool is_paging = paging_ids.contains(track_id);
      // The poll of the first track asks for the catalog.
      const bool is_due = tracks_.size() <= max_polled_track_count || needs_relay ||
                          track_id == tracks_.begin()->first || track.lacks_span ||
                          !has_current_status(now, links[index], track_id);
      if (!is_paging && !(polls_all && is_due)) continue;
      const bool requests_all = is_paging || (!index_.get_chain(track_id).get_records().empty() &&
                                              !lacks_records(track_id));
      const PublicationProof proof = client_.get_publication_proof(track_id);
      OriginPoll poll{.kind = OriginClientKind::edge,
                      .needs_relay = needs_relay,
                      .latest_sequence = proof.sequence,
                      .key_id = proof.key_id,
                      .track_id = track_id,
                      .index_requests = {index_.make_request(
                          track_id, requests_all ? SequenceNumber{} : live_position)}};
      poll.publication_mac = proof.mac;
      if (const ProgramChoice* choice = find_value(program_choices_, track_id)) {
        poll.input_programs = choice->program_numbers;
        poll.input_stream_name = choice->stream_name;
        poll.input_mean_rate = choice->mean_rate;
      }
      listener_.prepare_poll(poll);
      client_.send_poll(now, index, poll);
    }
  }
}

void OriginFollower::add_catalog_tracks(TimePoint now) {
  for (const CatalogStream& stream : get_catalog_store().get_catalog().streams) {
    // The players of a stopped rendition must play or log its last chunks.
    for (const auto* renditions : {&stream.renditions, &stream.stopped_renditions}) {
      for (const CatalogTrack& rendition : *renditions) {
        if (tracks_.try_emplace(rendition.id).second) poll_time_ = now;
      }
    }
  }
}

// Only the catalog of the leader's epoch says which rendition `status.track_id` denotes.
void OriginFollower::record_input_programs(const OriginStatus& status) {
  const Catalog& catalog = get_catalog_store().get_catalog();
  if (status.input_programs.empty() || status.role != OriginRole::leader ||
      catalog.version.get_epoch() != status.epoch)
    return;
  const CatalogStream* stream = find_stream_of_track(catalog, status.track_id);
  const CatalogTrack* rendition = find_track(catalog, status.track_id);
  if (stream == nullptr || rendition == nullptr) return;
  const ProgramChoice choice{status.input_programs, stream->name, rendition->mean_rate};
  if (std::exchange(program_choices_[status.track_id], choice) != choice && save_program_choices_)
    save_program_choices_(program_choices_);
}

void OriginFollower::handle_index_update(TimePoint now, const IndexUpdate& update) {
  if (!index_.apply_update(update, keys_.get_origin_keys(), save_record_)) return;
  // A new packager serves nothing until it has all pages.
  if (lacks_records(update.track_id)) paging_time_ = std::min(paging_time_, now + paging_interval);
  listener_.handle_index_change(now);
}

void OriginFollower::exchange_index(TimePoint now, std::size_t link_index,
                                    const OriginStatus& status) {
  for (std::size_t index = 0; index < std::min(status.checkpoints.size(), chain_kinds.size());
       ++index) {
    const IndexRequest request{status.track_id, chain_kinds[index],
                               status.checkpoints[index].record_id};
    index_.add_checkpoint(request.track_id, request.kind, status.checkpoints[index]);
    IndexUpdate update = index_.make_update(request, max_message_size);
    if (!update.signed_records.empty()) client_.send_records(now, link_index, std::move(update));
  }
}

void OriginFollower::handle_status(TimePoint now, std::size_t link_index,
                                   const OriginStatus& status) {
  exchange_index(now, link_index, status);
  if (status.role == OriginRole::recovering) return;
  epoch_ = std::max(epoch_, status.epoch);
  const TimePoint quorum_time = get_quorum_time(client_.get_links()[link_index]);
  if (status.isolation_duration < leader_silence_timeout) source_index_ = link_index;
  add_catalog_tracks(now);
  record_input_programs(status);
  listener_.handle_status(now, status);
  if (now - answered_time_ >= answer_timeout) has_caught_up_ = false;
  answered_time_ = std::max(answered_time_, quorum_time);
  // A new leader may still publish the chunks that it has inherited.
  if (status.role == OriginRole::leader && status.epoch == epoch_ && status.chain_end &&
      status.chain_end->sequence == status.published_sequence) {
    confirmation_time_ = std::max(confirmation_time_, quorum_time);
  }
  const SequenceNumber latest = tracks_.at(status.track_id).latest_header.sequence;
  if (status.published_sequence <= latest) return;
  // The chunks of a short outage may be about to miss their deadline, so they do not wait for the
  // newest one to name them.
  const bool is_short_gap = status.published_sequence.value - latest.value <= gap_window_size;
  for (SequenceNumber sequence = is_short_gap ? latest.get_next() : status.published_sequence;
       sequence <= status.published_sequence; sequence = sequence.get_next()) {
    client_.request_chunk(
        now, {{status.track_id, sequence}, link_index, push_arrival_delay, history_duration_});
  }
}

bool OriginFollower::needs_chunk(ChunkId chunk_id) const {
  const auto [track_id, sequence] = chunk_id;
  const Track& track = tracks_.at(track_id);
  return sequence > track.latest_header.sequence ||
         (sequence > track.forgotten_sequence &&
          !boost::icl::contains(track.received_sequences, sequence.value));
}

bool OriginFollower::is_indexed(const ChunkHeader& header) const {
  const RecordChain& spans = index_.get_chain(header.track_id);
  const IndexRecord* span = spans.find_newest_record();
  return span != nullptr && (header.sequence < span->first_sequence ||
                             header.sequence <= spans.get_checkpoint().sequence);
}

void OriginFollower::handle_chunk(TimePoint now, const ChunkHeader& header, Bytes sealed_chunk) {
  index_.add_chunk(header.track_id, header.sequence, header.key_id);
  // Its span record was lost, and may end the match. The next poll fetches the record and the
  // chunk.
  Track& track = tracks_.at(header.track_id);
  track.lacks_span = !is_indexed(header);
  if (track.lacks_span) {
    poll_time_ = std::min(poll_time_, now + paging_interval);
    return;
  }
  auto& received_sequences = track.received_sequences;
  received_sequences += header.sequence.value;
  if (received_sequences.iterative_size() > max_remembered_count) {
    track.forgotten_sequence = {boost::icl::last(*received_sequences.begin())};
    received_sequences.erase(received_sequences.begin());
  }
  const bool is_latest = header.sequence > track.latest_header.sequence;
  const std::uint32_t epoch = header.sequence.get_epoch();
  if (is_latest) track.latest_header = header;
  std::optional<TimePoint> origin_time = client_.get_clocks().find_origin_time(header);
  // The announcement of a new epoch can be lost. The next poll then supplies its clock.
  // The origins no longer have the clock of an epoch that ended long ago.
  if (!origin_time && epoch < epoch_) origin_time = now - history_duration_;
  if (!origin_time && is_latest) origin_time = now - track.latest_age;
  if (!origin_time) return;
  const Duration age = std::max(now - *origin_time, 0us);
  if (is_latest) track.latest_age = std::min(age, poll_interval);
  confirmation_time_ = std::max(confirmation_time_, now - age);
  if (age < history_duration_) request_predecessors(now, header, history_duration_ - age);
  if (age < history_duration_ || is_latest) {
    listener_.handle_chunk(now, header, now - age, std::move(sealed_chunk));
  } else {
    listener_.handle_expired_chunk(header);
  }
}

// Indices are consecutive within an epoch, so a gap is fetched a window at a time.
void OriginFollower::request_predecessors(TimePoint now, const ChunkHeader& header,
                                          Duration lifetime) {
  const SequenceNumber predecessor = header.predecessor;
  const std::uint32_t window_size = std::min(gap_window_size - 1, predecessor.get_index()) + 1;
  for (std::uint32_t distance = 0; distance < window_size; ++distance) {
    const ChunkId chunk_id{header.track_id, {predecessor.value - distance}};
    if (!needs_chunk(chunk_id)) break;
    client_.request_chunk(now, {chunk_id, source_index_, 0us, lifetime});
  }
}

}  // namespace fogrelay::edge
