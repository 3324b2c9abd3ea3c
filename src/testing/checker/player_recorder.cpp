// Records a player's sessions: joins, plays, skips, and what it asked of edges.
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "testing/checker/control_history.h"
#include "testing/checker/edge_contacts.h"
#include "testing/checker/fit_model.h"
#include "testing/checker/packet_reader.h"
#include "testing/checker/play_timer.h"
#include "testing/checker/player_history.h"
#include "testing/checker/player_supply.h"
#include "testing/checker/sender_recorder.h"
#include "testing/checker/stripe_keys.h"
#include "testing/checker/supply.h"

namespace fogrelay::checker {
namespace {

// A player that has heard of no new chunk for longer may have missed any number of them.
constexpr Duration max_naming_interval = 1s;

struct PlayerTrack {
  SequenceTracker chunks;
  EpochReferences references;
  std::map<NodeIndex, SequenceNumber> edge_sequences;  // The highest that each edge has named.
  // When the highest named chunk rose. Only the first entry may be older than the playout deadline.
  std::vector<std::pair<RunTime, SequenceNumber>> naming_times{{-never, {}}};
  SequenceNumber played_sequence;             // The highest.
  SequenceNumber earlier_sequence;            // The highest that a finished session released.
  std::vector<SequenceRange> earlier_ranges;  // All that finished sessions released.

  void add_earlier_range(SequenceRange range) {
    earlier_sequence = std::max(earlier_sequence, range.last);
    earlier_ranges.push_back(range);
  }
  [[nodiscard]] bool is_released_earlier(SequenceNumber sequence) const {
    return std::ranges::any_of(earlier_ranges, [&](const SequenceRange& range) {
      return range.first <= sequence && sequence <= range.last;
    });
  }
};

// An edge's statement, in a TrackSwitch, that it grants no further stripes of `track`.
struct OfferRefusal {
  TrackId track;
  RunTime end_time = -never;
};

// The state of a running player.
struct Process {
  Process(Shard& shard, NodeIndex node) : supply(shard.description), timer(shard, node) {}

  std::uint64_t player_id = 0;
  SessionRecord session;
  // The previous admitted session. It takes the skips of the gap, until a new one is admitted.
  std::optional<SessionRecord> expired_session;
  std::vector<std::size_t> stored_indices;  // Of its earlier sessions, in Record::sessions.
  EdgeContacts contacts;
  PlayerSupply supply;
  PlayTimer timer;
  PlayerHistory history;
  TrackMap<PlayerTrack> tracks;
  TrackId track;          // Of the chunks and skips that it releases now.
  RunTime switch_time{};  // When `track` last changed.
  std::vector<std::pair<NodeIndex, std::uint32_t>> tickets;  // For fog nodes with outages.
  std::optional<RunTime> unanswered_time;  // The oldest join request without an answer.
  // The round trip of the first of the EdgeStatus messages that have all said to wait.
  std::optional<Period> first_rejection;
  RunTime shortage_time = -never;  // See Segment::shortage_time.
  SwitchDecision decision;         // Since the start of the last segment.
  OfferRefusal offer_refusal;      // The latest.
  TrackId played_track;            // These two are of the last played byte.
  std::optional<std::uint64_t> last_played_offset;
  RunTime previous_t0 = -never;
  bool is_outside_rollout = false;  // An edge has told the present session so.
  bool has_reported_gap = false;    // Since the last play.
};

class PlayerRecorder final : public SenderRecorder {
 public:
  using SenderRecorder::SenderRecorder;

  void record_join(RunTime now) override {
    keys_.end_session();
    if (process_) {
      end_session(now);
    } else {
      process_ = std::make_unique<Process>(shard_, node_);
    }
    trace_event({.time = now, .event = "join"});
    start_session(now, SessionEnd::exit);
  }

  void record_account(std::uint32_t account_index) override { account_index_ = account_index; }

  void record_stripe_key(const Address& peer, const Key128& key) override {
    if (const auto sender = shard_.description.find_node(peer)) keys_.add_key(*sender, key);
  }

  void record_silent_exit(RunTime now) override {
    if (!process_ || process_->session.segments.empty()) return;
    stray_stream_ = {process_->session.segments.back().track, now + player_silence_timeout};
  }

  void record_leave(RunTime now) override {
    if (!process_) return;
    trace_event({.time = now, .event = "leave"});
    end_session(now);
    process_.reset();
  }

  void finish_node() override { record_leave(shard_.description.duration); }

  void record_send(RunTime now, std::optional<NodeIndex> destination, ByteView header,
                   std::size_t wire_size) override {
    SenderRecorder::record_send(now, destination, header, wire_size);
    if (process_ && destination && is_channel_packet(header) && is_edge(*destination)) {
      add_packet({now, *destination, true, is_handshake_packet(header),
                  !has_packet_type(header, PacketType::sealed), get_packet_tag(header)});
    }
  }

