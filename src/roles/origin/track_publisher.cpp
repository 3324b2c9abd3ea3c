#include "roles/origin/track_publisher.h"

#include <algorithm>

#include "policy/capacity.h"
#include "wire/coding/object_record.h"

namespace fogrelay::origin {
namespace {

Duration get_chunk_duration_limit(const OriginConfig& config, const TrackConfig& track) {
  const bool is_lower_rendition = std::ranges::any_of(config.tracks, [&](const TrackConfig& other) {
    return other.stream_name == track.stream_name &&
           other.contract.mean_rate > track.contract.mean_rate;
  });
  const Settings& settings = config.cluster->settings;
  return is_lower_rendition ? get_lower_chunk_duration_limit(settings)
                            : settings.max_chunk_duration;
}

// When the content key of chain.front() came into use, or infinite_past if that is unknown.
TimePoint find_key_start_time(const std::vector<ChainLink>& chain, const EpochClocks& clocks) {
  const ChunkHeader* first = &chain.front().chunk->header;
  bool has_earlier_key = false;
  for (const ChainLink& link : chain) {
    has_earlier_key = link.chunk != nullptr && link.chunk->header.key_id != first->key_id;
    if (link.chunk == nullptr || has_earlier_key) break;
    first = &link.chunk->header;
  }
  if (!has_earlier_key && first->predecessor.is_set()) return infinite_past;
  return clocks.find_origin_time(*first).value_or(infinite_past);
}

}  // namespace

TrackPublisher::TrackPublisher(PublisherServices services, const TrackConfig& track, TimePoint now)
    : services_{services},
      settings_{services.config.cluster->settings},
      input_{services.config, track, *this, now},
      sealer_{services.config} {}

void TrackPublisher::handle_live_input(TimePoint arrival_time, const InputData& input) {
  if (!term_) return;
  term_->chunker.handle_timeout(arrival_time, draft_handler_);
  for (IndexRecord& record : services_.timeline.add_input(
           services_.config.get_wall_time(arrival_time), input_.get_track().id, input)) {
    term_->index_writer.add_input_record(now_, term_->predecessor, std::move(record));
  }
  term_->chunker.add_input(arrival_time, input, draft_handler_);
}

void TrackPublisher::handle_late_input(const InputSlice& input) {
  if (!term_) return;
  term_->chunker.add_input(now_, {.is_discontinuity = true}, draft_handler_);
  term_->late_input.add_input(now_, term_->predecessor, input);
}

void TrackPublisher::handle_continuation(bool is_contiguous) {
  term_->chunker.set_contiguous(is_contiguous);
}

const IndexRecord* TrackPublisher::find_committed_span() const {
  const IndexRecord* span = services_.chunk_log.get_index_log()
                                .get_index()
                                .get_chain(input_.get_track().id)
                                .find_newest_record();
  return term_ && span != nullptr && span->first_sequence >= term_->first_sequence ? span : nullptr;
}

// A term that cannot commit must not add to the load of a slow or full disk.
void TrackPublisher::store_late_input(TimePoint now) {
  const IndexRecord* span = find_committed_span();
  if (span == nullptr) return;
  // Without input, the span is all that the term commits.
  if (services_.log.get_published_sequence() < term_->first_sequence && input_.has_input(now))
    return;
  term_->late_input.fill_gaps(now, input_);
  term_->late_input.store_chunks(now, term_->clock_zero_time, span->key_id);
}

void TrackPublisher::add_input(TimePoint now, const InputData& input) {
  now_ = now;
  if (const LoggedChunk* chunk = services_.log.find_chunk(services_.log.get_published_sequence())) {
    input_.set_publication_time(chunk->arrival_time);
    const auto origin_time = services_.peers.get_clocks().find_origin_time(chunk->header);
    if (origin_time && chunk->header.media_time) {
      input_.get_shaper().resume_stream(*origin_time, *chunk->header.media_time);
    }
  }
  input_.add_input(now, input);
}

void TrackPublisher::handle_timeout(TimePoint now) {
  now_ = now;
  input_.handle_timeout(now);
  if (now >= get_chunker_timeout()) term_->chunker.handle_timeout(now, draft_handler_);
  store_late_input(now);
}

TimePoint TrackPublisher::get_next_timeout() const {
  const bool has_unpublished_chunk = term_ && !term_->queue.empty();
  return std::min({input_.get_next_timeout(), get_chunker_timeout(),
                   has_unpublished_chunk ? term_->queue.front().expiry_time : infinite_future});
}

// The chunker runs on arrival times, so a chunk waits for the earlier input that the shaper holds.
TimePoint TrackPublisher::get_chunker_timeout() const {
  const TimePoint timeout = term_ ? term_->chunker.get_next_timeout() : infinite_future;
  return timeout <= input_.get_shaper().get_oldest_arrival_time() ? timeout : infinite_future;
}

void TrackPublisher::resume_key(TimePoint now) {
  if (services_.log.get_chunks().empty()) return;
  const LoggedChunk& chunk = services_.log.get_chunks().rbegin()->second;
  const TimePoint chunk_time{chunk.wall_time - services_.config.get_wall_clock_offset()};
  const RecordChain& spans =
      services_.chunk_log.get_index_log().get_index().get_chain(input_.get_track().id);
  const auto span = spans.find_entry(chunk.header.sequence);
  // A time in the future means that the wall clock was set back, so the age is unknown.
  if (chunk_time <= now && span != spans.get_records().end() &&
      span->second.key_id == chunk.header.key_id &&
      span->second.match == spans.find_newest_record()->match) {
    sealer_.resume_span(chunk_time, span->second);
  }
}

void TrackPublisher::start_term(TimePoint now, std::uint32_t epoch, TimePoint clock_zero_time) {
  now_ = now;
  const TrackLog& log = services_.log;
  term_.emplace(Term{.first_sequence = SequenceNumber::from_parts(epoch, 0),
                     .clock_zero_time = clock_zero_time,
                     .predecessor = log.find_chain_end(settings_),
                     .chunker = {settings_, services_.config.payload_alignment, epoch,
                                 get_chunk_duration_limit(services_.config, input_.get_track()),
                                 services_.config.get_format(input_.get_track())},
                     .late_input = {services_.config, services_.chunk_log, services_.server,
                                    input_.get_track(), epoch},
                     .index_writer = {services_.config, services_.chunk_log, services_.server,
                                      services_.peers, input_.get_track().id, epoch}});
  const RecordChain& periods = services_.chunk_log.get_index_log().get_index().get_chain(
      input_.get_track().id, ChainKind::period);
  if (const IndexRecord* record = periods.find_newest_record(); record != nullptr && record->period)
    services_.timeline.inherit_period(*record->period);
  inherit_key(log.find_chunk(term_->predecessor));
  const std::vector<ChainLink> chain = log.trace_chain(settings_, term_->predecessor);
  for (const ChainLink& link : chain) {
    if (link.chunk == nullptr || log.is_certainly_published(settings_, link)) break;
    term_->inherited_sequences.insert(term_->inherited_sequences.begin(), link.sequence);
  }
  term_->late_input.find_gaps(now, chain);
  term_->late_input.fill_gaps(now, input_);
  if (!chain.empty() && chain.front().chunk != nullptr) {
    // A key of unknown age is replaced by the next one, which players have already.
    sealer_.backdate_key(std::max(find_key_start_time(chain, services_.peers.get_clocks()),
                                  now - settings_.key_rotation_interval),
                         chain.front().chunk->header.key_id);
  }
}

void TrackPublisher::inherit_key(const LoggedChunk* last_chunk) {
  IndexWriter& writer = term_->index_writer;
  const IndexRecord* span =
      last_chunk != nullptr ? writer.find_inherited_span(last_chunk->header) : nullptr;
  sealer_.inherit_key(span);
  if (span != nullptr) writer.add_sealed_chunk(span->match, span->key_id);
}

// LadderMonitor compares the renditions before their delays, so these must keep them aligned.
void TrackPublisher::replay_inputs(TimePoint now, const std::vector<TrackPublisher*>& renditions) {
  std::vector<UnpublishedInput> inputs;
  for (TrackPublisher* rendition : renditions) {
    inputs.push_back(rendition->find_unpublished_input());
  }
  const Duration max_delay = std::ranges::max_element(inputs, {}, &UnpublishedInput::delay)->delay;
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    UnpublishedInput& input = inputs[index];
    TrackInput& track_input = renditions[index]->input_;
    if ((input.runs.empty() && !track_input.has_input(now)) ||
        max_delay - input.delay > get_backlog_budget(renditions[index]->settings_)) {
      input.delay = max_delay;
    }
    track_input.replay_input(now, std::move(input));
  }
}

