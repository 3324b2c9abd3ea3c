#include "test_cluster.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "wire/credentials.h"

namespace fogrelay::origin {
namespace {

constexpr std::uint16_t base_port = 7000;
constexpr Duration frame_interval = 20ms;
constexpr std::size_t frames_per_keyframe = 50;
constexpr std::size_t ticks_per_frame = 1800;
constexpr Duration initial_wall_time = 1'800'000'000s;
constexpr std::size_t max_paused_event_count = 4000;

Address get_address(std::size_t index) {
  return Address::from_ipv4(0x0a000001, static_cast<std::uint16_t>(base_port + index));
}

}  // namespace

TestHost::TestHost(TestCluster& cluster, std::size_t index, std::uint64_t seed)
    : cluster{cluster}, index{index}, disk{seed}, election{cluster.etcd} {}

void TestHost::send(const Address& destination, ByteView header, ByteView payload) {
  Bytes datagram{header.begin(), header.end()};
  datagram.insert(datagram.end(), payload.begin(), payload.end());
  EXPECT_LE(datagram.size(), max_datagram_size);
  if (datagram.size() > max_send_size) return;
  if (stripe_limit && is_stripe_packet(datagram) &&
      !stripe_limit->try_consume_tokens(cluster.now, static_cast<double>(datagram.size()))) {
    return;
  }
  cluster.transmit_datagram(index, destination, std::move(datagram));
}

void TestHost::handle_chunk(TimePoint /*now*/, const ChunkHeader& header, TimePoint origin_time,
                            Bytes sealed_chunk) {
  RecordedChunk& expected = cluster.tracks.at(header.track_id).sealed_chunks.at(header.sequence);
  expected.is_received = true;
  EXPECT_TRUE(expected.publication_time)
      << "edge received unpublished chunk " << header.sequence.value;
  EXPECT_TRUE(sealed_chunk == expected.sealed_chunk);
  EXPECT_TRUE(received_chunk_ids.insert({header.track_id, header.sequence}).second);
  if (header.track_id != cluster.options.track_id) return;
  received_chunks.try_emplace(header.sequence, cluster.now, origin_time - clock_offset);
}

TimePoint TestHost::get_local_time() const { return cluster.now + clock_offset; }

TimePoint TestHost::get_next_timeout() const {
  if (is_paused || (find_node() == nullptr && !follower)) return infinite_future;
  return (!follower ? find_node()->get_next_timeout() : follower->get_next_timeout()) -
         clock_offset;
}

void TestHost::advance_time() {
  if (origin && !is_paused) pause_detector.advance_time(*origin, get_local_time());
}

double TestHost::get_metric(std::string_view name) const {
  struct Sink final : MetricSink {
    void add_metric(std::string_view name, std::string_view /*help*/, double value) override {
      values[std::string{name}] = value;
    }
    std::map<std::string, double> values;
  } sink;
  origin->collect_metrics(sink);
  return sink.values.at(std::string{name});
}

bool TestHost::has_logged(std::string_view text) const {
  return std::ranges::any_of(log_messages, [&](const std::string& message) {
    return message.find(text) != std::string::npos;
  });
}

TestCluster::TestCluster(const ClusterOptions& options)
    : options{options},
      random{expand_test_seed(options.seed)},
      cluster_info_{std::make_shared<ClusterInfo>(
          ClusterInfo{.settings = options.settings,
                      .origin_public_key = keys->get_active().certificate.origin_public_key,
                      .server_public_key = keys->get_active().certificate.server_public_key,
                      .initial_track_id = options.track_id})} {
  tracks[options.track_id].config = {options.track_id,
                                     {options.input_rate, options.input_rate, options.buffer_size}};
  for (const TrackConfig& track : options.other_tracks) tracks[track.id].config = track;
  for (std::size_t index = 0; index < options.origin_count + options.edge_count; ++index) {
    if (index < options.origin_count) origin_addresses_.push_back(get_address(index));
    hosts_.push_back(std::make_unique<TestHost>(*this, index, random.generate_integer()));
  }
  for (const auto& host : hosts_) start_node(host->index);
  produce_frames();
}

void TestCluster::run_for(Duration duration) {
  const TimePoint end_time = now + duration;
  while (true) {
    TestHost& host = **std::ranges::min_element(hosts_, {}, &TestHost::get_next_timeout);
    const TimePoint event_time = events_.begin()->first;
    const TimePoint next_time = std::min(event_time, host.get_next_timeout());
    now = std::clamp(next_time, now, end_time);
    for (const auto& other_host : hosts_) other_host->advance_time();
    if (next_time > end_time) return;
    if (event_time == next_time) {
      events_.extract(events_.begin()).mapped()();
    } else if (Node* node = host.find_node()) {
      node->handle_timeout(host.get_local_time());
    } else {
      host.follower->handle_timeout(host.get_local_time());
    }
  }
}

void TestCluster::schedule_event(Duration delay, std::function<void()> event) {
  events_.emplace(now + delay, std::move(event));
}

void TestCluster::start_node(std::size_t index) {
  TestHost& host = get_host(index);
  host.pause_detector = {};
  host.clock_offset = from_seconds(1000 * random.generate_fraction()) - now.time_since_epoch();
  if (index >= options.origin_count) {
    host.follower.reset();
    host.received_chunks.clear();
    host.received_chunk_ids.clear();
    host.identity = std::make_unique<ClientIdentity>(keys, random);
    host.follower = std::make_unique<edge::OriginFollower>(
        *cluster_info_, origin_addresses_, *host.identity, host, host, host.get_local_time());
    return;
  }
  OriginConfig config;
  config.cluster = cluster_info_;
  config.random_seed = random.generate_key<Key256>();
  config.keys = keys;
  config.matches = matches;
  const Duration offset = initial_wall_time + host.wall_clock_error - host.clock_offset;
  config.get_wall_clock_offset = [offset] { return offset; };
  config.origins = origin_addresses_;
  config.origin_index = index;
  config.packager_token = test_packager_token;
  config.payload_alignment = options.payload_alignment;
  for (const auto& [track_id, track] : tracks) {
    if (!host.omitted_track_ids.contains(track_id)) config.tracks.push_back(track.config);
    if (options.format == TrackFormat::cmaf)
      config.cmaf_stream_names.insert(track.config.stream_name);
  }
  config.write_log = [this, &host](OriginLogLevel, std::string_view message) {
    host.log_messages.push_back(std::to_string(to_seconds(now.time_since_epoch())) + " " +
                                std::string{message});
  };
  host.origin = create_origin(std::move(config), {host, host.disk, &host.election, this},
                              host.get_local_time());
}

void TestCluster::restart_edge(std::size_t edge_index) {
  TestHost& host = get_edge(edge_index);
  StreamIndex index = host.follower->get_index();
  edge::ProgramChoices choices = host.follower->get_program_choices();
  start_node(host.index);
  host.follower->restore_index(std::move(index));
  host.follower->restore_program_choices(std::move(choices));
}

void TestCluster::kill_origin(std::size_t index, fakes::DiskState state) {
  TestHost& host = get_host(index);
  host.origin.reset();
  host.paused_events.clear();
  host.is_paused = false;
  host.disk.crash(state);
}

void TestCluster::set_paused(std::size_t index, bool is_paused) {
  TestHost& host = get_host(index);
  host.is_paused = is_paused;
  if (is_paused) return;
  host.advance_time();
  for (const auto& event : std::exchange(host.paused_events, {})) event();
}

LogCopy TestCluster::read_log(std::size_t origin_index, TrackId track_id,
                              bool accepts_incomplete_log) {
  TestHost& host = *hosts_.emplace_back(std::make_unique<TestHost>(*this, hosts_.size(), 0));
  std::optional<LogCopy> result;
  host.reader = create_log_reader(
      {{cluster_info_, random.generate_key<Key256>()},
       keys,
       get_address(origin_index),
       track_id,
       accepts_incomplete_log},
      host, [&result](LogCopy copy) { result = std::move(copy); }, host.get_local_time());
  while (!result) run_for(10ms);
  host.reader.reset();
  return *result;
}

void TestCluster::set_isolated(std::size_t index, bool is_isolated) {
  get_host(index).election.set_reachable(!is_isolated);
  for (std::size_t other_index = 0; other_index < hosts_.size(); ++other_index) {
    for (const auto& path : {std::pair{index, other_index}, std::pair{other_index, index}}) {
      if (is_isolated) {
        blocked_paths.insert(path);
      } else {
        blocked_paths.erase(path);
      }
    }
  }
}

void TestCluster::transmit_datagram(std::size_t source_index, const Address& destination,
                                    Bytes datagram) {
  TestHost& host = get_host(destination.port - base_port);
  if (blocked_paths.contains({source_index, host.index}) ||
      (loss_probability > 0 && random.generate_fraction() < loss_probability)) {
    return;
  }
  const auto size = static_cast<double>(datagram.size());
  const auto receive_datagram = [&host, source = get_address(source_index),
                                 datagram = std::move(datagram)] {
    if (Node* node = host.find_node())
      node->handle_datagram(host.get_local_time(), source, datagram);
    if (host.follower) host.follower->handle_datagram(host.get_local_time(), source, datagram);
  };
  Duration delay =
      jitter > 0us ? latency + scale_duration(jitter, random.generate_fraction()) : latency;
  if (host.downlink_rate) {
    if (host.downlink_idle_time - now > host.downlink_queue_duration) return;
    host.downlink_idle_time =
        std::max(host.downlink_idle_time, now) + from_seconds(size / *host.downlink_rate);
    delay += host.downlink_idle_time - now;
  }
  schedule_event(delay, [this, &host, receive_datagram] { deliver_event(host, receive_datagram); });
}

void TestCluster::deliver_event(TestHost& host, std::function<void()> event) {
  if (!host.is_paused) {
    event();
  } else if (host.paused_events.size() < max_paused_event_count) {
    host.paused_events.push_back(std::move(event));
  }
}

void TestCluster::produce_frames() {
  if (options.format == TrackFormat::cmaf) return;
  for (auto& [track_id, track] : tracks) produce_frame(track);
  schedule_event(frame_interval, [this] { produce_frames(); });
}

void TestCluster::produce_frame(TestTrack& track) {
  const auto frame = std::make_shared<Bytes>(
      static_cast<std::size_t>(track.config.contract.mean_rate.get_bytes_per_second() *
                               input_ratio * to_seconds(frame_interval)));
  frame->resize(frame->size() - frame->size() % options.payload_alignment);
  random.fill_bytes(*frame);
  const std::size_t frame_index = track.frame_times.size();
  InputData input{
      .bytes = *frame,
      .is_random_access = frame_index % frames_per_keyframe == track.keyframe_phase,
      .offset = track.input_offset,
      .media_time = MediaTime{static_cast<std::uint32_t>(frame_index * ticks_per_frame)}};
  if (input.is_random_access) input.switch_point = frame_index * ticks_per_frame;
  track.frame_times[track.input_offset] = now;
  track.input_offset += frame->size();
  for (const auto& host : hosts_) {
    if (!host->origin || !host->receives_input ||
        track.origins_without_input.contains(host->index) ||
        host->omitted_track_ids.contains(track.config.id)) {
      continue;
    }
    auto receive_frame = [&host = *host, frame, input, track_id = track.config.id]() mutable {
      Bytes bytes = *frame;
      if (host.modify_frame) host.modify_frame(bytes);
      input.bytes = bytes;
      input.is_discontinuity = std::exchange(host.next_input_offsets[track_id],
                                             input.offset + frame->size()) != input.offset;
      if (host.modify_input) host.modify_input(input);
      if (host.origin) host.origin->handle_input(host.get_local_time(), track_id, input);
    };
    if (host->input_delay == 0us || track.ignores_input_delay) {
      deliver_event(*host, receive_frame);
    } else {
      schedule_event(host->input_delay,
                     [this, &host = *host, receive_frame] { deliver_event(host, receive_frame); });
    }
  }
}

void TestCluster::handle_sealed_chunk(TimePoint /*now*/, const SealedChunk& chunk) {
  TestTrack& track = tracks.at(chunk.header.track_id);
  RecordedChunk record{
      .header = chunk.header,
      .sealed_chunk = {chunk.sealed_bytes.begin(), chunk.sealed_bytes.end()},
      .payload = {chunk.payload.begin(), chunk.payload.end()},
      .input_time = track.frame_times.empty()
                        ? now
                        : std::prev(track.frame_times.upper_bound(chunk.input_offset))->second,
      .input_offset = chunk.input_offset};
  const Duration id_duration = std::max<Duration>(options.settings.key_rotation_interval / 4, 2s);
  record.has_clock_key_id = std::ranges::any_of(hosts_, [&](const auto& host) {
    const Duration wall_time = initial_wall_time + host->wall_clock_error + now.time_since_epoch();
    return host->origin && chunk.header.key_id == wall_time / id_duration;
  });
  EXPECT_TRUE(track.sealed_chunks.emplace(chunk.header.sequence, std::move(record)).second)
      << "sequence number reused: " << chunk.header.sequence.value;
}

void TestCluster::handle_published_chunk(TimePoint /*now*/, TrackId track_id,
                                         SequenceNumber sequence) {
  RecordedChunk& chunk = tracks.at(track_id).sealed_chunks.at(sequence);
  if (chunk.publication_time) return;
  chunk.publication_time = now;
  // A new leader cannot know whether its predecessor has published a chunk, however old that is.
  const auto is_in_chunk_epoch = [&](const auto& host) {
    return host->origin && !host->is_paused &&
           host->get_metric("origin_epoch") == sequence.get_epoch();
  };
  if (sequence.get_epoch() < tracks.at(track_id).sealed_chunks.rbegin()->first.get_epoch() ||
      std::ranges::none_of(hosts_, is_in_chunk_epoch)) {
    return;
  }
  EXPECT_LT(now - chunk.input_time, options.settings.playout_deadline + stall_duration)
      << "published late at " << to_seconds(now.time_since_epoch());
}

std::size_t TestCluster::get_leader_index() const {
  std::map<double, std::size_t> indices_by_epoch;
  for (const auto& host : hosts_) {
    if (host->origin && !host->is_paused && host->origin->is_active()) {
      indices_by_epoch[host->get_metric("origin_epoch")] = host->index;
    }
  }
  if (indices_by_epoch.empty()) throw std::runtime_error{"no origin is active"};
  return indices_by_epoch.rbegin()->second;
}

std::vector<const RecordedChunk*> TestCluster::get_published_chunks(
    std::optional<TrackId> track_id) const {
  std::vector<const RecordedChunk*> chunks;
  for (const auto& [sequence, chunk] :
       tracks.at(track_id.value_or(options.track_id)).sealed_chunks) {
    if (chunk.publication_time) chunks.push_back(&chunk);
  }
  return chunks;
}

std::vector<const RecordedChunk*> TestCluster::get_published_chunks_of_all_tracks() const {
  std::vector<const RecordedChunk*> chunks;
  for (const auto& [track_id, track] : tracks) {
    std::ranges::copy(get_published_chunks(track_id), std::back_inserter(chunks));
  }
  return chunks;
}

Duration TestCluster::get_longest_gap(std::optional<TrackId> track_id) const {
  const auto chunks = get_published_chunks(track_id);
  Duration longest_gap = now - (chunks.empty() ? TimePoint{} : chunks.back()->input_time);
  for (std::size_t index = 1; index < chunks.size(); ++index) {
    longest_gap = std::max(longest_gap, chunks[index]->input_time - chunks[index - 1]->input_time);
  }
  return longest_gap;
}

void TestCluster::expect_unbroken_chain() const {
  for (const auto& [track_id, track] : tracks) {
    expect_unbroken_chain(track_id);
    expect_exact_index(track_id);
  }
}

void TestCluster::expect_unbroken_chain(TrackId track_id) const {
  auto chunks = get_published_chunks(track_id);
  ASSERT_FALSE(chunks.empty());
  for (std::size_t index = 1; index < chunks.size(); ++index) {
    const ChunkHeader& previous = chunks[index - 1]->header;
    const ChunkHeader& header = chunks[index]->header;
    ASSERT_EQ(header.predecessor.value, previous.sequence.value)
        << "at " << to_seconds(chunks[index]->input_time.time_since_epoch());
    ASSERT_TRUE(header.sequence == previous.sequence.get_next() ||
                header.sequence.get_index() == 0);
    ASSERT_TRUE(header.is_discontinuity ||
                chunks[index]->input_offset ==
                    chunks[index - 1]->input_offset + chunks[index - 1]->payload.size());
    // An origin that has not followed its predecessor omits the key that viewers have in advance,
    // or continues from its wall clock if that gives a higher id.
    if (header.sequence.get_index() == 0 && chunks[index]->has_clock_key_id &&
        header.key_id > previous.key_id) {
      continue;
    }
    ASSERT_LE(header.key_id - previous.key_id, header.sequence.get_index() == 0 ? 2U : 1U);
  }
}

void TestCluster::expect_exact_index(TrackId track_id) const {
  for (const auto& host : hosts_) {
    if (!host->follower) continue;
    const StreamIndex& index = host->follower->get_index();
    const RecordChain& chain = index.get_chain(track_id);
    if (chain.get_records().empty()) continue;
    const SequenceNumber first = chain.get_records().begin()->second.first_sequence;
    const RangeResolution resolution =
        index.resolve_range(track_id, {0, UINT32_MAX}, first, live_position);
    std::vector<std::uint64_t> indexed_sequences;
    for (const ChunkRange& range : resolution.ranges) {
      for (std::uint64_t value = range.first.value; value <= range.last.value; ++value)
        indexed_sequences.push_back(value);
    }
    std::vector<std::uint64_t> published_sequences;
    for (const RecordedChunk* chunk : get_published_chunks(track_id)) {
      const SequenceNumber sequence = chunk->header.sequence;
      if (sequence < first || sequence >= resolution.open_sequence) continue;
      published_sequences.push_back(sequence.value);
      const IndexRecord* span = chain.find_record(sequence);
      ASSERT_TRUE(span != nullptr && span->key_id == chunk->header.key_id) << sequence.value;
    }
    ASSERT_EQ(indexed_sequences, published_sequences) << "host " << host->index;
  }
}

void TestCluster::expect_complete_log(std::size_t index) const {
  for (const RecordedChunk* chunk : get_published_chunks_of_all_tracks()) {
    const Duration age = now - chunk->publication_time.value_or(now);
    if (age > 60s || age < 1s) continue;
    const auto stored =
        hosts_[index]->origin->find_stored_chunk(chunk->header.track_id, chunk->header.sequence);
    ASSERT_TRUE(stored && std::ranges::equal(*stored, chunk->sealed_chunk))
        << "origin " << index << " lacks the chunk of " << to_seconds(age) << " s ago";
  }
}

void TestCluster::expect_complete_edge(std::size_t edge_index, TimePoint start_time) {
  for (const RecordedChunk* chunk : get_published_chunks_of_all_tracks()) {
    if (chunk->publication_time < start_time || chunk->publication_time > now - 1s) continue;
    ASSERT_TRUE(get_edge(edge_index)
                    .received_chunk_ids.contains({chunk->header.track_id, chunk->header.sequence}))
        << "edge " << edge_index << " lacks the chunk of "
        << to_seconds(chunk->input_time.time_since_epoch());
  }
}

}  // namespace fogrelay::origin