  void record_receive(RunTime now, NodeIndex source, ByteView datagram) override {
    if (!process_) return;
    const std::optional<StripePacket> stripe = parse_stripe_packet(datagram);
    if (stripe) record_stripe(now, source, *stripe, get_stripe_part(datagram));
    if (const auto update = parse_index_reply(datagram))
      shard_.record_span_receipts(now, node_, update->signed_records);
    if (!(stripe || is_channel_packet(datagram)) || !is_edge(source)) return;
    const bool is_handshake = is_handshake_packet(datagram);
    trace_event(
        {.time = now, .event = is_handshake ? "receive_cookie" : "receive", .peer = source});
    if (!stripe) add_packet({now, source, false, is_handshake});
    if (const auto cause = read_denial_cause(datagram)) record_denial_packet(now, *cause);
  }

  void record_message(RunTime now, Direction /*direction*/, const Address& peer,
                      ByteView plaintext) override {
    if (!process_) return;
    const auto message =
        decode_selected_message<PlayerUpdate, EdgeStatus, RepairRequest, RepairRefusal,
                                SubscriptionUpdate, SubscriptionStatus, TrackSwitch>(plaintext);
    if (!message) return;
    if (const auto* status = std::get_if<EdgeStatus>(&*message); status && status->direct_mask != 0)
      process_->timer.set_direct_transport(peer.transport);
    if (const auto index = shard_.description.find_node(peer)) {
      std::visit([&](const auto& content) { handle_message(now, *index, content); }, *message);
    }
  }

  void record_play(RunTime now, const PlayedChunk& chunk) override {
    if (!process_) return;
    record_rendition(now, chunk.track_id);
    const TrackId track = process_->track;
    const auto content = shard_.identify_content(track, chunk.sequence, chunk.payload);
    // A chunk of the expired session that plays while the player waits is no readmission.
    std::optional<SessionRecord>& expired_session = process_->expired_session;
    if (!expired_session || !content || !content->offset ||
        shard_.description.get_input_time(*content->offset) >= expired_session->end_time) {
      record_admission(now);
    }
    SessionRecord& record = expired_session ? *expired_session : process_->session;
    if (!record.first_play_time) record.first_play_time = now;
    if (!record.fog_play_time && chunk.fog_bytes > 0 && chunk.fog_bytes >= chunk.edge_bytes)
      record.fog_play_time = now;
    ++shard_.progress.played_count;
    shard_.record.played_bytes += chunk.payload.size();

    trace_event({.time = now,
                 .event = content ? "play" : "play_corrupt",
                 .sequence = chunk.sequence,
                 .size = chunk.payload.size(),
                 .value = content ? content->offset : std::nullopt});
    if (content) {
      shard_.add_observation({track, chunk.sequence, ChunkSource::played, *content, now, node_, 1});
    } else {
      shard_.record.violations.add_violation(
          Promise::integrity, "played_foreign_bytes",
          {now, node_, chunk.sequence, fmt::format("{} bytes", chunk.payload.size()), track});
    }
    Segment& segment = enter_segment(now, record);
    copy_reported_gap(segment);
    process_->has_reported_gap = false;
    if (!add_played_sequence(now, segment, chunk.sequence)) return;
    // A chunk that cannot be located takes its predecessor's t0, which is no later than its own.
    if (content && content->offset) {
      process_->previous_t0 = shard_.description.get_input_time(*content->offset);
      advance_timeline(now, chunk.sequence, *content->offset, content->size);
    }
    const RunTime t0 = process_->previous_t0;
    const RunTime input_end_time =
        content && content->offset
            ? shard_.description.get_input_time(*content->offset + content->size - 1)
            : t0;
    const DeliveryTimes delivery = process_->supply.get_delivery_times(now, track, chunk.sequence);
    const bool is_counted = try_add_delay(now, record, t0);
    // The time for which the player holds a decodable chunk is no evidence of a shortage.
    if (is_counted && delivery.decodable_time - t0 > shard_.description.playout_deadline / 2) {
      add_shortage({now, PlayerEventKind::late_chunk_ms, delivery.last_sender,
                    static_cast<std::uint32_t>(to_milliseconds(delivery.decodable_time - t0))});
    }
    if (track > record.get_admitted_track()) process_->history.retain_events(now);
    process_->timer.add_play({.t0 = t0,
                              .input_end_time = input_end_time,
                              .admission_time = record.admission_time.value_or(now),
                              .release_time = now,
                              .track = track,
                              .size = chunk.payload.size(),
                              .has_keyframe = chunk.random_access_offset.has_value(),
                              .is_counted = is_counted,
                              .delivery = delivery});
    process_->contacts.release_chunk(track, chunk.sequence, process_->previous_t0);
  }

