#include "roles/origin/log_reader.h"

#include <fmt/format.h>

#include "roles/origin/chunk_log.h"
#include "roles/origin/late_chunk.h"
#include "transport/origin_client.h"
#include "wire/credentials.h"

namespace fogrelay::origin {
namespace {

constexpr Duration poll_interval = 100ms;
// Small, because the origin may be serving edges at the same time.
constexpr std::size_t download_window_size = 8;
// The window grows by its size for each such part of the path's round trip.
constexpr Duration window_round_trip_time = 40ms;
// Within this time, a failover publishes or abandons the last chunks of the previous leader.
constexpr Duration confirmation_timeout = 3s;

// Such as "1800000000:17".
std::string format_sequence(SequenceNumber sequence) {
  return fmt::format("{}:{}", sequence.get_epoch(), sequence.get_index());
}

class LogReader final : public Node, private OriginClientListener {
 public:
  LogReader(LogReaderConfig config, Network& network, std::function<void(LogCopy)> handle_copy,
            TimePoint now)
      : config_{std::move(config)},
        random_{config_.random_seed},
        identity_{config_.keys, random_, ServerKind::origin},
        client_{{config_.origin_address}, identity_, network, *this},
        handle_copy_{std::move(handle_copy)},
        start_time_{now},
        poll_time_{now},
        progress_time_{now} {}

  void handle_datagram(TimePoint now, const Address& source, ByteView datagram) override {
    if (handle_copy_) client_.handle_datagram(now, source, datagram);
  }

  void handle_timeout(TimePoint now) override {
    if (!handle_copy_) return;
    client_.handle_timeout(now);
    if (now < poll_time_) return;
    poll_time_ = now + poll_interval;
    client_.send_poll(now, 0,
                      {.kind = OriginClientKind::reader,
                       .range_cursor = range_cursor_,
                       .track_id = config_.track_id});
    if (now - progress_time_ > config_.idle_timeout) finish_copy(describe_timeout(now));
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return handle_copy_ ? std::min(poll_time_, client_.get_next_timeout()) : infinite_future;
  }
  void shut_down(TimePoint /*now*/) override { client_.close_channels(); }
  [[nodiscard]] bool is_ready() const override { return is_listed_; }
  void collect_metrics(MetricSink& /*sink*/) const override {}

 private:
  void handle_status(TimePoint now, std::size_t /*link_index*/,
                     const OriginStatus& status) override {
    if (!handle_copy_) return;
    if (!chain_end_ && !config_.accepts_incomplete_log && !is_up_to_date(status)) return;
    if (status.is_track_removed && !status.track_ids.empty())
      copy_.configured_track_id = status.track_ids.front();
    if (std::ranges::count(status.track_ids, config_.track_id) == 0) {
      std::vector<std::uint16_t> ids;
      for (const TrackId track_id : status.track_ids) {
        if (!is_late_track(track_id)) ids.push_back(track_id.value);
      }
      return finish_copy(
          fmt::format("it has no track with the id {}, {} {}", config_.track_id.value,
                      status.track_ids.size() < max_status_track_count ? "only" : "but for example",
                      fmt::join(ids, ", ")));
    }
    copy_.has_late_input =
        std::ranges::count(status.track_ids, get_late_track_id(config_.track_id)) > 0;
    published_sequence_ = std::max(published_sequence_, status.published_sequence);
    if (!chain_end_ && status.chain_end && status.chain_end->sequence > published_sequence_) {
      confirmation_end_time_ = std::min(confirmation_end_time_, now + confirmation_timeout);
      progress_time_ = now;
      if (now < confirmation_end_time_) return;
    }
    if (!chain_end_) start_listing(status);
    for (const EpochStart& start : status.epoch_starts) log_.observe_epoch_start(start);
    // Later pages repeat the listing, because the origin may still be copying from another.
    SequenceSet listed_set = to_sequence_set(status.stored_ranges) - log_.get_unneeded_set();
    if (is_listed_ || !config_.includes_abandoned_chunks) {
      listed_set &= SequenceInterval{0, chain_end_->value + 1};
    }
    missing_set_ += listed_set;
    const bool is_last_page = status.stored_ranges.size() < max_status_range_count;
    if (!is_listed_) progress_time_ = now;
    is_listed_ |= is_last_page;
    range_cursor_ = is_last_page ? SequenceNumber{} : status.stored_ranges.back().first;
    drop_expired_chunks(status.retained_sequence);
    if (is_listed_) request_chunks(now);
  }

  // True if `status` accounts for every chunk that was published before the reader started.
  [[nodiscard]] bool is_up_to_date(const OriginStatus& status) const {
    if (!status.is_current) return false;
    return !status.chain_end ||
           TimePoint{status.echoed_send_time.value_or(0us)} - status.chain_end->age >= start_time_;
  }

  void start_listing(const OriginStatus& status) {
    log_.remove_chunks_before(status.retained_sequence);
    chain_end_ = status.chain_end ? status.chain_end->sequence : status.published_sequence;
  }

  [[nodiscard]] bool needs_chunk(ChunkId chunk_id) const override {
    return boost::icl::contains(missing_set_, chunk_id.sequence.value);
  }

