#include "transport/gossip.h"

#include "transport/cluster_datagram.h"
#include "wire/codec.h"
#include "wire/stripe_packet.h"

namespace fogrelay::inline transport {
namespace {

constexpr Duration poll_interval = 250ms;
constexpr std::size_t catch_up_poll_count = 8;  // In each tick.
// The first peer that answers may lack a change that the next one has.
constexpr Duration min_catch_up_duration = 200ms;
// While the state keeps changing, each peer has another digest, so not all of them can be merged.
constexpr std::ptrdiff_t sufficient_current_peer_count = 3;
constexpr Duration answer_timeout = 2s;
constexpr Duration isolation_timeout = 5s;
// These two bound the time for which a faulty peer holds up the transfers of the others.
constexpr Duration max_transfer_duration = 1min;
constexpr Duration min_peer_backoff = 5s;
constexpr Duration page_retry_interval = 250ms;
constexpr std::size_t page_size = 1024;
constexpr std::size_t page_window_size = 32;
constexpr std::size_t reply_margin = 32;  // For the fields that only a reply has.
constexpr std::size_t max_snapshot_count = 16;
constexpr std::size_t max_merged_count = 64;
constexpr std::uint32_t no_peer_index = UINT32_MAX;
constexpr ClusterDatagramKind gossip_kind{PacketType::gossip, "gossip"};

std::uint64_t hash_snapshot(std::string_view snapshot) {
  return read_big_endian<std::uint64_t>(
      derive_key({}, "snapshot", {to_byte_view(snapshot)}).data());
}

}  // namespace

// The order of the members is the wire format: only append.
struct Gossip::Message {
  std::uint64_t request_tag = 0;  // A reply repeats these four.
  std::uint32_t peer_index = 0;
  std::optional<Address> peer_address;
  Duration request_time{};
  bool is_reply = false;
  bool is_current = false;  // The sender is in contact with a peer, and has caught up.
  std::uint64_t digest = 0;
  std::uint32_t page_count = 0;
  std::optional<std::uint32_t> page_index;  // Absent in a poll and its reply.
  Bytes data;  // A page. In a request it is padding, so that the reply is not larger.
  bool is_replacement = false;                  // See set_replacement.
  std::optional<std::uint64_t> history_time_s;  // See set_history_time.
};

Gossip::Gossip(const KeyRing& keys, const Key256& random_seed, Output output, TimePoint now)
    : keys_(keys), random_(random_seed), output_(std::move(output)), catch_up_(CatchUp{now}) {
  set_snapshot({});
}

void Gossip::set_peers(std::vector<GossipPeer> peers, bool is_origin) {
  peers_ = std::move(peers);
  is_origin_ = is_origin;
  for (std::size_t count = peers_.size(); count > 1; --count) {
    std::swap(peers_[count - 1], peers_[random_.generate_integer() % count]);
  }
  origin_indexes_.clear();
  for (std::uint32_t index = 0; index < peers_.size(); ++index) {
    if (peers_[index].is_origin) origin_indexes_.push_back(index);
  }
  session_key_ = random_.generate_key<Key128>();
  backoff_end_times_.clear();
  if (catch_up_) catch_up_->answers.clear();
  if (transfer_) transfer_->peer_index = no_peer_index;
}

void Gossip::set_snapshot(std::string snapshot) {
  const std::uint64_t digest = hash_snapshot(snapshot);
  if (!snapshots_.empty() && snapshots_.front().digest == digest) return;
  if (!snapshots_.empty()) add_merged_digest(snapshots_.front().digest);
  if (snapshots_.size() >= max_snapshot_count) {
    snapshots_.erase(std::ranges::min_element(snapshots_, {}, &Snapshot::use_time));
  }
  snapshots_.push_front({digest, std::move(snapshot)});
}

void Gossip::add_merged_digest(std::uint64_t digest) {
  merged_digests_.push_front(digest);
  if (merged_digests_.size() > max_merged_count) merged_digests_.pop_back();
}

void Gossip::finish_merge(TimePoint now, bool is_merged) {
  if (!transfer_) return;
  if (!is_merged) return abandon_transfer(now);
  add_merged_digest(transfer_->digest);
  confirmation_time_ = std::max(confirmation_time_, transfer_->confirmation_time);
  if (catch_up_ && catch_up_->answers.contains(transfer_->peer_index)) {
    catch_up_->answers[transfer_->peer_index].is_merged = true;
  }
  transfer_.reset();
  update_catch_up(now);
}

void Gossip::abandon_transfer(TimePoint now) {
  const Transfer transfer = std::exchange(transfer_, std::nullopt).value();
  if (transfer.peer_index != no_peer_index && !peers_[transfer.peer_index].is_origin) {
    backoff_end_times_[transfer.peer_index] =
        now + std::max(min_peer_backoff, now - transfer.start_time);
    if (catch_up_) catch_up_->answers.erase(transfer.peer_index);
  }
  update_catch_up(now);
}

std::uint64_t Gossip::compute_request_tag(const Message& request) const {
  return compute_short_mac(session_key_,
                           encode_message<std::variant<Message>>(Message{
                               0, request.peer_index, request.peer_address, request.request_time}));
}

void Gossip::send_request(const Address& destination, Message request) {
  request.peer_address = destination;
  request.request_tag = compute_request_tag(request);
  output_.send_packet(destination, seal_message(request));
}

void Gossip::handle_packet(TimePoint now, const Address& source, ByteView packet) {
  std::optional<Message> message = open_message(packet);
  if (!message) return;
  if (!message->is_reply) return answer_request(now, source, std::move(*message), packet.size());
  // A recorded reply must not pass for the present state.
  if (message->request_tag != compute_request_tag(*message) ||
      now - TimePoint{message->request_time} > answer_timeout) {
    return;
  }
  if (message->page_index) return handle_page(now, std::move(*message));
  if (message->peer_index < peers_.size()) handle_digest(now, *message);
}

void Gossip::run_tick(TimePoint now) {
  if (transfer_ && !transfer_->is_merging) {
    if (now - transfer_->progress_time > answer_timeout ||
        now - transfer_->start_time > max_transfer_duration) {
      abandon_transfer(now);
    } else if (now - transfer_->request_time >= page_retry_interval) {
      transfer_->next_page_index = 0;
      request_pages(now, page_window_size);
    }
  }
  const auto is_unused = [&](const Snapshot& snapshot) {
    return snapshot.use_time < now - answer_timeout;
  };
  snapshots_.erase(std::remove_if(snapshots_.begin() + 1, snapshots_.end(), is_unused),
                   snapshots_.end());
  if (!catch_up_ && is_isolated(now) && !has_quorum({})) start_catch_up(now);
  update_catch_up(now);
  if (!catch_up_ && now < poll_time_) return;
  if (now >= poll_time_) {
    poll_time_ = now + poll_interval;
    if (!origin_indexes_.empty()) {
      poll_peer(now, origin_indexes_[origin_poll_count_++ % origin_indexes_.size()]);
    }
  }
  // If most peers are down, the others must answer before isolation_timeout.
  const bool lacks_answers = now - answer_time_ > answer_timeout / 2;
  const std::size_t count = catch_up_ || lacks_answers ? catch_up_poll_count : 1;
  for (std::size_t index = 0; index < std::min(count, peers_.size()); ++index) {
    poll_peer(now, static_cast<std::uint32_t>(poll_count_++ % peers_.size()));
  }
}

void Gossip::handle_resume(TimePoint now, Duration pause_duration) {
  if (pause_duration > (catch_up_ ? answer_timeout / 2 : isolation_timeout)) start_catch_up(now);
}

void Gossip::start_catch_up(TimePoint now) {
  catch_up_ = CatchUp{now};
  is_current_ = false;
  if (transfer_) transfer_->peer_index = no_peer_index;  // Its snapshot may be outdated.
}

bool Gossip::is_isolated(TimePoint now) const { return now - answer_time_ > isolation_timeout; }

void Gossip::answer_request(TimePoint now, const Address& source, Message message,
                            std::size_t request_size) {
  const auto snapshot = message.page_index
                            ? std::ranges::find(snapshots_, message.digest, &Snapshot::digest)
                            : snapshots_.begin();
  if (snapshot == snapshots_.end()) return;
  snapshot->use_time = now;
  const ByteView text = to_byte_view(snapshot->text);
  message.is_reply = true;
  message.is_current = is_current_;
  message.is_replacement = is_replacement_;
  message.history_time_s = message.page_index ? std::nullopt : history_time_s_;
  message.digest = snapshot->digest;
  message.page_count = static_cast<std::uint32_t>(text.size() / page_size + 1);
  message.data.clear();
  if (message.page_index) {
    if (*message.page_index >= message.page_count) return;
    const ByteView rest = text.subspan(*message.page_index * page_size);
    const ByteView page = rest.first(std::min(rest.size(), page_size));
    message.data.assign(page.begin(), page.end());
  }
  // The source address is not validated.
  const Bytes reply = seal_message(message);
  if (reply.size() <= request_size) output_.send_packet(source, reply);
}

void Gossip::handle_digest(TimePoint now, const Message& reply) {
  if (reply.page_count > max_snapshot_size / page_size) return;
  if (reply.history_time_s) peers_[reply.peer_index].handle_history_time(*reply.history_time_s);
  bool needs_merge = !is_merged(reply.digest);
  if (const auto backoff = backoff_end_times_.find(reply.peer_index);
      needs_merge && backoff != backoff_end_times_.end() && now < backoff->second) {
    answer_time_ = now;
    return;
  }
  // Servers that were cut off together have answered each other, and get the stream again now.
  const bool is_origin = peers_[reply.peer_index].is_origin;
  const bool is_origin_back = is_origin && now - origin_answer_time_ > isolation_timeout;
  if (needs_merge && !catch_up_ && (is_isolated(now) || is_origin_back)) start_catch_up(now);
  answer_time_ = now;
  if (is_origin) origin_answer_time_ = now;
  const TimePoint confirmation_time = is_origin ? TimePoint{reply.request_time} : infinite_past;
  if (!needs_merge) confirmation_time_ = std::max(confirmation_time_, confirmation_time);
  if (catch_up_) {
    auto& answers = catch_up_->answers;
    if (answers.empty() && !has_quorum({})) catch_up_->start_time = now;
    PeerState& peer = answers[reply.peer_index];
    // The merged state must be one from after the peer's own catch-up.
    const bool was_merged = peer.is_merged && peer.is_current == reply.is_current;
    peer = {reply.digest, reply.is_current, now, was_merged || !needs_merge, reply.is_replacement};
    const auto is_pending = [](const auto& entry) { return !entry.second.is_merged; };
    if (was_merged && std::ranges::any_of(answers, is_pending)) needs_merge = false;
  }
  if (needs_merge && !transfer_ && reply.peer_address) {
    transfer_ =
        Transfer{*reply.peer_address, reply.peer_index, reply.digest, reply.page_count, now};
    transfer_->confirmation_time = confirmation_time;
    request_pages(now, page_window_size);
  }
  update_catch_up(now);
}

void Gossip::handle_page(TimePoint now, Message reply) {
  if (!transfer_ || reply.digest != transfer_->digest || reply.peer_address != transfer_->source ||
      reply.page_index >= transfer_->page_count ||
      !transfer_->pages.emplace(reply.page_index.value_or(0), std::move(reply.data)).second) {
    return;
  }
  transfer_->progress_time = answer_time_ = now;
  if (transfer_->pages.size() < transfer_->page_count) return request_pages(now, 1);
  transfer_->is_merging = true;
  std::string snapshot;
  for (const auto& [index, page] : transfer_->pages) snapshot += to_string_view(page);
  if (hash_snapshot(snapshot) != transfer_->digest) return abandon_transfer(now);
  output_.start_merge(std::move(snapshot));
}

void Gossip::request_pages(TimePoint now, std::size_t count) {
  if (!transfer_) return;
  for (std::uint32_t& index = transfer_->next_page_index;
       count > 0 && index < transfer_->page_count; ++index) {
    if (transfer_->pages.contains(index)) continue;
    --count;
    transfer_->request_time = now;
    send_request(transfer_->source, {.peer_index = no_peer_index,
                                     .request_time = now.time_since_epoch(),
                                     .digest = transfer_->digest,
                                     .page_index = index,
                                     .data = Bytes(page_size + reply_margin)});
  }
}

void Gossip::poll_peer(TimePoint now, std::uint32_t index) {
  const std::vector<Address> addresses = peers_[index].locate();
  const Address& address = addresses[random_.generate_integer() % addresses.size()];
  if (address.port == 0) return;
  send_request(address, {.peer_index = index,

                         .request_time = now.time_since_epoch(),
                         .data = Bytes(reply_margin)});
}

void Gossip::update_catch_up(TimePoint now) {
  if (catch_up_ && !transfer_) {
    for (auto& [index, peer] : catch_up_->answers) peer.is_merged |= is_merged(peer.digest);
    std::erase_if(catch_up_->answers, [&](const auto& entry) {
      return now - entry.second.time >
             (entry.second.is_merged ? isolation_timeout : answer_timeout);
    });
    if (is_catch_up_complete(now, *catch_up_)) catch_up_.reset();
  }
  is_current_ = !catch_up_ && !is_isolated(now);
}

// Servers that start together may all lack the state, so they need the answer of a server that is
// current, or else those of a quorum and of all others that answer within answer_timeout.
bool Gossip::is_catch_up_complete(TimePoint now, const CatchUp& catch_up) const {
  const auto& answers = catch_up.answers;
  const bool are_all_merged =
      std::ranges::all_of(answers, [](const auto& entry) { return entry.second.is_merged; });
  const std::ptrdiff_t current_count = std::ranges::count_if(
      answers, [](const auto& entry) { return entry.second.is_merged && entry.second.is_current; });
  const bool have_all_answered = answers.size() == peers_.size();
  const Duration duration = now - catch_up.start_time;
  if (current_count >= (are_all_merged ? 1 : sufficient_current_peer_count)) {
    return have_all_answered || duration >= min_catch_up_duration;
  }
  return are_all_merged && has_quorum(answers) && (have_all_answered || duration >= answer_timeout);
}

// No viewer gets a stream without a majority of the origins, so each set of servers that has served
// viewers includes one of them. A scheduler knows no origin, and relies on a current peer.
bool Gossip::has_quorum(const std::map<std::uint32_t, PeerState>& answers) const {
  const std::size_t own_count = is_origin_ ? 1 : 0;
  const std::size_t origin_count = origin_indexes_.size() + own_count;
  if (origin_count == 0) return peers_.empty();
  std::size_t answer_count = is_replacement_ ? 0 : own_count;
  for (const std::uint32_t index : origin_indexes_) {
    if (answers.contains(index) && !answers.at(index).is_replacement) ++answer_count;
  }
  // Replacements have no earlier state, so they are a quorum by themselves only if none is absent.
  const bool has_earlier_server =
      !is_replacement_ ||
      std::ranges::any_of(answers, [](const auto& entry) { return !entry.second.is_replacement; });
  return 2 * answer_count > origin_count || (has_earlier_server ? 2 * answers.size() > peers_.size()
                                                                : answers.size() == peers_.size());
}

bool Gossip::is_merged(std::uint64_t digest) const {
  return snapshots_.front().digest == digest || std::ranges::count(merged_digests_, digest) > 0;
}

Bytes Gossip::seal_message(const Message& message) {
  return seal_cluster_datagram(gossip_kind, keys_, random_,
                               encode_message<std::variant<Message>>(message));
}

std::optional<Gossip::Message> Gossip::open_message(ByteView packet) const {
  const std::optional<Bytes> plaintext = open_cluster_datagram(gossip_kind, keys_, packet);
  auto message = plaintext ? decode_message<std::variant<Message>>(*plaintext) : std::nullopt;
  return message ? std::optional{std::get<Message>(std::move(*message))} : std::nullopt;
}

}  // namespace fogrelay::inline transport