  void record_skip(RunTime now, SequenceNumber sequence, SkipReason reason) override {
    if (!process_) return;
    const TrackId track = process_->track;
    const std::optional<SessionRecord>& previous = process_->expired_session;
    SkipRecord skip = describe_skip(now, track, sequence, reason, previous ? &*previous : nullptr);
    process_->timer.add_skip(now);
    // After a rejoin, a second edge may name a part of the gap that the first did not know.
    const PlayerTrack& history = process_->tracks[track];
    if (sequence <= history.earlier_sequence &&
        (process_->session.previous_end_cause == SessionEnd::exit ||
         history.is_released_earlier(sequence))) {
      shard_.record.violations.add_violation(
          Promise::skip, "skip_logged_twice",
          {now, node_, sequence, "released in an earlier session", track});
    } else if (auto& expired_session = process_->expired_session) {
      enter_segment(now, *expired_session).skips.push_back(std::move(skip));
    } else {
      record_admission(now);
      enter_segment(now, process_->session).skips.push_back(std::move(skip));
    }
    add_shortage({now, PlayerEventKind::skip, 0, sequence.get_index()});
    process_->history.retain_events(now);
  }

  // It belongs to the latest segment of `track` that has released an earlier chunk.
  void record_late_skip(RunTime now, TrackId track, SequenceNumber sequence,
                        SkipReason reason) override {
    if (!process_) return;
    const auto [session, segment] = find_segment(track, sequence);
    // The gap of an absence has a time limit after the readmission, which record_skip applies.
    if (track == process_->track &&
        (segment == nullptr ||
         (session->end_cause == SessionEnd::absence && segment == &session->segments.back()))) {
      return record_skip(now, sequence, reason);
    }
    SkipRecord skip = describe_skip(now, track, sequence, reason, session);
    PlayerTrack& history = process_->tracks[track];
    if (segment == nullptr || history.is_released_earlier(sequence)) {
      return shard_.record.violations.add_violation(
          Promise::skip, segment == nullptr ? "skip_overlaps_other_rendition" : "skip_logged_twice",
          {now, node_, sequence, "a late skip", track});
    }
    segment->skips.push_back(std::move(skip));
    history.earlier_ranges.push_back({sequence, sequence});
  }

  void record_rendition(RunTime now, TrackId track) override {
    if (!process_ || track == process_->track) return;
    if (track > shard_.description.get_lowest_track()) {
      shard_.record.violations.add_violation(Promise::integrity, "played_unknown_track",
                                             {.time = now, .node = node_, .track = track});
      return;
    }
    trace_event({.time = now, .event = "rendition", .value = track.value});
    process_->track = track;
    process_->switch_time = now;
  }

  void record_notice(RunTime now, PlayerNotice notice) override {
    if (!process_) return;
    if (notice == PlayerNotice::gap) {
      trace_event({.time = now, .event = "gap"});
      process_->has_reported_gap = true;
    }
    if (notice == PlayerNotice::ended) return start_next_session(now, SessionEnd::match_end);
    if (notice == PlayerNotice::access_denied) return record_denial(now);
    if (notice != PlayerNotice::waiting && notice != PlayerNotice::admitted) return;
    if (!process_->session.is_rejoin && !process_->session.answer_time)
      process_->session.answer_time = now;
    try_start_rejoin(now);
    if (notice == PlayerNotice::admitted) {
      record_admission(now);
    } else if (process_->session.admission_time) {
      add_eviction(now, "session_ended", "an admitted player was told to wait");
    } else if (!process_->session.is_rejoin) {
      record_answer(now);
    }
  }

 private:
  void trace_event(TraceEvent event) {
    event.node = node_;
    shard_.trace.write_event(event);
  }

  void add_shortage(const PlayerEvent& event) {
    process_->shortage_time = event.time;
    process_->history.add_event(event);
  }

  [[nodiscard]] bool is_edge(NodeIndex index) const {
    return shard_.peers[index].role == Role::edge;
  }

  // `session` is that of the chunk, or null for the present one.
  SkipRecord describe_skip(RunTime now, TrackId track, SequenceNumber sequence, SkipReason reason,
                           const SessionRecord* session) {
    const bool is_archived = session != nullptr && session->end_cause != SessionEnd::exit &&
                             session->end_cause != SessionEnd::absence;
    SkipRecord skip =
        process_->contacts.describe_skip(shard_.description, node_, now, track, sequence);
    skip.delivered = process_->supply.release_chunk(track, sequence, is_archived);
    trace_event({.time = now,
                 .event = "skip",
                 .sequence = sequence,
                 .size = count_stripes(skip.delivered.data_mask) + skip.delivered.parity_count,
                 .value = static_cast<std::uint64_t>(reason)});
    ++shard_.progress.skipped_count;
    return skip;
  }