UnpublishedInput TrackPublisher::find_unpublished_input() {
  std::vector<ChainLink> chain = term_->late_input.list_chunks_after(term_->predecessor);
  if (chain.empty()) chain = services_.log.trace_chain(settings_, term_->predecessor);
  std::optional<TimePoint> origin_time;
  if (!chain.empty() && chain.front().chunk != nullptr) {
    origin_time = services_.peers.get_clocks().find_origin_time(chain.front().chunk->header);
  }
  return input_.continue_chain(now_, chain, origin_time);
}

void TrackPublisher::end_term() {
  if (term_) services_.log.observe_epoch_end(term_->first_sequence.get_epoch());
  term_.reset();
  input_.end_term();
}

void TrackPublisher::stop_term(TimePoint now, bool has_successor) {
  now_ = now;
  const IndexRecord* span = find_committed_span();
  if (span == nullptr) return;
  const std::uint32_t key_id = span->key_id;
  term_->late_input.fill_gaps(now, input_, /*is_limited=*/false);
  std::optional<SequenceNumber> anchor;
  if (!has_successor) {
    // Viewers would log a skip for a chunk that is sealed but not sent.
    term_->chunker.add_input(now, {.is_discontinuity = true}, [&](const ChunkDraft& draft) {
      const SharedRun run =
          share_input(now, {.bytes = draft.payload, .media_time = draft.media_time});
      for (ByteView bytes = run->data.bytes; !bytes.empty();) {
        const ByteView start = bytes;
        if (draft.format != TrackFormat::cmaf || !read_object_record(bytes)) bytes = {};
        term_->late_input.add_input(now, term_->predecessor,
                                    {run, start.first(start.size() - bytes.size())});
      }
    });
    input_.get_shaper().discard_queue();
    anchor = term_->predecessor;
  }
  stopped_term_.emplace(
      StoppedTerm{std::move(term_->late_input), term_->clock_zero_time, key_id, anchor});
}

