#include "testing/checker/edge_contacts.h"

#include <algorithm>
#include <utility>

#include "testing/checker/record.h"

namespace fogrelay::checker {
namespace {

// Packets that precede the last contact by more than this are evidence for nothing new.
constexpr Duration packet_history_duration = 10s;
// A skip is logged within this many playout deadlines of t0, unless the next is logged with it.
constexpr int max_skip_age = 3;

// The delay that `delay_spike` events add to the node's link at `time`.
Duration get_link_delay(const NodeDescription& node, RunTime time) {
  Duration delay{};
  for (const DelaySpike& spike : node.delay_spikes) {
    if (!spike.is_cpu_limit && spike.start <= time && time < spike.end) delay += spike.delay;
  }
  return delay;
}

}  // namespace

void EdgeContacts::add_packet(const ControlPacket& packet) {
  packets_.push_back(packet);
  if (!packet.is_sent) return;
  Contact& contact = get_contact(packet.edge);
  packets_.back().expects_reply |= std::exchange(contact.has_unsent_update, false);
  if (!packet.is_handshake) ++contact.message_count;
  if (std::exchange(contact.is_connecting, packet.is_handshake) == packet.is_handshake) return;
  // A message is traced before the channel either transmits it or starts a handshake. A browser's
  // first hello leaves some time later.
  for (Request& entry : requests_) {
    EdgeRequest& request = entry.request;
    if (request.edge != packet.edge) continue;
    if (packet.is_handshake && entry.message_count == contact.message_count) {
      request.transmit_time = never;
    } else if (!packet.is_handshake && request.end == never) {
      request.transmit_time = std::min(request.transmit_time, packet.time);
    }
  }
}

void EdgeContacts::add_update(RunTime now, NodeIndex edge, const PlayerUpdate& update,
                              SequenceNumber heard_sequence) {
  clock_offset_ = now - update.send_time;
  Contact& contact = get_contact(edge);
  contact.has_unsent_update = !update.is_leaving;
  contact.is_optional = update.is_optional;
  if (contact.track == update.track_id && contact.requested_mask == update.direct_mask) return;
  contact.track = update.track_id;
  contact.requested_mask = update.direct_mask;
  for (Request& entry : requests_) {
    if (entry.request.edge != edge || entry.sequence.is_set()) continue;
    entry.request.end = std::min(entry.request.end, now);
  }
  add_request(now, edge, update.track_id, {}, update.direct_mask);
  if (update.direct_mask != 0) requests_.back().heard_sequence = heard_sequence;
}

bool EdgeContacts::add_status(RunTime now, NodeIndex edge, const EdgeStatus& status,
                              Duration grace_period) {
  if (contact_time_ == never) contact_time_ = now;
  // An announcement or an old reply may have waited in the socket of a frozen player.
  if (status.echoed_send_time != 0us) {
    add_round_trip(std::min(now, get_request_time(status)), now, grace_period);
  }
  Contact& contact = get_contact(edge);
  const bool is_refusal = status.is_admitted && status.retry_after > 0us && !contact.is_optional &&
                          status.track_id == contact.track &&
                          count_stripes(status.direct_mask) < count_stripes(contact.requested_mask);
  const Period period{now, now + status.retry_after};
  if (is_refusal) refusals_.push_back({.track = status.track_id, .refusal = {edge, period}});
  if (status.is_admitted && status.is_unavailable && status.retry_after > 0us) {
    deferrals_.push_back({status.track_id, status.latest_sequence, {edge, period, true}});
  }
  return is_refusal;
}

void EdgeContacts::add_repair_request(RunTime now, NodeIndex edge, TrackId track,
                                      const StripeRequest& request) {
  StripeMask new_mask = request.mask;
  for (const Request& other : requests_) {
    if (other.track == track && other.sequence == request.sequence && other.request.edge == edge) {
      new_mask &= ~other.request.mask;
    }
  }
  add_request(now, edge, track, request.sequence, new_mask);
}

void EdgeContacts::add_repair_refusal(NodeIndex edge, TrackId track, SequenceNumber sequence,
                                      Period period) {
  if (sequence.is_set()) refusals_.push_back({track, sequence, {edge, period}});
}

void EdgeContacts::release_chunk(TrackId track, SequenceNumber sequence, RunTime min_t0) {
  const auto is_obsolete = [&](const auto& entry, RunTime end) {
    return entry.sequence.is_set() ? entry.track == track && entry.sequence <= sequence
                                   : end < min_t0;
  };
  std::erase_if(requests_,
                [&](const Request& entry) { return is_obsolete(entry, entry.request.end); });
  std::erase_if(deferrals_,
                [&](const Refusal& entry) { return entry.refusal.period.end < min_t0; });
  std::erase_if(refusals_,
                [&](const Refusal& entry) { return is_obsolete(entry, entry.refusal.period.end); });
}

SkipRecord EdgeContacts::describe_skip(const RunDescription& description, NodeIndex player,
                                       RunTime now, TrackId track, SequenceNumber sequence) {
  if (now != skip_time_) {
    release_chunk(track, {},
                  std::exchange(skip_time_, now) - max_skip_age * description.playout_deadline);
  }
  SkipRecord skip{.sequence = sequence, .time = now};
  for (const Contact& contact : contacts_) {
    const Duration rtt = description.get_path_rtt(player, contact.edge);
    skip.path_rtt = std::max(skip.path_rtt, rtt);
    skip.current_path_rtt =
        std::max(skip.current_path_rtt, rtt + get_link_delay(description.nodes[player], now) +
                                            get_link_delay(description.nodes[contact.edge], now));
  }
  for (const auto& [other_track, other, request, heard_sequence, message_count] : requests_) {
    if (other_track == track && (other.is_set() ? other == sequence : heard_sequence < sequence)) {
      skip.requests.push_back(request);
    }
  }
  for (const auto& [other_track, other, refusal] : refusals_) {
    if (other_track != track || (other.is_set() && other != sequence)) continue;
    const auto previous =
        std::ranges::find_if(skip.refusals, [&, &next = refusal](const EdgeRefusal& entry) {
          return entry.edge == next.edge && next.period.start <= entry.period.end;
        });
    if (previous == skip.refusals.end()) {
      skip.refusals.push_back(refusal);
    } else {
      previous->period.end = std::max(previous->period.end, refusal.period.end);
    }
  }
  for (const auto& [other_track, latest_sequence, refusal] : deferrals_) {
    if (other_track == track && latest_sequence < sequence) skip.refusals.push_back(refusal);
  }
  release_chunk(track, sequence, -never);
  retain_packets();
  return skip;
}

std::optional<Period> EdgeContacts::find_absence(RunTime now, Duration grace_period) const {
  if (now - contact_time_ > grace_period) return Period{contact_time_, now};
  return absence_ && now - absence_->end <= answer_timeout ? absence_ : std::nullopt;
}

std::vector<ControlPacket> EdgeContacts::get_retained_packets() const {
  return {packets_.begin(), packets_.begin() + static_cast<std::ptrdiff_t>(retained_count_)};
}

EdgeContacts::Contact& EdgeContacts::get_contact(NodeIndex edge) {
  const auto contact = std::ranges::find(contacts_, edge, &Contact::edge);
  return contact != contacts_.end() ? *contact : contacts_.emplace_back(Contact{.edge = edge});
}

void EdgeContacts::add_request(RunTime now, NodeIndex edge, TrackId track, SequenceNumber sequence,
                               StripeMask mask) {
  if (mask == 0) return;
  const Contact& contact = get_contact(edge);
  requests_.push_back({.track = track,
                       .sequence = sequence,
                       .request = {edge, mask, now, contact.is_connecting ? never : now, never},
                       .message_count = contact.message_count});
}

void EdgeContacts::add_round_trip(RunTime send_time, RunTime now, Duration grace_period) {
  if (now - contact_time_ > grace_period) {
    absence_ = {contact_time_, now};
    return_time_ = send_time;
    retain_packets();
  }
  const auto first = packets_.begin() + static_cast<std::ptrdiff_t>(retained_count_);
  packets_.erase(first,
                 std::partition_point(first, packets_.end(), [&](const ControlPacket& packet) {
                   return packet.time < contact_time_ - packet_history_duration;
                 }));
  contact_time_ = std::max(contact_time_, send_time);
}

}  // namespace fogrelay::checker