  // Searches all sessions of the process. Both results are null if no segment matches.
  std::pair<SessionRecord*, Segment*> find_segment(TrackId track, SequenceNumber sequence) {
    std::vector<SessionRecord*> sessions;
    for (const std::size_t index : process_->stored_indices)
      sessions.push_back(&shard_.record.sessions[index]);
    if (process_->expired_session) sessions.push_back(&*process_->expired_session);
    sessions.push_back(&process_->session);
    std::pair<SessionRecord*, Segment*> result;
    for (SessionRecord* session : sessions) {
      for (Segment& segment : session->segments) {
        const bool has_earlier_chunk =
            (!segment.played_ranges.empty() && segment.played_ranges.front().first <= sequence) ||
            (!segment.skips.empty() && segment.skips.front().sequence <= sequence);
        // A session may end just after a switch.
        const bool is_unused =
            session->admission_time && segment.played_ranges.empty() && segment.skips.empty();
        if (segment.track == track && (has_earlier_chunk || (is_unused && result.first == nullptr)))
          result = {session, &segment};
      }
    }
    return result;
  }

  void start_session(RunTime now, SessionEnd previous_end_cause) {
    const bool has_new_token =
        previous_end_cause == SessionEnd::exit || previous_end_cause == SessionEnd::account_change;
    const bool keeps_match =
        previous_end_cause != SessionEnd::exit && previous_end_cause != SessionEnd::match_end;
    process_->session = {
        .node = node_,
        .join_time = now,
        .account_index = has_new_token ? account_index_ : process_->session.account_index,
        .match_serial = keeps_match ? process_->session.match_serial : std::nullopt,
        .previous_end_cause = previous_end_cause};
    if (previous_end_cause != SessionEnd::absence) process_->is_outside_rollout = false;
    process_->unanswered_time = now;
    process_->first_rejection.reset();
    ++shard_.progress.waiting_count;
  }

  void end_session(RunTime now) {
    SessionRecord& session = process_->session;
    close_join_request(now);
    finish_expired_session(now);
    --(session.admission_time ? shard_.progress.admitted_count : shard_.progress.waiting_count);
    session.end_time = now;
    if (session.admission_time &&
        now - process_->previous_t0 > shard_.description.playout_deadline) {
      process_->contacts.retain_packets();
    }
    copy_evidence(session);
    store_session(std::move(session));
  }

  // The process continues. check_access and check_admission confirm `cause`.
  void start_next_session(RunTime now, SessionEnd cause) {
    SessionRecord& session = process_->session;
    const RunTime join_time = std::max(now, session.join_time + 1us);  // It orders the sessions.
    session.end_time = now;
    session.end_cause = cause;
    if (cause != SessionEnd::absence) {
      if (session.admission_time) process_->supply.archive_deliveries();
      // A player that is denied before its admission keeps its other channels.
      if (session.admission_time || cause != SessionEnd::denial) keys_.end_session();
    }
    close_join_request(now);
    process_->contacts.retain_packets();
    copy_evidence(session);
    --(session.admission_time ? shard_.progress.admitted_count : shard_.progress.waiting_count);
    if (session.admission_time) {
      process_->expired_session = std::move(session);
    } else {
      store_session(std::move(session));
    }
    start_session(join_time, cause);
    if (cause == SessionEnd::absence) return;
    process_->supply.discard_tickets();
    trace_event({.time = now, .event = "end_session", .value = static_cast<std::uint64_t>(cause)});
    process_->unanswered_time.reset();  // Until the player asks again.
  }

  // A denial with a true cause answers a join, whether or not the player reports it.
  void record_denial_packet(RunTime now, DenialCause cause) {
    trace_event({.time = now, .event = "denial", .value = static_cast<std::uint64_t>(cause)});
    const Account account{node_, account_index_};
    if ((cause == DenialCause::expired &&
         shard_.description.get_token_expiry_time(account) <= now) ||
        (cause == DenialCause::revoked_account &&
         has_command(shard_.description, {ControlKind::revoke_accounts, account}, now))) {
      close_join_request(now);
    }
  }

  void record_denial(RunTime now) {
    record_account_change(now);  // A denied handshake carries no PlayerUpdate.
    if (!process_->session.admission_time) {
      record_answer(now);
    } else if (!has_command(shard_.description, {ControlKind::end_match}, now) &&
               !has_command(shard_.description,
                            {ControlKind::revoke_accounts, process_->session.get_account()}, now)) {
      return add_eviction(now, "session_ended", "an admitted player was denied access");
    }
    record_undeclared_absence(now);
    start_next_session(now, SessionEnd::denial);
  }

  // Call it when the player shows that it has left the session of its previous token.
  void record_account_change(RunTime now) {
    if (process_->session.account_index == account_index_) return;
    start_next_session(now, SessionEnd::account_change);
  }