void TrackPublisher::add_final_input(TimePoint now, const InputData& input) {
  if (stopped_term_ && stopped_term_->anchor)
    stopped_term_->late_input.add_input(now, *stopped_term_->anchor, {share_input(now, input)});
}

void TrackPublisher::flush_late_input(TimePoint now) {
  if (stopped_term_)
    stopped_term_->late_input.flush_chunks(now, stopped_term_->clock_zero_time,
                                           stopped_term_->key_id);
}

void TrackPublisher::update_span() {
  IndexWriter& writer = term_->index_writer;
  writer.update_span(now_, term_->predecessor,
                     writer.get_current_match(input_.get_track().stream_name),
                     sealer_.get_key_id());
}

void TrackPublisher::store_draft(const ChunkDraft& draft) {
  const CatalogTrack track = input_.get_catalog_entry();
  LoggedChunk chunk{.header = {.predecessor = term_->predecessor,
                               .origin_time = draft.first_byte_time - term_->clock_zero_time,
                               .declared_mean_rate = track.mean_rate,
                               .planning_rate = track.planning_rate,
                               .track_id = track.id,
                               .media_time = draft.media_time},
                    .wall_time = services_.config.get_wall_time(draft.first_byte_time)};
  const MatchId match = term_->index_writer.get_current_match(input_.get_track().stream_name);
  chunk.sealed_chunk = sealer_.seal_draft(now_, draft, match, chunk.header);
  term_->index_writer.add_sealed_chunk(match, chunk.header.key_id);
  update_span();
  term_->predecessor = draft.sequence;
  if (services_.observer != nullptr) {
    services_.observer->handle_sealed_chunk(
        now_, {chunk.header, chunk.sealed_chunk, draft.payload, draft.input_offset});
  }
  // The end of a term loses its uncommitted input. See journal/disk-stalls.md for these limits.
  const TimePoint end_time = std::min(now_, draft.first_byte_time + draft.duration);
  term_->queue.push_back({draft.sequence, std::min(now_ + get_max_backlog(settings_),
                                                   end_time + settings_.playout_deadline * 3 / 4)});
  services_.server.push_chunks(now_, Audience::origins, {&chunk});
  services_.log.add_chunk(now_, std::move(chunk));
}

