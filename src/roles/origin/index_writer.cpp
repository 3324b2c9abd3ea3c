#include "roles/origin/index_writer.h"

#include "base/invariant.h"
#include "wire/stream_access.h"

namespace fogrelay::origin {
namespace {

bool is_stopped(const Catalog& catalog, TrackId track_id) {
  return std::ranges::any_of(catalog.streams, [&](const CatalogStream& stream) {
    return std::ranges::count(stream.stopped_renditions, track_id, &CatalogTrack::id) > 0;
  });
}

}  // namespace

IndexWriter::IndexWriter(const OriginConfig& config, ChunkLog& log, ChunkServer& server,
                         const OriginClient& peers, TrackId track_id, std::uint32_t epoch)
    : config_{config},
      log_{log},
      server_{server},
      peers_{peers},
      track_id_{track_id},
      last_id_{RecordId::from_parts(epoch, 0)} {
  const TrackLog& track = log.get_track(track_id);
  if (const IndexRecord* span = track.find_last_span(config.cluster->settings)) span_ = *span;
  inherited_end_ = track.find_chain_end(config.cluster->settings);
}

SignedRecord IndexWriter::create_record(SequenceNumber predecessor, IndexRecord record) {
  record.track_id = track_id_;
  record.id = last_id_ = last_id_.get_next();
  record.first_sequence =
      std::max(predecessor.get_next(), SequenceNumber::from_parts(last_id_.get_epoch(), 0));
  return sign_record(std::move(record),
                     derive_signing_key(config_.keys->get_active().signing_seed.value()));
}

MatchId IndexWriter::get_current_match(const std::string& stream_name) const {
  MatchId match = log_.get_index_log().get_index().get_match(derive_stream_id(stream_name));
  // Another server's controls may undo a migrated break.
  if (config_.matches->has_assigned_serial(stream_name) || !*config_.is_catching_up)
    match.serial = std::max(match.serial, config_.matches->get_match(stream_name).serial);
  if (span_.match.stream_id == match.stream_id)
    match.serial = std::max(match.serial, span_.match.serial);
  return match;
}

const IndexRecord* IndexWriter::find_inherited_span(const ChunkHeader& header) const {
  const RecordChain& chain = log_.get_index_log().get_index().get_chain(track_id_);
  const IndexRecord* span = &span_;
  if (span->first_sequence > header.sequence) {
    const auto entry = chain.find_entry(header.sequence);
    if (entry == chain.get_records().end()) return nullptr;
    span = &entry->second;
  }
  return span->id.get_epoch() == header.sequence.get_epoch() && span->key_id == header.key_id
             ? span
             : nullptr;
}

void IndexWriter::add_sealed_chunk(const MatchId& match, std::uint32_t key_id) {
  check_invariant(key_id != sealed_key_id_ || match == sealed_match_,
                  "a key seals the chunks of one serial");
  sealed_key_id_ = key_id;
  sealed_match_ = match;
}

void IndexWriter::update_span(TimePoint now, SequenceNumber predecessor, const MatchId& match,
                              std::uint32_t key_id) {
  check_invariant(match.stream_id != span_.match.stream_id || match.serial >= span_.match.serial,
                  "a stream's serial never decreases");
  const std::uint32_t epoch = last_id_.get_epoch();
  const Generation generation = config_.keys->get_phase().active;
  const bool has_stopped = is_stopped(peers_.get_catalog_store().get_catalog(), track_id_);
  const SequenceNumber last_earlier = log_.get_track(track_id_).find_last_before(epoch);
  const bool has_recovered_chunk = last_earlier > inherited_end_;
  if (span_.id.get_epoch() == epoch && span_.match == match && span_.key_id == key_id &&
      span_.is_stopped == has_stopped && span_generation_ == generation && !has_recovered_chunk) {
    return;
  }
  inherited_end_ = std::max(inherited_end_, last_earlier);
  const SignedRecord& record = pending_spans_.emplace_back(create_record(
      predecessor, {.previous_id = span_.id,
                    .predecessor = predecessor,
                    .wall_time = config_.get_wall_time(now),
                    .match = match,
                    .key_id = key_id,
                    .is_stopped = has_stopped,
                    .recovered_sequence = has_recovered_chunk ? last_earlier : SequenceNumber{},
                    .previous_hash = log_.get_index_log().find_span_hash(track_id_, span_.id)}));
  span_ = static_cast<const IndexRecord&>(record);
  span_generation_ = generation;
  log_.add_record(record, RecordState::pending);
  server_.push_pending_records(now, track_id_);
}

bool IndexWriter::is_span_durable_on_quorum() const {
  const RecordId id = pending_spans_.front().id;
  const std::vector<OriginLink>& peers = peers_.get_links();
  const auto replica_count = std::ranges::count_if(peers, [&](const OriginLink& peer) {
    const OriginStatus* status = peer.find_track_status(track_id_);
    return status != nullptr && status->epoch == id.get_epoch() && status->durable_head_id >= id;
  });
  const bool is_durable = log_.get_index_log().get_durable_head_id(track_id_) >= id;
  return replica_count + (is_durable ? 1 : 0) >= (peers.empty() ? 1 : 2);
}

void IndexWriter::commit_span(TimePoint now) {
  const IndexRequest request{track_id_, ChainKind::span, get_newest_id(ChainKind::span)};
  log_.add_record(std::move(pending_spans_.front()), RecordState::committed);
  pending_spans_.pop_front();
  add_publication(log_.get_track(track_id_).get_published_sequence());
  server_.push_records(now, request);
}

void IndexWriter::add_input_record(TimePoint now, SequenceNumber predecessor, IndexRecord record) {
  record.previous_id = get_newest_id(record.kind);
  const IndexRequest request{track_id_, record.kind, record.previous_id};
  log_.add_record(create_record(predecessor, std::move(record)), RecordState::committed);
  server_.push_records(now, request);
}

void IndexWriter::add_publication(SequenceNumber sequence) {
  log_.add_checkpoint(track_id_, ChainKind::span, {get_newest_id(ChainKind::span), sequence});
}

RecordId IndexWriter::get_newest_id(ChainKind kind) const {
  return log_.get_index_log().get_index().get_chain(track_id_, kind).get_checkpoint().record_id;
}

}  // namespace fogrelay::origin