  // check_admission confirms the absence from the faults and losses of the whole run.
  void try_start_rejoin(RunTime now) {
    SessionRecord& session = process_->session;
    const std::optional<Period> absence =
        process_->contacts.find_absence(now, shard_.description.grace_period);
    if (!absence || !session.admission_time || *session.admission_time >= absence->end) return;
    trace_event({.time = now, .event = "rejoin"});
    session.final_absence = absence;
    start_next_session(now, SessionEnd::absence);
    process_->session.is_rejoin = true;
    if (try_record_return()) record_answer(now);
  }

  // A player that returns to an ended match or a denial reports that, and never that it waits.
  void record_undeclared_absence(RunTime now) {
    SessionRecord& session = process_->session;
    const Duration grace_period = shard_.description.grace_period;
    const std::optional<Period> absence = process_->contacts.find_absence(now, grace_period);
    if (absence && session.admission_time.value_or(never) < absence->end &&
        process_->previous_t0 < absence->start + grace_period) {
      session.undeclared_absence = absence;
    }
  }

  // The gap that the player must log ends where contact resumed.
  bool try_record_return() {
    std::optional<SessionRecord>& session = process_->expired_session;
    if (!session || !session->final_absence) return false;
    const bool had_returned = session->has_returned;
    const RunTime return_time = process_->contacts.get_return_time();
    session->has_returned |=
        return_time > session->final_absence->start + shard_.description.grace_period;
    if (!session->has_returned) return false;
    if (!had_returned) session->end_time = return_time;
    if (process_->session.is_rejoin) {
      session->named_sequence =
          process_->tracks[session->segments.back().track].naming_times.back().second;
    }
    return !had_returned;
  }

  // `logging_end_time` is when the player can log no more of the gap.
  void finish_expired_session(RunTime logging_end_time) {
    std::optional<SessionRecord> session = std::exchange(process_->expired_session, std::nullopt);
    if (!session) return;
    session->has_returned &= logging_end_time > session->end_time + skip_logging_timeout;
    store_session(std::move(*session));
  }

  void copy_evidence(SessionRecord& session) {
    session.player_id = process_->player_id;
    session.source_ends = PackedList<SourceEnd>::pack_elements(process_->supply.take_source_ends());
    session.events = process_->history.take_events();
    session.packets = process_->contacts.get_retained_packets();
    copy_reported_gap(enter_segment(session.end_time, session));
    const PlayerTrack& track = process_->tracks[process_->track];
    for (const auto& [time, sequence] : track.naming_times) {
      if (time + shard_.description.playout_deadline < session.end_time) {
        session.named_sequence = sequence;
      }
    }
  }

  void copy_reported_gap(Segment& segment) const {
    if (process_->has_reported_gap) segment.reported_gaps.push_back(segment.played_ranges.size());
  }

  // Returns the session's segment for the current track, which it starts after a switch.
  Segment& enter_segment(RunTime now, SessionRecord& session) {
    std::vector<Segment>& segments = session.segments;
    if (!segments.empty() && segments.back().track == process_->track) return segments.back();
    if (!segments.empty()) copy_reported_gap(segments.back());
    return segments.emplace_back(Segment{
        .track = process_->track,
        .start_time = now,
        .shortage_time = std::max(process_->shortage_time, process_->supply.get_shortage_time(now)),
        .switch_time = process_->switch_time,
        .decision = std::exchange(process_->decision, {})});
  }

  // From its decision on, a player may stop fetching its track, so later gaps show no shortage.
  void record_track_request(RunTime now, TrackId track) {
    SwitchDecision& decision = process_->decision;
    if (track == process_->track || (track == decision.target_track &&
                                     now <= decision.time + shard_.description.playout_deadline)) {
      return;
    }
    const SequenceNumber position = process_->tracks[process_->track].played_sequence.get_next();
    decision = {now, track, process_->supply.find_undecodable_chunk(process_->track, position)};
  }

  void record_stripe(RunTime now, NodeIndex source, const StripePacket& packet, StripePart part) {
    PlayerSupply& supply = process_->supply;
    StripeHeader stripe = packet.header;
    const bool is_from_edge = is_edge(source);
    stripe.track_id = is_from_edge ? get_edge_stripe_track(stripe)
                                   : supply.get_subscription_track(stripe.session_id);
    PlayerTrack& track = process_->tracks[stripe.track_id];
    const bool is_latest_recent = track.naming_times.back().first >= now - max_naming_interval;
    const SequenceNumber estimate = track.chunks.get_sequence(
        stripe, is_from_edge ? track.edge_sequences[source] : SequenceNumber{}, is_latest_recent);
    const std::optional<SequenceNumber> result =
        keys_.find_sequence(source, packet, {stripe.track_id, estimate, track.references});
    if (!result) return;
    const SequenceNumber sequence = *result;
    track.chunks.add_sequence(sequence);
    track.references.add_sequence(sequence);
    const bool is_intact =
        is_from_edge || (supply.has_subscribed(source, stripe) &&
                         now < shard_.description.nodes[source].corruption_start_time);
    const bool is_on_channel = is_from_edge && !process_->contacts.is_connecting(source);
    const std::uint32_t count = supply.add_stripe(stripe, sequence.get_epoch(),
                                                  {now, part, is_on_channel, is_intact, source});
    if (is_from_edge) {
      add_edge_sequence(source, stripe.track_id, sequence);
    } else if (!stripe.is_repair) {
      supply.confirm_subscription(now, stripe.session_id);
    }
    // Fog nodes are untrusted: their stripes prove a chunk only once its signature can be verified.
    if (is_from_edge || count == data_stripe_count) {
      record_named_chunk(now, stripe.track_id, sequence);
    }
  }