// Any two origins will do, so one slow or full disk delays nothing. An inherited chunk can be so
// old that an origin has removed it.
bool TrackPublisher::is_durable_on_quorum(SequenceNumber sequence) const {
  const std::vector<OriginLink>& peers = services_.peers.get_links();
  const auto replica_count = std::ranges::count_if(peers, [&](const OriginLink& peer) {
    const OriginStatus* status = peer.find_track_status(input_.get_track().id);
    return status != nullptr && status->epoch == term_->first_sequence.get_epoch() &&
           (contains_sequence(status->stored_ranges, sequence) ||
            (sequence < term_->first_sequence && sequence < status->retained_sequence));
  });
  const bool is_durable = services_.log.is_durable(sequence) ||
                          (sequence < term_->first_sequence && services_.log.has_expired(sequence));
  return replica_count + (is_durable ? 1 : 0) >= (peers.empty() ? 1 : 2);
}

bool TrackPublisher::is_playable(TimePoint now, const ChunkHeader& header) const {
  return services_.peers.get_clocks().find_origin_time(header).value_or(infinite_past) >
         now - settings_.playout_deadline * 7 / 8;
}

std::vector<const LoggedChunk*> TrackPublisher::publish_chunks(TimePoint now) {
  if (!term_) return {};
  now_ = now;
  update_span();
  std::vector<const LoggedChunk*> chunks;
  const auto is_committed = [this](SequenceNumber sequence) {
    return is_durable_on_quorum(sequence);
  };
  const auto publish_chunk = [&](SequenceNumber sequence) {
    services_.log.observe_publication(sequence);
    const LoggedChunk* chunk = services_.log.find_chunk(sequence);
    if (chunk == nullptr) return;
    if (services_.observer != nullptr) {
      services_.observer->handle_published_chunk(now, input_.get_track().id, sequence);
    }
    // Players learn of a late inherited chunk from its successor, and log a skip.
    if (sequence >= term_->first_sequence || is_playable(now, chunk->header)) {
      chunks.push_back(chunk);
    }
  };
  IndexWriter& writer = term_->index_writer;
  while (true) {
    if (writer.has_pending_span(term_->queue.empty() ? live_position
                                                     : term_->queue.front().sequence)) {
      // The inherited chunks are committed together with this epoch's first record. Until all of
      // them are on two origins, a later leader could follow an epoch in between, which omits them.
      if (!writer.is_span_durable_on_quorum() ||
          !std::ranges::all_of(term_->inherited_sequences, is_committed)) {
        break;
      }
      std::ranges::for_each(std::exchange(term_->inherited_sequences, {}), publish_chunk);
      writer.commit_span(now);
      if (services_.observer != nullptr) {
        services_.observer->handle_committed_spans(
            now, services_.chunk_log.get_index_log().get_index().get_chain(input_.get_track().id));
      }
    } else if (!term_->queue.empty() && is_committed(term_->queue.front().sequence)) {
      publish_chunk(term_->queue.front().sequence);
      writer.add_publication(term_->queue.front().sequence);
      term_->queue.pop_front();
    } else {
      break;
    }
  }
  if (!chunks.empty()) services_.server.push_chunks(now, Audience::edges, chunks);
  return chunks;
}

void TrackPublisher::observe_publication(SequenceNumber sequence) {
  if (!term_) return;
  if (sequence > term_->predecessor) term_->chunker.set_contiguous(false);
  term_->predecessor = std::max(term_->predecessor, sequence);
  std::erase_if(term_->inherited_sequences,
                [&](SequenceNumber inherited_sequence) { return inherited_sequence <= sequence; });
}

bool TrackPublisher::can_continue_chain(TimePoint now) {
  const TrackLog& log = services_.log;
  return input_.can_continue_chain(now, log.trace_chain(settings_, log.get_published_sequence(),
                                                        get_max_chain_distance(services_.config)));
}

bool TrackPublisher::has_expired_chunk(TimePoint now) const {
  return term_ && !term_->queue.empty() && now >= term_->queue.front().expiry_time;
}

SequenceNumber TrackPublisher::get_chain_end() const {
  return term_ && !term_->inherited_sequences.empty() ? term_->inherited_sequences.back()
                                                      : services_.log.get_published_sequence();
}

SequenceNumber TrackPublisher::get_sealed_sequence() const {
  return term_ && term_->predecessor >= term_->first_sequence ? term_->predecessor
                                                              : SequenceNumber{};
}

}  // namespace fogrelay::origin