  void handle_chunk(TimePoint now, const ChunkHeader& header, Bytes sealed_chunk) override {
    missing_set_ -= header.sequence.value;
    log_.add_chunk(now, {.header = header, .sealed_chunk = std::move(sealed_chunk)});
    progress_time_ = now;
    request_chunks(now);
  }

  // The oldest chunks can expire between the listing and their download.
  void drop_expired_chunks(SequenceNumber retained_sequence) {
    expired_sequence_ = std::max(expired_sequence_, retained_sequence);
    missing_set_ -= SequenceInterval{0, expired_sequence_.value};
  }

  // Oldest first. A chunk that the origin has refused does not occupy the window.
  void request_chunks(TimePoint now) {
    if (missing_set_.empty()) return check_copy();
    const std::size_t window_size =
        download_window_size *
        (1 + client_.get_links().front().min_round_trip_time / window_round_trip_time);
    for (const SequenceInterval& interval : missing_set_) {
      for (std::uint64_t value = interval.lower(); value < interval.upper(); ++value) {
        if (client_.count_downloads_before(infinite_future) >= window_size) return;
        client_.request_chunk(
            now, {.chunk_id = {config_.track_id, {value}}, .lifetime = config_.idle_timeout});
      }
    }
  }

  // Ends the copy, unless it has a hole that the origin may still fill.
  void check_copy() {
    const std::vector<ChainLink> chain = log_.trace_chain(config_.cluster->settings, *chain_end_);
    const auto hole = std::ranges::find(chain, nullptr, &ChainLink::chunk);
    const bool is_complete = hole == chain.end() || hole->depth >= guaranteed_retention;
    if (!is_complete) {
      hole_description_ = describe_hole(chain, hole);
      if (!config_.accepts_incomplete_log) {
        if (hole->sequence < expired_sequence_) finish_copy(hole_description_);
        return;
      }
      copy_.warning = hole_description_;
    }
    for (const ChainLink& link : std::span{chain.begin(), is_complete ? hole : chain.end()}) {
      if (link.chunk == nullptr) continue;
      copy_.sealed_chunks[link.sequence] = link.chunk->sealed_chunk;
      if (link.sequence > published_sequence_) ++copy_.unconfirmed_count;
    }
    if (config_.includes_abandoned_chunks) {
      for (const auto& [sequence, chunk] : log_.get_chunks()) {
        copy_.sealed_chunks[sequence] = chunk.sealed_chunk;
      }
    }
    finish_copy("");
  }

  [[nodiscard]] std::string describe_hole(const std::vector<ChainLink>& chain,
                                          std::vector<ChainLink>::const_iterator hole) const {
    if (hole->sequence < expired_sequence_) {
      return fmt::format(
          "all but the last {:.1f} s expired during the copy: the link is too slow for the stream",
          to_seconds(hole->depth));
    }
    return fmt::format("it lacks the published chunks {}up to {}, {:.1f} s before the stream's end",
                       hole + 1 == chain.end()
                           ? ""
                           : fmt::format("after {} ", format_sequence((hole + 1)->sequence)),
                       format_sequence(hole->sequence), to_seconds(hole->depth));
  }

  [[nodiscard]] std::string describe_timeout(TimePoint now) const {
    const OriginLink& link = client_.get_links().front();
    if (link.channel.is_denied()) return "it rejected the cluster secret or server_public_key";
    if (!link.is_responsive(now)) return "it does not answer";
    if (const OriginStatus* status = link.find_track_status(config_.track_id);
        !is_listed_ && status != nullptr && status->chain_end &&
        status->chain_end->sequence > status->published_sequence) {
      return fmt::format(
          "it has not caught up with the other origins, and cannot tell whether the chunks after "
          "{} were published",
          format_sequence(status->published_sequence));
    }
    if (!is_listed_) return "it has not caught up with the other origins";
    if (missing_set_.empty()) return hole_description_;
    return fmt::format("{} chunks that it listed are unavailable or do not match origin_public_key",
                       boost::icl::length(missing_set_));
  }

  void finish_copy(std::string error) {
    copy_.error = std::move(error);
    copy_.catalog = client_.get_catalog_store().get_catalog();
    std::exchange(handle_copy_, nullptr)(std::move(copy_));
  }

  LogReaderConfig config_;
  Random random_;
  ClientIdentity identity_;
  OriginClient client_;
  std::function<void(LogCopy)> handle_copy_;  // Empty once it has been called.
  TimePoint start_time_;
  TimePoint poll_time_;
  TimePoint progress_time_;
  TimePoint confirmation_end_time_ = infinite_future;
  SequenceNumber published_sequence_;
  SequenceNumber range_cursor_;
  bool is_listed_ = false;
  std::optional<SequenceNumber> chain_end_;  // Fixed by the first status that is accepted.
  SequenceNumber expired_sequence_;          // The origin has removed the earlier chunks.
  SequenceSet missing_set_;
  TrackLog log_;
  std::string hole_description_;
  LogCopy copy_;
};

}  // namespace

std::unique_ptr<Node> create_log_reader(LogReaderConfig config, Network& network,
                                        std::function<void(LogCopy)> handle_copy, TimePoint now) {
  return std::make_unique<LogReader>(std::move(config), network, std::move(handle_copy), now);
}

}  // namespace fogrelay::origin