  void record_latest_sequence(RunTime now, NodeIndex edge, const EdgeStatus& status) {
    add_edge_sequence(edge, status.track_id, status.latest_sequence);
    record_named_chunk(now, status.track_id, status.latest_sequence);
  }

  void add_edge_sequence(NodeIndex edge, TrackId track, SequenceNumber sequence) {
    SequenceNumber& highest_sequence = process_->tracks[track].edge_sequences[edge];
    highest_sequence = std::max(highest_sequence, sequence);
  }

  void record_named_chunk(RunTime now, TrackId track_id, SequenceNumber sequence) {
    PlayerTrack& track = process_->tracks[track_id];
    track.references.add_sequence(sequence);
    auto& times = track.naming_times;
    if (sequence <= times.back().second) return;
    track.chunks.add_sequence(sequence);
    times.emplace_back(now, sequence);
    trace_event({.time = now, .event = "hear", .sequence = sequence, .value = track_id.value});
    while (times[1].first + shard_.description.playout_deadline < now) times.erase(times.begin());
  }

  void store_session(SessionRecord session) {
    for (const Segment& segment : session.segments) {
      PlayerTrack& track = process_->tracks[segment.track];
      for (const SequenceRange& range : segment.played_ranges) track.add_earlier_range(range);
      for (const SkipRecord& skip : segment.skips) {
        track.add_earlier_range({skip.sequence, skip.sequence});
      }
    }
    session.stray_stream = stray_stream_;
    process_->stored_indices.push_back(shard_.record.sessions.size());
    shard_.record.sessions.push_back(std::move(session));
  }

  void add_packet(const ControlPacket& packet) {
    process_->contacts.add_packet(packet);
    if (process_->has_reported_gap ||
        packet.time - process_->unanswered_time.value_or(never) > answer_timeout) {
      process_->contacts.retain_packets();
    }
  }

  void add_eviction(RunTime now, std::string_view rule, std::string detail) {
    trace_event({.time = now, .event = "evict"});
    shard_.record.evicted_players.push_back(node_);
    shard_.record.violations.add_violation(
        Promise::admission, rule, {.time = now, .node = node_, .detail = std::move(detail)});
  }

  void handle_message(RunTime /*now*/, NodeIndex /*peer*/, const auto& /*message*/) {}

  void handle_message(RunTime now, NodeIndex edge, const PlayerUpdate& update) {
    trace_event(
        {.time = now, .event = "request_direct", .peer = edge, .value = update.direct_mask});
    if (update.player_id != process_->player_id) record_account_change(now);
    check_offer_refusal(now);
    if (update.is_home) record_track_request(now, update.track_id);
    process_->history.add_update(now, edge, update);
    if (process_->is_outside_rollout &&
        (update.is_leaving || update.player_id != process_->player_id)) {
      record_undeclared_absence(now);
      start_next_session(now, SessionEnd::rollout);
    }
    if (!process_->session.admission_time && !process_->unanswered_time && !update.is_leaving) {
      process_->unanswered_time = now;
    }
    process_->player_id = update.player_id;
    if (update.match) process_->session.match_serial = update.match->serial;
    process_->contacts.add_update(now, edge, update,
                                  process_->tracks[update.track_id].naming_times.back().second);
    process_->supply.limit_direct_stripes(now, edge, update.track_id, update.direct_mask);
    if (update.repair) handle_message(now, edge, *update.repair);
  }

