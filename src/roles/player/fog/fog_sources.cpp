#include "roles/player/fog/fog_sources.h"

#include <algorithm>
#include <cmath>

#include "roles/player/fog/secondary_stripes.h"

namespace fogrelay::player {
namespace {

constexpr double connect_grace_count = 2.2;  // For this many attempts, no edge needs to stand in.
constexpr std::int64_t connect_attempt_count = 5;
constexpr std::uint64_t suspect_chunk_count = 3;
// A node whose feed has stalled comes back with its backlog, so a suspect is kept for a while.
constexpr Duration suspect_timeout = 2500ms;
constexpr Duration suspect_update_interval = 500ms;
constexpr Duration max_check_interval = 100ms;
constexpr Duration index_request_interval = 100ms;
constexpr double max_excess_loss = 0.2;
constexpr double max_tolerated_loss = 0.7;
constexpr double max_tolerated_corruption = 0.3;  // Each corrupt stripe also costs an audit.
constexpr double corrupt_gain = 0.05;
constexpr std::uint32_t min_judged_count = 20;
// A scheduler judges each report alone, and cannot tell a loss of 3% from none in fewer stripes.
constexpr std::uint32_t min_reported_count = 80;
constexpr float retransmit_recovery = 0.002F;
// Further nodes fail during the onset of a shortage, and a low rendition reveals that only slowly.
constexpr Duration shortage_onset_duration = 3s;
constexpr std::size_t onset_stripe_count = 28;

}  // namespace

FogSources::FogSources(const Settings& settings, Network& network, Random& random,
                       const StreamInfo& stream, ChunkAssembler& assembler)
    : hold_duration_(get_hold_duration(settings)),
      playout_deadline_(settings.playout_deadline),
      network_(network),
      random_(random),
      receipt_signer_{.min_interval = settings.report_interval / 2},
      history_(settings, network),
      stream_(&stream),
      assembler_(&assembler) {}

void FogSources::add_source(TimePoint now, const FogGrant& grant, std::size_t scheduler_index,
                            const Address& own_address) {
  if (grant.path_class >= path_class_count || grant.ticket.track_id != stream_->get_track_id())
    return;
  if (sources_.size() == max_source_count) {
    const auto dormant = std::ranges::find(sources_, SourceState::dormant, &FogSource::state);
    if (dormant == sources_.end()) return;
    remove_source(now, static_cast<std::size_t>(dormant - sources_.begin()));
  }
  network_.trace_stripe_key(grant.address, grant.key);
  // A browser's handshake comes first.
  const TimePoint connect_time =
      network_.is_connected(grant.address) ? now : now + 3 * connect_interval_;
  FogSource& source = start_session({.is_trial = (unreachable_mask_ >> grant.path_class & 1) != 0,
                                     .receipts = {receipt_signer_, grant.node_id},
                                     .state_time = connect_time,
                                     .grant = grant,
                                     .ticket_address = own_address,
                                     .scheduler_index = scheduler_index});
  send_update(now, source);
  update_supply(now);
}

FogSource& FogSources::start_session(FogSource source) {
  do source.session_id = history_.allocate_session_id();
  while (std::ranges::count(session_ids_, source.session_id) > 0);
  source.grant.ticket.track_id = stream_->get_track_id();
  source.receiver = StripeReceiver{stream_->get_track_id()};
  session_ids_.push_back(source.session_id);
  return sources_.emplace_back(std::move(source));
}

void FogSources::handle_stripe_packet(TimePoint now, const StripePacket& packet) {
  const auto id = std::ranges::find(session_ids_, packet.header.session_id);
  if (id == session_ids_.end()) return history_.handle_stray_stripe(now, packet.header.session_id);
  FogSource& source = sources_[static_cast<std::size_t>(id - session_ids_.begin())];
  // A node may send a secondary stripe that the player has just released.
  const auto position =
      find_stripe_position(source.grant.ticket.stripe_index, packet.header.stripe_index);
  if (!position) return;
  add_references(source);
  const std::optional<Stripe> stripe = source.receiver.receive_packet(packet, source.grant.key);
  if (!stripe) return;

  const auto reference_time = assembler_->add_stripe(now, *stripe, source.grant.node_id);
  source.byte_count += static_cast<std::uint32_t>(stripe->data.size());
  source.receipts.add_bytes(static_cast<std::uint32_t>(stripe->data.size()));
  if (*position > 0) {
    source.substitutes.record_arrival(now, stripe->header);
    if (*position == source.secondary_count) source.secondary_time = now;
    return;
  }
  source.retransmit_credit =
      std::min(max_retransmit_credit,
               source.retransmit_credit +
                   (stripe->header.is_repair ? retransmit_cost + 1 : retransmit_recovery));
  source.due_count = assembler_->get_due_count();
  source.first_miss_time.reset();
  source.last_header = stripe->header;
  source.arrival_time = now;
  if (stripe->header.is_repair) return;
  source.has_delivered = true;
  source.has_spare_capacity = stripe->header.has_spare_capacity;
  omitted_count_ += stripe->header.omits_next ? 1 : 0;
  source.tracker.add_arrival(now, stripe->header, reference_time, stream_->get_chunk_interval());
  if (source.grant.replaced_node_id) end_replaced_source(source);
  if (source.state != SourceState::live) set_state(now, source, SourceState::live);
}

void FogSources::record_retired_stripe(TimePoint now, const RetiredStripe& retired) {
  for (FogSource& source : sources_) {
    if (source.grant.node_id != retired.node_id ||
        !source.substitutes.record_arrival(now, retired.stripe.header)) {
      continue;
    }
    source.byte_count += static_cast<std::uint32_t>(retired.stripe.data.size());
    source.receipts.add_bytes(static_cast<std::uint32_t>(retired.stripe.data.size()));
    return;
  }
}

// A node may retransmit a chunk of an earlier epoch, and may have missed a new epoch's long
// headers.
void FogSources::add_references(FogSource& source) const {
  source.receiver.add_reference(assembler_->find_newest_span_start());
  source.receiver.add_reference(assembler_->get_next_sequence());
  source.receiver.add_reference(stream_->get_confirmed_sequence());
}

IndexUpdate FogSources::handle_status_packet(TimePoint now, const Address& address,
                                             ByteView datagram) {
  const auto packet = parse_subscription_packet(datagram);
  if (!packet) return {};
  const auto source = std::ranges::find_if(sources_, [&](const FogSource& candidate) {
    return candidate.grant.address.ip == address.ip &&
           verify_subscription_packet(datagram, candidate.grant.key);
  });
  const auto message =
      source == sources_.end() ? std::nullopt : decode_control_message(packet->message);
  const auto* status = message ? std::get_if<SubscriptionStatus>(&*message) : nullptr;
  if (status == nullptr) return {};
  network_.trace_message(Direction::received, address, packet->message);
  handle_status(now, static_cast<std::size_t>(source - sources_.begin()), *status);
  return {.track_id = stream_->get_track_id(), .signed_records = status->index_records};
}

void FogSources::request_index(TimePoint now, const IndexRequest& request) {
  if (sources_.empty() || now - index_request_time_ < index_request_interval) return;
  index_request_time_ = now;
  FogSource& source = sources_[++index_request_count_ % sources_.size()];
  if (source.state != SourceState::connecting) send_update(now, source, {.index_request = request});
}

void FogSources::handle_status(TimePoint now, std::size_t index, const SubscriptionStatus& status) {
  FogSource& source = sources_[index];
  // The node submits the previous serial's receipt once it has one for the new serial.
  if (status.receipt_offer && source.receipts.handle_offer(*status.receipt_offer) &&
      source.state != SourceState::connecting)
    source.next_update_time = now;
  if (status.state == SubscriptionState::accepted && status.session_id != source.session_id) {
    // The node continues the previous track.
    check_time_ = now;
    return leave_source(now, index);
  }

  switch (status.state) {
    case SubscriptionState::accepted:
      source.has_answered = true;
      source.secondary_limit = status.secondary_limit;
      source.substitutes.is_supported = status.sends_substitutes;
      if (std::exchange(source.is_handed_over, false)) source.replacement = Replacement::none;
      if (source.state != SourceState::connecting) break;
      source.rtt = now - source.update_time;
      source.first_sequence = status.first_sequence;
      source.due_count = assembler_->get_due_count();
      set_state(now, source, SourceState::live);
      break;
    case SubscriptionState::challenged:
      if (std::exchange(source.challenge, status.challenge) != status.challenge) {
        send_update(now, source);
      }
      break;
    case SubscriptionState::ending:
      source.is_handed_over |= !source.is_ending();
      mark_ending(source, false);
      update_supply(now);  // The next tick must not take the supply for complete.
      break;
    default:
      record_answer(source);
      if (source.is_handed_over) history_.add_departure(source);
      history_.failure_count += source.is_healthy() && !source.grant.is_revocable ? 1 : 0;
      remove_source(now, index);
      break;
  }
  check_time_ = now;
}

// The path to a node behind a NAT has just opened. A symmetric NAT gives it a new port.
void FogSources::handle_punch(TimePoint now, const Address& address, ByteView datagram) {
  if (datagram.size() != punch_packet_size) return;
  for (FogSource& source : sources_) {
    if (source.state == SourceState::connecting && source.grant.address.ip == address.ip &&
        source.grant.node_id == read_big_endian<std::uint64_t>(&datagram[1])) {
      // A node punches once per stripe, and each update draws a reply from its uplink.
      const bool has_moved = std::exchange(source.grant.address, address) != address;
      if (!std::exchange(source.is_punched, true) || has_moved) send_update(now, source);
    }
  }
}

void FogSources::run_tick(TimePoint now, bool is_complete) {
  if (now < check_time_ && checked_due_count_ == assembler_->get_due_count()) return;
  checked_due_count_ = assembler_->get_due_count();
  check_time_ = now + max_check_interval;
  for (std::size_t index = sources_.size(); index-- > 0;) {
    if (check_source(now, sources_[index], is_complete)) {
      sources_[index].send_update(now, network_,
                                  {.is_leaving = true, .lacks_replacement = !is_complete});
      if (sources_[index].is_silent()) history_.add_departure(sources_[index]);
      remove_source(now, index);
    }
  }
  history_.repeat_leaves(now, is_complete);
  balance_redundancy(now);
  update_supply(now);
  for (FogSource* source : update_secondary_stripes(now)) send_update(now, *source);
}

std::vector<FogSource*> FogSources::update_secondary_stripes(TimePoint now) {
  if (!shortage_time_) return {};
  const bool is_onset = now - *shortage_time_ < shortage_onset_duration;
  StripeSet primary_stripes;
  for (const FogSource& source : sources_) {
    if (source.state == SourceState::live && source.is_healthy())
      primary_stripes.set(source.grant.ticket.stripe_index);
  }
  const bool has_ended = !is_onset && primary_stripes.count() >= data_stripe_count;
  if (has_ended) shortage_time_.reset();
  const std::uint32_t slot_size = std::max(1U, whole_slot_size - slot_discount_);
  const SecondaryGoal goal{
      .stripe_count = is_onset && takes_extras_ ? onset_stripe_count : data_stripe_count + 1,
      .max_count = static_cast<std::uint8_t>(
          has_ended
              ? 0
              : std::min<std::uint32_t>(whole_slot_size / slot_size - 1, max_secondary_count)),
      .chunk_interval = stream_->get_chunk_interval()};
  std::vector<FogSource*> sources = plan_secondary_stripes(now, sources_, supply_.expected, goal);
  update_supply(now);
  return sources;
}

bool FogSources::check_source(TimePoint now, FogSource& source, bool is_complete) {
  const Duration chunk_interval = stream_->get_chunk_interval();
  source.substitutes.remove_expired(now - playout_deadline_);
  // The node has ended the subscription during the player's pause. After a change of track, it
  // could not authenticate the ticket either, and would seem silent.
  if (source.grant.is_revocable && now - source.update_time > subscription_timeout) return true;
  if (source.state == SourceState::live) {
    const std::uint64_t missed_count = checked_due_count_ - source.due_count;
    const TimePoint first_miss_time = source.first_miss_time.value_or(now);
    if (missed_count > 0) source.first_miss_time = first_miss_time;
    if (missed_count >= suspect_chunk_count) {
      const TimePoint suspect_time =
          first_miss_time + source.tracker.get_lag_bound(chunk_interval) + chunk_interval * 11 / 4;
      check_time_ = std::min(check_time_, suspect_time);
      if (now >= suspect_time) set_state(now, source, SourceState::suspect);
    }
  } else if (source.state == SourceState::dormant) {
    if (supply_.live.count() >= data_stripe_count || now - source.state_time > hold_duration_) {
      return true;
    }
  } else if (source.state == SourceState::connecting
                 ? now - std::max(source.state_time, setup_time_) >
                       connect_attempt_count * connect_interval_
                 : now - source.state_time > suspect_timeout) {
    if (source.state == SourceState::connecting) {
      history_.paths.record_failure(source.grant.path_class);
      history_.failure_count += source.is_trial ? 0 : 1;
    }
    // The scheduler notices a dead node by itself, and many silent ones are a fault of the line.
    if (source.state == SourceState::suspect && source.has_answered &&
        2 * supply_.live.count() >= data_stripe_count) {
      history_.record_failure(now, source);
    }
    history_.exclude_node(now, source, NodeFault::silent);
    if (source.state == SourceState::connecting || source.grant.is_revocable) return true;
    set_state(now, source, SourceState::dormant);
  }
  if (source.is_ending() && is_complete) {
    // A slow node is behind its replacement, and nobody else would send the chunks between them.
    if (!source.is_handed_over || assembler_->get_next_sequence() > source.handover_sequence)
      return true;
  } else if (!assembler_->get_chunks().empty()) {
    source.handover_sequence =
        std::max(stream_->get_latest_sequence(), assembler_->get_chunks().rbegin()->first);
  }
  if (now >= source.next_update_time) send_update(now, source);
  if (source.state == SourceState::connecting) check_time_ = std::min(check_time_, now + 30ms);
  return false;
}

// Keeps exactly the first 20 distinct live stripes needed: a revocable one takes over from a
// failed one, and a replaced source that has come back is released.
void FogSources::balance_redundancy(TimePoint now) {
  StripeSet needed;
  for (std::size_t index = sources_.size(); index-- > 0;) {
    FogSource& source = sources_[index];
    if (source.state != SourceState::live || source.is_ending() || source.grant.is_revocable)
      continue;
    if (source.grant.replaced_node_id) continue;  // It displaces no other source than that one.
    const std::uint8_t stripe_index = source.grant.ticket.stripe_index;
    if (needed[stripe_index] || needed.count() == data_stripe_count) {
      source.grant.is_revocable = true;
      if (needed[stripe_index] || sources_.size() >= max_stripes_per_player) {
        source.replacement = Replacement::required;
      }
      source.next_update_time = now;
    } else {
      needed.set(stripe_index);
    }
  }
  for (const FogSource& source : sources_) {
    if (source.state == SourceState::connecting && !source.is_trial && !source.grant.is_revocable) {
      needed.set(source.grant.ticket.stripe_index);
    }
  }
  for (FogSource& source : sources_) {
    if (needed.count() >= data_stripe_count) return;
    if (source.grant.is_revocable && source.state == SourceState::live && !source.is_ending()) {
      source.grant.is_revocable = false;
      needed.set(source.grant.ticket.stripe_index);
      send_update(now, source);
    }
  }
}

void FogSources::update_supply(TimePoint now) {
  supply_ = {};
  std::optional<std::uint64_t> first_node_id;
  bool has_second_node = false;
  for (const FogSource& source : sources_) {
    const std::uint8_t index = source.grant.ticket.stripe_index;
    const bool is_live = source.state == SourceState::live;
    // A node that is busy with retransmissions sends nothing new, but its player does not starve.
    if (source.state == SourceState::suspect && source.arrival_time > source.state_time &&
        now - source.arrival_time < suspect_update_interval) {
      supply_.delivering.set(index);
    }
    if (!is_live &&
        (source.is_silent() || source.is_trial ||
         now - source.state_time > scale_duration(connect_interval_, connect_grace_count))) {
      continue;
    }
    const StripeSet stripes = source.get_stripes();
    if (source.corrupt_share < max_tolerated_corruption) supply_.delivering |= stripes;
    if (source.replacement != Replacement::required) {
      supply_.tolerated |= stripes;
      supply_.secondary_count += source.secondary_count;
    }
    if (!source.is_ending()) supply_.expected |= stripes;
    if (!source.is_ending() && is_live && (source.has_delivered || !requires_delivery_))
      supply_.live |= stripes;
    has_second_node |= first_node_id.value_or(source.grant.node_id) != source.grant.node_id;
    first_node_id = source.grant.node_id;
  }
  assembler_->set_has_fog(has_second_node);
}

void FogSources::leave_source(TimePoint now, std::size_t index) {
  FogSource& source = sources_[index];
  source.send_update(now, network_, {.is_leaving = true, .lacks_replacement = true});
  source.state_time = now;
  history_.add_departure(source);
  ++history_.failure_count;
  remove_source(now, index);
}

void FogSources::leave_all(TimePoint now) {
  while (has_sources()) leave_source(now, sources_.size() - 1);
  update_supply(now);
}

void FogSources::change_track(TimePoint now, const StreamInfo& stream, ChunkAssembler& assembler,
                              SequenceNumber start_sequence) {
  for (FogSource& source : sources_) add_references(source);
  stream_ = &stream;
  assembler_ = &assembler;
  for (std::size_t index = sources_.size(); index-- > 0;) {
    FogSource& source = sources_[index];
    if (source.state != SourceState::live || !source.is_healthy()) {
      leave_source(now, index);
      continue;
    }
    start_session({.receipts = std::exchange(source.receipts, {}),
                   .start_sequence = start_sequence,
                   .substitutes = {.is_supported = source.substitutes.is_supported},
                   .state_time = now,
                   .grant = source.grant,
                   .ticket_address = source.ticket_address,
                   .scheduler_index = source.scheduler_index,
                   .counter = source.counter});
    remove_source(now, index);
  }
  check_time_ = now;
  update_supply(now);
  update_secondary_stripes(now);
  for (FogSource& source : sources_) send_update(now, source);
}

void FogSources::mark_corrupt(TimePoint now, std::uint64_t node_id) {
  retired_sources_.remove_node(node_id);
  for (FogSource& source : sources_) {
    if (source.grant.node_id != node_id) continue;
    has_new_corruption_report_ |= source.corrupt_share == 0;
    const std::uint64_t due_count = assembler_->get_due_count();
    const auto chunk_count = due_count - std::exchange(source.corrupt_due_count, due_count);
    source.corrupt_share =
        source.corrupt_share * std::pow(1 - corrupt_gain, chunk_count) + corrupt_gain;
    const bool is_tolerated = source.corrupt_share < max_tolerated_corruption;
    source.is_handed_over = false;
    mark_ending(source, is_tolerated);
    history_.exclude_node(now, source, NodeFault::corrupt);
  }
  update_supply(now);
}

void FogSources::add_expected(TimePoint now, ChunkRepair& repair, TimePoint deadline) const {
  auto& [sequence, chunk, chunk_interval, is_urgent, expected, is_edge_idle] = repair;
  for (const FogSource& source : sources_) {
    const bool is_expected =
        source.state == SourceState::live
            ? sequence >= source.first_sequence && !chunk.was_corrupt() &&
                  source.tracker.get_state(now, sequence, chunk.reference_time, chunk_interval) ==
                      StripeState::expected
            : source.state == SourceState::connecting && !source.is_trial &&
                  (source.start_sequence.is_set() || chunk.max_origin_time > source.state_time) &&
                  now - source.state_time < connect_interval_;
    const TimePoint turn_time = source.state == SourceState::live
                                    ? source.tracker.get_turn_time(sequence, chunk_interval)
                                    : infinite_future;
    if (!is_expected || turn_time > deadline) continue;
    expected.set(source.grant.ticket.stripe_index);
    if (source.secondary_count > 0) expected |= source.get_stripes();
  }
}

void FogSources::send_retransmit_requests(TimePoint now) {
  for (const auto& [source, update] : retransmit_batch_) send_update(now, *source, update);
  retransmit_batch_.clear();
  for (FogSource& source : sources_) {
    if (!source.substitutes.unsent_requests.empty()) send_update(now, source);
  }
}

void FogSources::fill_request(TimePoint now, AssignmentRequest& request) {
  StripeSet held;
  PathHistory::Counts live_counts{};
  PathClassMask connecting_mask = 0;
  for (const FogSource& source : sources_) {
    if (source.state == SourceState::live) ++live_counts.at(source.grant.path_class);
    if (source.state == SourceState::connecting) connecting_mask |= 1U << source.grant.path_class;
    if (source.is_healthy()) {
      held.set(source.grant.ticket.stripe_index);
      request.held_stripe_indices.push_back(source.grant.ticket.stripe_index);
      request.held_node_ids.push_back(source.grant.node_id);
    } else {
      request.excluded_node_ids.push_back(source.grant.node_id);
    }
  }
  history_.fill_request(now, request);
  request.unreachable_mask = unreachable_mask_ = history_.paths.get_unreachable_mask(live_counts);
  request.track_id = stream_->get_track_id();
  request.slot_discount = slot_discount_;
  request.stream_index = stream_index_;
  request.trial_mask = unreachable_mask_ & ~connecting_mask;
  const auto held_count = static_cast<std::uint32_t>(held.count());
  request.needed_count = count_missing_stripes(held_count);
  request.extra_count = takes_extras_ ? held_count + request.needed_count - data_stripe_count
                                      : max_stripes_per_player;
}

ReceiverReport FogSources::make_report(TimePoint now, std::uint32_t& scheduler_mask) {
  ReceiverReport report;
  std::vector<double> losses;
  bool has_enough_stripes = false;
  for (FogSource& source : sources_) {
    const auto [expected_count, lost_count] = source.tracker.take_counts();
    report.sources.push_back(history_.take_bytes(source));
    source.unreported_counts.expected_count += expected_count;
    source.unreported_counts.lost_count += lost_count;
    has_enough_stripes |= source.unreported_counts.expected_count >= min_reported_count;
    losses.push_back(expected_count < min_judged_count ? 0.0 : 1.0 * lost_count / expected_count);
    scheduler_mask |= 1U << source.scheduler_index;
  }
  std::vector<double> sorted_losses = losses;
  std::ranges::sort(sorted_losses);
  for (std::size_t index = 0; index < losses.size(); ++index) {
    if (has_enough_stripes) {
      const auto [expected_count, lost_count] =
          std::exchange(sources_[index].unreported_counts, {});
      report.sources[index].expected_count = expected_count;
      report.sources[index].lost_count = lost_count;
    }
    if (losses[index] > 2 * sorted_losses[losses.size() / 2] + max_excess_loss) {
      mark_ending(sources_[index], losses[index] < max_tolerated_loss);
      history_.exclude_node(now, sources_[index], NodeFault::lossy);
      history_.record_failure(now, sources_[index]);
    }
  }
  update_supply(now);  // A lossy source stays until it is replaced.
  history_.fill_report(now, report, scheduler_mask);
  has_new_corruption_report_ = false;
  return report;
}

void FogSources::send_update(TimePoint now, FogSource& source, SubscriptionUpdate update) {
  // A suspect may have lost sight of the player behind a new NAT mapping, and then challenges it.
  if (source.state != SourceState::live) {
    update.ticket = source.grant.ticket;
    update.ticket_address = source.ticket_address;
    update.challenge = source.challenge;
    update.session_age = now - admission_time_.value_or(now);
  }
  if (source.state == SourceState::connecting) {
    update.start_sequence = source.start_sequence;
  } else if (source.secondary_count > 0) {
    update.start_sequence = assembler_->get_unready_sequence();
  }
  update.is_unreported = is_unreported_;
  source.send_update(now, network_, update);
  source.next_update_time =
      now + (source.state == SourceState::connecting ? connect_interval_
             : source.is_silent()                    ? suspect_update_interval
                                  : random_.add_jitter(subscription_renewal_interval));
}

void FogSources::set_state(TimePoint now, FogSource& source, SourceState state) {
  if (state == SourceState::suspect && source.is_healthy()) ++history_.failure_count;
  if (state == SourceState::suspect) {
    lost_node_id_ = source.grant.node_id;
    requires_delivery_ = !source.has_delivered;
    source.has_answered = false;
  }
  if (state == SourceState::live) record_answer(source);
  // A browser opens its connections in turn, so on a slow device the others are not yet overdue.
  if (source.state == SourceState::connecting && network_.has_socket_per_peer()) setup_time_ = now;
  source.state = state;
  source.state_time = now;
  source.next_update_time =
      state == SourceState::live ? now + random_.add_jitter(subscription_renewal_interval) : now;
  check_time_ = std::min(check_time_, now);
}

void FogSources::record_answer(FogSource& source) {
  if (source.state != SourceState::connecting) return;
  history_.paths.record_answer(source.grant.path_class, source.is_trial);
  has_path_recovered_ |= std::exchange(source.is_trial, false);
}

void FogSources::end_replaced_source(FogSource& replacement) {
  const auto node_id = std::exchange(replacement.grant.replaced_node_id, std::nullopt);
  const auto replaced = std::ranges::find_if(sources_, [&](const FogSource& source) {
    return source.grant.node_id == node_id && !source.is_ending();
  });
  if (replaced != sources_.end()) mark_ending(*replaced, true);
}

void FogSources::mark_ending(FogSource& source, bool is_tolerated) {
  if (source.is_healthy()) lost_node_id_ = source.grant.node_id;
  history_.failure_count += source.is_healthy() ? 1 : 0;
  source.replacement =
      std::max(source.replacement, is_tolerated ? Replacement::optional : Replacement::required);
}

void FogSources::remove_source(TimePoint now, std::size_t index) {
  if (sources_[index].state == SourceState::live && sources_[index].is_healthy())
    lost_node_id_ = sources_[index].grant.node_id;
  history_.record_removal(sources_[index]);
  if (sources_[index].grant.ticket.track_id == stream_->get_track_id())
    add_references(sources_[index]);
  retired_sources_.add_source(now, std::move(sources_[index]));
  sources_.erase(sources_.begin() + static_cast<std::ptrdiff_t>(index));
  session_ids_.erase(session_ids_.begin() + static_cast<std::ptrdiff_t>(index));
}

}  // namespace fogrelay::player
