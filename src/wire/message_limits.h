// The bounds that keep each message within one datagram, and the functions that shorten a message
// whose lists have no sufficient bound. message_limits_test.cpp checks every message type.
#pragma once

#include "wire/messages.h"

namespace fogrelay::inline wire {

// A receiver ignores a message with a longer list.
inline constexpr std::size_t max_requested_count = 64;  // In a RepairRequest or an AuditRequest.
inline constexpr std::size_t max_reported_source_count = 64;
inline constexpr std::size_t max_final_receipt_count = 15;
inline constexpr std::size_t max_ice_check_size = 1000;

inline constexpr std::size_t max_claim_count = 22;         // In a StreamReport.
inline constexpr std::size_t max_listed_track_count = 36;  // In FeedStatus::other_tracks.
inline constexpr std::size_t site_list_page_size = 1100;
inline constexpr std::size_t file_page_size = 1000;

// Encoded sizes, from which a sender calculates how many elements fit into its path's limit.
inline constexpr std::size_t max_stripe_request_size = 30;  // With its share of the lease.
inline constexpr std::size_t max_grant_size = 96;  // With IPv6, and its share of the other fields.
// Assignment::site_id, receipt_key and retry_after, and the nodes that its grants replace.
inline constexpr std::size_t max_assignment_header_size = 108;
inline constexpr std::size_t max_quota_entry_size = 22;  // With its share of the header.
inline constexpr std::size_t max_serial_range_size = 18;
inline constexpr std::size_t max_receipt_status_header_size = 48;
inline constexpr std::size_t max_receipt_report_header_size = 24;

// None of these has an effect on a message of up to `max_size` bytes.

// Omits the last excluded nodes.
void shorten_message(AssignmentRequest& request, std::size_t max_size);
// Omits the last sources, and those beyond max_reported_source_count.
void shorten_message(ReceiverReport& report, std::size_t max_size);
// Keeps every track in the feed, and omits requests that the node repeats. The omissions start at
// the element `first_index` of other_tracks, so a caller varies it.
void shorten_message(FeedUpdate& update, std::size_t max_size, std::size_t first_index);
// Returns the repair request, if it must precede `update` as a separate message.
[[nodiscard]] std::optional<RepairRequest> shorten_message(PlayerUpdate& update,
                                                           std::size_t max_size);
// Returns an announcement with the overflow URL, if it must follow `status`. Omits the last keys,
// which the player's next update requests again.
[[nodiscard]] std::optional<EdgeStatus> shorten_message(EdgeStatus& status, std::size_t max_size);

}  // namespace fogrelay::inline wire