  void handle_message(RunTime now, NodeIndex edge, const EdgeStatus& status) {
    trace_event({.time = now,
                 .event = status.is_admitted ? "grant_direct" : "wait",
                 .peer = edge,
                 .sequence = status.latest_sequence,
                 .size = status.echoed_send_time.count(),
                 .value = status.direct_mask});
    if (status.is_admitted && status.is_unavailable) {
      trace_event({.time = now,
                   .event = "unavailable",
                   .peer = edge,
                   .sequence = status.latest_sequence,
                   .value = status.retry_after.count()});
    }
    EdgeContacts& contacts = process_->contacts;
    if (contacts.add_status(now, edge, status, shard_.description.grace_period)) {
      trace_event(
          {.time = now, .event = "refusal", .peer = edge, .value = status.retry_after.count()});
      add_shortage({now, PlayerEventKind::direct_refusal, edge, count_stripes(status.direct_mask)});
    }
    process_->history.add_status(now, edge, status);
    if (status.track_id == contacts.get_requested_track(edge)) {
      process_->supply.set_direct_stripes(now, edge, status.track_id,
                                          status.direct_mask & contacts.get_requested_mask(edge));
    }
    record_latest_sequence(now, edge, status);
    process_->is_outside_rollout |= status.is_outside_rollout;
    for (const IndexUpdate& update : status.index_updates)
      shard_.record_span_receipts(now, node_, update.signed_records);
    if (status.is_admitted && !process_->session.admission_time) {
      process_->session.start_track =
          std::min(status.track_id, shard_.description.get_lowest_track());
      if (status.match && !process_->session.is_rejoin)
        process_->session.match_serial = status.match->get_match().serial;
    }
    try_record_return();
    if (status.stream_error == StreamError::ended) record_undeclared_absence(now);
    record_answer(now);
    // A status that was under way, or waited in a socket, may name a session that has expired.
    if (status.is_admitted && !process_->session.is_rejoin &&
        !is_ever_frozen(description_, {now, now})) {
      record_admission(now);
    }
    check_rejection(now, status);
  }

  void handle_message(RunTime now, NodeIndex edge, const TrackSwitch& message) {
    record_latest_sequence(now, edge, message.status);
    const bool has_refusal = message.status.retry_after > 0us;
    process_->history.add_event(
        {now, has_refusal ? PlayerEventKind::offer_with_refusal : PlayerEventKind::offer, edge,
         message.status.track_id.value});
    if (!has_refusal) return;
    process_->offer_refusal = {message.previous_track_id, now + message.status.retry_after};
    check_offer_refusal(now);
  }

  // An edge may send an offer to all its players, so the refusal alone shows no shortage.
  void check_offer_refusal(RunTime now) {
    const OfferRefusal& refusal = process_->offer_refusal;
    if (now <= refusal.end_time && process_->supply.has_unreplaced_loss(now, refusal.track))
      process_->shortage_time = now;
  }

  void handle_message(RunTime now, NodeIndex edge, const RepairRequest& message) {
    record_track_request(now, message.track_id);
    for (const StripeRequest& request : message.requests) {
      trace_event({.time = now,
                   .event = "request_repair",
                   .peer = edge,
                   .sequence = request.sequence,
                   .value = request.mask});
      process_->contacts.add_repair_request(now, edge, message.track_id, request);
    }
  }

  void handle_message(RunTime now, NodeIndex edge, const RepairRefusal& refusal) {
    add_shortage({now, PlayerEventKind::repair_refusal, edge,
                  static_cast<std::uint32_t>(refusal.sequences.size())});
    record_named_chunk(now, refusal.track_id, refusal.expired_sequence);
    for (const SequenceNumber sequence : refusal.sequences) {
      trace_event({.time = now,
                   .event = "refusal",
                   .peer = edge,
                   .sequence = sequence,
                   .value = refusal.retry_after.count()});
      process_->contacts.add_repair_refusal(edge, refusal.track_id, sequence,
                                            {now, now + refusal.retry_after});
    }
  }

  // The first use of a ticket starts a subscription; its repetitions only probe the node.
  void handle_message(RunTime now, NodeIndex fog, const SubscriptionUpdate& update) {
    check_offer_refusal(now);
    if (update.ticket && process_->supply.is_subscription_live(update.session_id))
      process_->history.add_event({now, PlayerEventKind::fog_silent, fog, update.session_id});
    process_->supply.add_subscription_update(now, fog, update);
    if (update.ticket && update.ticket->track_id == process_->track) check_offer_refusal(now);
    if (update.is_leaving) {
      trace_event({.time = now, .event = "unsubscribe", .peer = fog, .value = update.session_id});
    }
    if (!update.ticket || update.is_leaving) return;
    record_track_request(now, update.ticket->track_id);
    trace_event({.time = now, .event = "subscribe", .peer = fog, .value = update.ticket->serial});
    if (shard_.description.nodes[fog].outages.empty()) return;
    const std::pair ticket{fog, update.ticket->serial};
    if (std::ranges::find(process_->tickets, ticket) != process_->tickets.end()) return;
    process_->tickets.push_back(ticket);
    shard_.check_fog_liveness(now, node_, fog, "player_subscribed_to_dead_node");
  }

