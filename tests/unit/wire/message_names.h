// The names of the messages' members and enumerators, which C++20 cannot list. Order is irrelevant.
#pragma once

#include <boost/describe.hpp>

#include "wire/catalog.h"
#include "wire/index_record.h"
#include "wire/origin_messages.h"
#include "wire/trusted_keys.h"

namespace fogrelay::inline base {
BOOST_DESCRIBE_ENUM(TrackFormat, transport_stream, cmaf)
}  // namespace fogrelay::inline base

namespace fogrelay::inline wire {

BOOST_DESCRIBE_STRUCT(ContentKey, (), (id, key, track_id))
BOOST_DESCRIBE_ENUM(NatType, port_restricted, cone, open, symmetric)
BOOST_DESCRIBE_STRUCT(SiteListProgress, (), (version, offset))
BOOST_DESCRIBE_STRUCT(QueueTicket, (), (start_time, mac))
BOOST_DESCRIBE_STRUCT(SiteListPage, (), (version, offset, is_last, bytes))
BOOST_DESCRIBE_STRUCT(PlaybackTotals, (),
                      (played_count, skipped_count, refused_count, corrupt_count))
BOOST_DESCRIBE_STRUCT(ViewerCounts, (), (played_count, skipped_count, first_skip_count, absence_ms))
BOOST_DESCRIBE_ENUM(ViewerPresence, elsewhere, counted, arriving)
BOOST_DESCRIBE_STRUCT(PlaybackReport, (),
                      (accepted, offered, delay_ranks, playing_age_s, session_age_s, presence,
                       has_cdn, has_uncounted_start))
BOOST_DESCRIBE_STRUCT(RenditionExclusion, (), (track_ids, max_rate))
BOOST_DESCRIBE_STRUCT(
    PlayerUpdate, (),
    (send_time, is_home, lease, is_discovery_complete, fog_stripe_count, other_direct_count,
     direct_mask, is_urgent, is_edge_only, needs_start, missing_key_id, newest_key_id, played_count,
     skipped_count, max_delay, is_queued_elsewhere, site_list, is_optional, admission_sequence,
     is_rejoining, nat_type, player_id, is_leaving, track_id, catalog_version, stream_name,
     max_rate, playback_sequence, refused_count, corrupt_count, is_downlink_slow, switch_reason,
     downlink_rate, session_age, running_duration, may_restart, queue_lease, totals, exclusion,
     index_requests, match, queue_ticket, is_first_join, repair, lost_stripe_count,
     step_down_sequence, lost_node_id, report, has_log_position, secondary_stripe_count))
BOOST_DESCRIBE_STRUCT(EpochStart, (), (epoch, predecessor))
BOOST_DESCRIBE_STRUCT(EdgeStatus, (),
                      (echoed_send_time, is_admitted, retry_after, is_unavailable, lease,
                       direct_mask, latest_sequence, expired_sequence, start_sequence, stream_time,
                       chunk_interval, keys, overflow_url, referral_site_id, queue_delay,
                       latest_age, free_stripe_count, origin_silence, awaits_start,
                       has_starved_players, track_id, catalog, admitted_track_id, next_track_id,
                       stream_error, is_delayed, recent_wire_rate, start_age, takeover_age,
                       index_updates, match, is_outside_rollout, should_hold_keyframes,
                       queue_ticket, has_request_surge, previous_start_sequence, clock_uncertainty))
BOOST_DESCRIBE_ENUM(StreamError, none, unknown, forbidden, ended)
BOOST_DESCRIBE_STRUCT(TrackSwitch, (), (previous_track_id, end_sequence, has_gap, status))
BOOST_DESCRIBE_STRUCT(TrackFeed, (), (track_id, resume_sequence, missing_stripes))
BOOST_DESCRIBE_STRUCT(FeedExtension, (), (track_id, secondary_count, start_sequence))
BOOST_DESCRIBE_STRUCT(SubstituteRequest, (), (track_id, stripe_index, first_sequence, chunk_mask))
BOOST_DESCRIBE_STRUCT(TrackStatus, (), (track_id, latest_sequence, stripe_rate, chunk_interval))
BOOST_DESCRIBE_STRUCT(AudienceReport, (),
                      (edge_rate, fog_rate, admitted_rate, playing_rate, lowered_rate,
                       lowered_count, waiting_count, idle_rate, covered_count, blocked_count))
BOOST_DESCRIBE_STRUCT(StripeRequest, (), (sequence, mask))
BOOST_DESCRIBE_STRUCT(RepairRequest, (),
                      (requests, lease, is_catch_up, track_id, omitted_count, downlink_delay))
BOOST_DESCRIBE_STRUCT(RepairRefusal, (),
                      (retry_after, sequences, expired_sequence, track_id, has_request_surge))
BOOST_DESCRIBE_STRUCT(AuditRequest, (), (sequence, stripe_indices, hashes, lease, track_id))
BOOST_DESCRIBE_STRUCT(AuditReply, (), (sequence, stripe_indices, hashes, track_id))
BOOST_DESCRIBE_STRUCT(FeedUpdate, (),
                      (send_time, stripe_indices, resume_sequence, missing_stripes, track_id,
                       site_list, slot_count, other_tracks, needed_count, unreported_count,
                       index_requests, extensions, slot_track_id, substitute_requests))
BOOST_DESCRIBE_STRUCT(FeedStatus, (),
                      (echoed_send_time, is_unavailable, latest_sequence, stripe_rate,
                       chunk_interval, edge_time, referral_site_id, track_id, other_tracks,
                       drain_share, index_updates, may_have_starved_players, omits_tracks,
                       omits_fed_tracks))
BOOST_DESCRIBE_STRUCT(JoinReferral, (), (site_id, class_mask, hop_count))
BOOST_DESCRIBE_STRUCT(HeadroomReport, (),
                      (committed_rate, capacity, has_starved_players, feed_count, player_count,
                       skipping_count, request_time, has_spare_stream, referral_site_id, audience,
                       impaired_count, join_referral, serves_all_players))
BOOST_DESCRIBE_STRUCT(Heartbeat, (),
                      (send_time, echoed_scheduler_time, site_id, domain_id, nat_type,
                       stripe_indices, has_feed, slot_count, needed_count, revocable_count,
                       redeemed_serial, mapped_port, sends_ice_checks, ending_count,
                       borrower_site_ids, lender_site_id))
BOOST_DESCRIBE_STRUCT(HeartbeatReply, (),
                      (scheduler_time, stripe_indices, is_draining, is_suspended, echoed_send_time,
                       site_id, ends_loans))
BOOST_DESCRIBE_STRUCT(Introduction, (), (player_address, ice_check))
BOOST_DESCRIBE_ENUM(SlotClaim, any, complete)
BOOST_DESCRIBE_STRUCT(AssignmentRequest, (),
                      (request_id, lease, site_id, nat_type, needed_count, extra_count,
                       held_stripe_indices, held_node_ids, excluded_node_ids, claim,
                       unreachable_mask, trial_mask, track_id, slot_discount, stream_index,
                       is_site_confirmed, is_repeated))
BOOST_DESCRIBE_STRUCT(Ticket, (), (serial, stripe_index, node_time, track_id, holder_id))
BOOST_DESCRIBE_STRUCT(FogGrant, (),
                      (node_id, address, ticket, key, is_revocable, path_class, introduction_token,
                       replaced_node_id, receipt))
BOOST_DESCRIBE_STRUCT(Assignment, (),
                      (request_id, grants, is_last, grant_count, is_draining, site_id, receipt_key,
                       retry_after, is_refused))
BOOST_DESCRIBE_STRUCT(GroupSupply, (), (node_count, free_count, lent_free_count, slot_count))
BOOST_DESCRIBE_STRUCT(PoolReport, (), (request_time, slot_count, needed_count, groups))
BOOST_DESCRIBE_STRUCT(IspDemand, (), (isp_id, slot_count))
BOOST_DESCRIBE_STRUCT(LoanRequest, (),
                      (borrower_site_id, first_group, last_group, node_count, slot_count,
                       isp_demands))
BOOST_DESCRIBE_STRUCT(LoanOrder, (), (borrower_site_id))
BOOST_DESCRIBE_STRUCT(SourceReport, (),
                      (node_id, expected_count, lost_count, is_corrupt, byte_count, receipt,
                       has_failed))
BOOST_DESCRIBE_STRUCT(ReceiverReport, (), (sources, site_id))
BOOST_DESCRIBE_STRUCT(SubscriptionUpdate, (),
                      (session_id, ticket, ticket_address, challenge, is_revocable, is_leaving,
                       retransmit_sequence, session_age, retransmit_mask, lacks_replacement,
                       receipt, is_unreported, index_request, needs_receipt_serial, start_sequence,
                       secondary_count, substitute_requests))
BOOST_DESCRIBE_ENUM(SubscriptionState, refused, accepted, challenged, ending, revoked)
BOOST_DESCRIBE_STRUCT(SubscriptionStatus, (),
                      (state, challenge, first_sequence, session_id, receipt_offer, index_records,
                       secondary_limit, sends_substitutes))
BOOST_DESCRIBE_STRUCT(ReceiptKey, (), (id, key))
BOOST_DESCRIBE_STRUCT(Receipt, (), (key_id, serial, byte_count, match_tag, mac))
BOOST_DESCRIBE_STRUCT(ReceiptOffer, (), (site_id, serial, proof, previous_byte_count))
BOOST_DESCRIBE_STRUCT(ReceiptReport, (), (receipts, first_serial, first_open_serial))
BOOST_DESCRIBE_STRUCT(SerialRange, (), (first, count))
BOOST_DESCRIBE_STRUCT(ReceiptStatus, (),
                      (stored_ranges, end_serial, proof_key, first_uncopied_serial, process_id))
BOOST_DESCRIBE_STRUCT(FinalReceipt, (), (node_id, proof, receipt, site_id))
BOOST_DESCRIBE_STRUCT(FinalReceipts, (), (receipts))
BOOST_DESCRIBE_STRUCT(FileRequest, (),
                      (nonce, requester_site_id, owner_site_id, name, offset, copied_hash))
BOOST_DESCRIBE_STRUCT(FilePage, (), (nonce, content_hash, bytes, is_last))
BOOST_DESCRIBE_STRUCT(QuotaEntry, (), (account_id, byte_count))
BOOST_DESCRIBE_STRUCT(QuotaTransfer, (), (entries))
BOOST_DESCRIBE_STRUCT(DelayProbe, (), (send_time, receive_time))
BOOST_DESCRIBE_ENUM(OriginClientKind, edge, origin, reader)
BOOST_DESCRIBE_STRUCT(CapacityBalance, (), (shortfall_rate, spare_rate, skipping_rate, idle_rate))
BOOST_DESCRIBE_STRUCT(OriginPoll, (),
                      (send_time, kind, needs_relay, latest_sequence, key_id, range_cursor,
                       catalog_version, balance, track_id, timeline_cursor, committed_rate,
                       index_requests, head_id, publication_mac, catalog_mac, packager_token,
                       input_programs, input_stream_name, input_mean_rate))
BOOST_DESCRIBE_STRUCT(TimelinePeriod, (),
                      (discontinuity_sequence, first_segment_index, encoder_pts, timeline_pts,
                       wall_time, entry_wall_time))
BOOST_DESCRIBE_STRUCT(TimelineCursor, (), (discontinuity_sequence, next_segment_index, time_offset))
BOOST_DESCRIBE_STRUCT(SequenceRange, (), (first, count))
BOOST_DESCRIBE_STRUCT(ClockReading, (), (epoch, stream_time, uncertainty))
BOOST_DESCRIBE_ENUM(OriginRole, recovering, standby, candidate, leader)
BOOST_DESCRIBE_STRUCT(ChainEnd, (), (sequence, age))
BOOST_DESCRIBE_STRUCT(OriginStatus, (),
                      (origin_time, echoed_send_time, role, epoch, published_sequence, clocks,
                       stored_ranges, sealed_sequence, has_leader, input_count, is_storage_healthy,
                       has_failed_recently, ended_epoch, is_current, track_id, balance, track_ids,
                       wall_time, input_programs, isolation_duration, retained_sequence, chain_end,
                       epoch_starts, unverified_epoch, previous_committed_rate,
                       previous_commitment_age, ended_range_mask, has_free_successors,
                       codec_headers, is_track_removed, damage_mask, checkpoints, head_id,
                       durable_head_id, vote_mask, has_waiver, lacks_old_input))
BOOST_DESCRIBE_STRUCT(MatchId, (), (stream_id, serial))
BOOST_DESCRIBE_ENUM(ChainKind, span, period, cue)
BOOST_DESCRIBE_STRUCT(IndexRequest, (),
                      (track_id, kind, newest_id, missing_id, position, query_nonce, expiry_age))
BOOST_DESCRIBE_STRUCT(IndexCheckpoint, (), (record_id, sequence))
BOOST_DESCRIBE_STRUCT(IndexUpdate, (), (track_id, kind, checkpoint, signed_records, query_nonce))
BOOST_DESCRIBE_STRUCT(IndexRecord, (),
                      (track_id, kind, id, previous_id, first_sequence, predecessor, wall_time,
                       match, key_id, is_stopped, recovered_sequence, period, cue_section,
                       cue_offset, cue_frame_time, match_end_sequence, previous_hash))
BOOST_DESCRIBE_STRUCT(PendingRecords, (), (signed_records))
BOOST_DESCRIBE_STRUCT(ChunkFetch, (), (sequence, mask, track_id))
BOOST_DESCRIBE_STRUCT(FetchRefusal, (), (sequence, track_id))
BOOST_DESCRIBE_STRUCT(CatalogPage, (), (version, index, bytes))
BOOST_DESCRIBE_STRUCT(CatalogUpdate, (), (signed_catalog, version_mac))
BOOST_DESCRIBE_STRUCT(ContentKeyGrant, (), (keys))
BOOST_DESCRIBE_STRUCT(CatalogTrack, (), (id, mean_rate, planning_rate))
BOOST_DESCRIBE_STRUCT(CatalogStream, (), (name, renditions, stopped_renditions, format))
BOOST_DESCRIBE_STRUCT(Catalog, (), (version, streams))
BOOST_DESCRIBE_ENUM(StreamVerdict, none, too_many_streams, too_many_starts, overused_lease,
                    excess_stripes)
BOOST_DESCRIBE_STRUCT(StreamClaim, (),
                      (viewer_id, player_id, start_age_ms, update_age_ms, session_index,
                       stripe_count, is_home, max_stream_count, verdict, throttle_ms))
BOOST_DESCRIBE_STRUCT(StreamReport, (), (claims, scheduler_time, edge_time, site_id))
BOOST_DESCRIBE_STRUCT(KeyCertificate, (), (origin_public_key, server_public_key, signature))
BOOST_DESCRIBE_STRUCT(KeyUpdate, (),
                      (version, base_generation, base_public_key, certificates, active_generation,
                       first_accepted_generation, sealed_fog_token))
BOOST_DESCRIBE_STRUCT(KeyReport, (), (version, origin_public_key))

}  // namespace fogrelay::inline wire