  void handle_message(RunTime now, NodeIndex fog, const SubscriptionStatus& status) {
    if (status.state != SubscriptionState::accepted &&
        process_->supply.is_subscription_live(status.session_id)) {
      process_->history.add_event(
          {now, PlayerEventKind::fog_withdrawal, fog, static_cast<std::uint32_t>(status.state)});
      process_->history.retain_events(now);
    }
    process_->supply.add_subscription_status(now, fog, status);
    shard_.record_span_receipts(now, node_, status.index_records);
  }

  void check_rejection(RunTime now, const EdgeStatus& status) {
    std::optional<Period>& first = process_->first_rejection;
    const std::optional<RunTime> admission_time = process_->session.admission_time;
    const bool is_rejected = !status.is_admitted && admission_time &&
                             (status.stream_error != StreamError::ended ||
                              !has_command(shard_.description, {ControlKind::end_match}, now));
    if (!is_rejected) return first.reset();
    const RunTime request_time = std::min(now, process_->contacts.get_request_time(status));
    // A delayed answer to the join says nothing about the session that has begun since.
    if (request_time < admission_time) return;
    if (!first) first = Period{request_time, now};
    // A request or its answer may have been delayed, such as in the socket of a frozen player.
    if (std::min(request_time - first->start, now - first->end) <=
        shard_.description.playout_deadline) {
      return;
    }
    first.reset();
    add_eviction(now, "wait_not_reported", "edges queue an admitted player, which does not say so");
  }

  void record_answer(RunTime now) {
    // After a match, only the player's notice shows that an answer concerns the next one.
    SessionRecord& session = process_->session;
    if (!session.answer_time && session.previous_end_cause != SessionEnd::match_end)
      session.answer_time = now;
    close_join_request(now);
  }

  void close_join_request(RunTime now) {
    const auto start = std::exchange(process_->unanswered_time, std::nullopt);
    if (!start || now - *start <= answer_timeout) return;
    process_->session.unanswered_joins.push_back({*start, now});
    process_->contacts.retain_packets();
  }

  void record_admission(RunTime now) {
    if (process_->session.admission_time) return;
    record_answer(now);
    finish_expired_session(never);
    trace_event({.time = now, .event = "admit"});
    process_->session.admission_time = now;
    --shard_.progress.waiting_count;
    ++shard_.progress.admitted_count;
  }

  // Returns false if `sequence` is out of order.
  bool add_played_sequence(RunTime now, Segment& segment, SequenceNumber sequence) {
    auto& ranges = segment.played_ranges;
    PlayerTrack& track = process_->tracks[segment.track];
    const SequenceNumber previous = std::max(track.played_sequence, track.earlier_sequence);
    if (sequence <= previous) {
      shard_.record.violations.add_violation(
          Promise::order, "sequence_not_increasing",
          {now, node_, sequence,
           fmt::format("played after {}:{}", previous.get_epoch(), previous.get_index()),
           segment.track});
      return false;
    }
    track.played_sequence = sequence;
    record_named_chunk(now, segment.track, sequence);
    if (!ranges.empty() && sequence == ranges.back().last.get_next()) {
      ranges.back().last = sequence;
    } else {
      ranges.push_back({sequence, sequence});
    }
    return true;
  }

  // Within a track, add_played_sequence and the catalog's rules ensure the order.
  void advance_timeline(RunTime now, SequenceNumber sequence, std::uint64_t offset,
                        std::uint64_t size) {
    const auto& get_capture_time = shard_.description.get_capture_time;
    const TrackId previous_track = std::exchange(process_->played_track, process_->track);
    if (previous_track != process_->track && process_->last_played_offset &&
        get_capture_time(offset) <= get_capture_time(*process_->last_played_offset)) {
      shard_.record.violations.add_violation(
          Promise::order, "moment_played_twice",
          {now, node_, sequence, fmt::format("after track {}", previous_track.value),
           process_->track});
    }
    process_->last_played_offset = offset + size - 1;
  }

  // Returns false for a chunk that does not count, such as a catch-up chunk.
  bool try_add_delay(RunTime now, SessionRecord& record, RunTime t0) {
    SecondRecord* second = shard_.find_second(t0);
    if (second == nullptr || t0 < record.admission_time) return false;
    second->delays_ms.add_value(to_milliseconds(now - t0));
    if (has_slow_line_) second->slow_line_delays_ms.add_value(to_milliseconds(now - t0));
    ++record.played_count;
    if (now - t0 <= shard_.description.playout_deadline) {
      ++second->on_time_count;
      ++record.on_time_count;
    }
    return true;
  }

  StripeKeys keys_;
  std::unique_ptr<Process> process_;
  std::uint32_t account_index_ = 0;  // Of the latest token.
  std::optional<StrayStream> stray_stream_;
  bool has_slow_line_ = has_slow_line(shard_.description, node_);
};

}  // namespace

std::unique_ptr<SenderRecorder> create_player_recorder(Shard& shard, NodeIndex node) {
  return std::make_unique<PlayerRecorder>(shard, node);
}

}  // namespace fogrelay::checker
