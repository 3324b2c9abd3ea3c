#include "transport/gossip.h"

#include <sodium.h>

#include "wire/codec.h"
#include "wire/stripe_packet.h"

namespace fogrelay::inline transport {
namespace {

constexpr Duration poll_interval = 250ms;
constexpr std::size_t catch_up_poll_count = 8;  // In each tick.
// The first peer that answers may lack a change that the next one has.
constexpr Duration min_catch_up_duration = 200ms;
constexpr Duration answer_timeout = 2s;
constexpr Duration isolation_timeout = 5s;
constexpr Duration page_retry_interval = 250ms;
constexpr std::size_t page_size = 1024;
constexpr std::size_t page_window_size = 32;
constexpr std::size_t reply_margin = 32;  // For the fields that only a reply has.
constexpr std::size_t max_snapshot_count = 4;
constexpr std::size_t max_merged_count = 64;
constexpr std::size_t header_size = 1 + crypto_secretbox_NONCEBYTES;

Key256 derive_gossip_key(const Key256& cluster_secret) {
  return derive_key(cluster_secret, "gossip");
}

}  // namespace

// The order of the members is the wire format: only append.
struct Gossip::Message {
  std::uint64_t session_id = 0;  // A reply repeats these four.
  std::uint32_t peer_index = 0;
  std::optional<Address> peer_address;
  Duration request_time{};
  bool is_reply = false;
  bool is_current = false;  // The sender is in contact with a peer, and has caught up.
  std::uint64_t digest = 0;
  std::uint32_t page_count = 0;
  std::optional<std::uint32_t> page_index;  // Absent in a poll and its reply.
  Bytes data;  // A page. In a request it is padding, so that the reply is not larger.
};

Gossip::Gossip(const KeyRing& keys, const Key256& random_seed, Output output, TimePoint now)
    : keys_(keys), random_(random_seed), output_(std::move(output)), catch_up_(CatchUp{now}) {
  set_snapshot({});
}

void Gossip::set_peers(std::vector<PeerLocator> peers) {
  peers_ = std::move(peers);
  for (std::size_t count = peers_.size(); count > 1; --count) {
    std::swap(peers_[count - 1], peers_[random_.generate_integer() % count]);
  }
  session_id_ = random_.generate_integer();
  if (catch_up_) catch_up_->answers.clear();
}

void Gossip::set_snapshot(std::string snapshot) {
  const std::uint64_t digest = compute_short_mac({}, to_byte_view(snapshot));
  if (!snapshots_.empty() && snapshots_.front().digest == digest) return;
  snapshots_.push_front({digest, std::move(snapshot)});
  if (snapshots_.size() > max_snapshot_count) snapshots_.pop_back();
}

void Gossip::finish_merge(TimePoint now, bool is_merged) {
  if (!transfer_) return;
  if (is_merged) merged_digests_.push_front(transfer_->digest);
  if (merged_digests_.size() > max_merged_count) merged_digests_.pop_back();
  transfer_.reset();
  update_catch_up(now);
}

void Gossip::handle_packet(TimePoint now, const Address& source, ByteView packet) {
  std::optional<Message> message = open_message(packet);
  if (!message) return;
  if (!message->is_reply) return answer_request(source, std::move(*message), packet.size());
  // A recorded reply must not pass for the present state.
  if (message->session_id != session_id_ || message->peer_index >= peers_.size() ||
      now - TimePoint{message->request_time} > answer_timeout) {
    return;
  }
  if (message->page_index) return handle_page(now, std::move(*message));
  handle_digest(now, *message);
}

void Gossip::run_tick(TimePoint now) {
  if (transfer_ && !transfer_->is_merging) {
    if (now - transfer_->progress_time > answer_timeout) {
      transfer_.reset();
    } else if (now - transfer_->request_time >= page_retry_interval) {
      transfer_->next_page_index = 0;
      request_pages(now, page_window_size);
    }
  }
  update_catch_up(now);
  if (!catch_up_ && now < poll_time_) return;
  poll_time_ = now + poll_interval;
  const std::size_t count = catch_up_ || is_isolated(now) ? catch_up_poll_count : 1;
  for (std::size_t index = 0; index < std::min(count, peers_.size()); ++index) poll_next_peer(now);
}

void Gossip::handle_resume(TimePoint now, Duration pause_duration) {
  if (pause_duration <= (catch_up_ ? answer_timeout / 2 : isolation_timeout)) return;
  catch_up_ = CatchUp{now};
  is_current_ = false;
}

bool Gossip::is_isolated(TimePoint now) const { return now - answer_time_ > isolation_timeout; }

void Gossip::answer_request(const Address& source, Message message, std::size_t request_size) {
  const auto snapshot = message.page_index
                            ? std::ranges::find(snapshots_, message.digest, &Snapshot::digest)
                            : snapshots_.begin();
  if (snapshot == snapshots_.end()) return;
  const ByteView text = to_byte_view(snapshot->text);
  message.is_reply = true;
  message.is_current = is_current_;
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
  const bool needs_merge = !is_merged(reply.digest);
  if (needs_merge && !catch_up_ && is_isolated(now)) catch_up_ = CatchUp{now};
  answer_time_ = now;
  if (catch_up_) catch_up_->answers[reply.peer_index] = {reply.digest, reply.is_current, now};
  if (needs_merge && !transfer_ && reply.peer_address) {
    transfer_ = Transfer{*reply.peer_address, reply.digest, reply.page_count, now};
    request_pages(now, page_window_size);
  }
  update_catch_up(now);
}

void Gossip::handle_page(TimePoint now, Message reply) {
  if (!transfer_ || reply.digest != transfer_->digest ||
      reply.page_index >= transfer_->page_count ||
      !transfer_->pages.emplace(reply.page_index.value_or(0), std::move(reply.data)).second) {
    return;
  }
  transfer_->progress_time = answer_time_ = now;
  if (transfer_->pages.size() < transfer_->page_count) return request_pages(now, 1);
  transfer_->is_merging = true;
  std::string snapshot;
  for (const auto& [index, page] : transfer_->pages) snapshot += to_string_view(page);
  output_.start_merge(std::move(snapshot));
}

void Gossip::request_pages(TimePoint now, std::size_t count) {
  if (!transfer_) return;
  for (std::uint32_t& index = transfer_->next_page_index;
       count > 0 && index < transfer_->page_count; ++index) {
    if (transfer_->pages.contains(index)) continue;
    --count;
    transfer_->request_time = now;
    output_.send_packet(transfer_->source, seal_message({.session_id = session_id_,
                                                         .request_time = now.time_since_epoch(),
                                                         .digest = transfer_->digest,
                                                         .page_index = index,
                                                         .data = Bytes(page_size + reply_margin)}));
  }
}

void Gossip::poll_next_peer(TimePoint now) {
  const auto index = static_cast<std::uint32_t>(poll_count_++ % peers_.size());
  const std::vector<Address> addresses = peers_[index]();
  const Address& address = addresses[random_.generate_integer() % addresses.size()];
  if (address.port == 0) return;
  output_.send_packet(address, seal_message({.session_id = session_id_,
                                             .peer_index = index,
                                             .peer_address = address,
                                             .request_time = now.time_since_epoch(),
                                             .data = Bytes(reply_margin)}));
}

// Servers that start together may all lack the state, so they need each other's answers, or one
// from a server that is current.
void Gossip::update_catch_up(TimePoint now) {
  if (catch_up_ && !transfer_) {
    auto& answers = catch_up_->answers;
    std::erase_if(answers,
                  [&](const auto& entry) { return now - entry.second.time > answer_timeout; });
    const bool is_complete = std::ranges::all_of(
        answers, [&](const auto& entry) { return is_merged(entry.second.digest); });
    const bool has_current_peer =
        std::ranges::any_of(answers, [](const auto& entry) { return entry.second.is_current; });
    const Duration duration = now - catch_up_->start_time;
    if (is_complete && (answers.size() == peers_.size() || duration >= answer_timeout ||
                        (has_current_peer && duration >= min_catch_up_duration))) {
      catch_up_.reset();
    }
  }
  is_current_ = !catch_up_ && !is_isolated(now);
}

bool Gossip::is_merged(std::uint64_t digest) const {
  return std::ranges::count(snapshots_, digest, &Snapshot::digest) > 0 ||
         std::ranges::count(merged_digests_, digest) > 0;
}

Bytes Gossip::seal_message(const Message& message) {
  const ByteView plaintext = encode_message<std::variant<Message>>(message);
  Bytes packet(header_size + crypto_secretbox_MACBYTES + plaintext.size(),
               static_cast<std::uint8_t>(PacketType::gossip));
  random_.fill_bytes({&packet[1], crypto_secretbox_NONCEBYTES});
  crypto_secretbox_easy(&packet[header_size], plaintext.data(), plaintext.size(), &packet[1],
                        derive_gossip_key(keys_.get_secret()).data());
  return packet;
}

std::optional<Gossip::Message> Gossip::open_message(ByteView packet) const {
  if (packet.size() <= header_size + crypto_secretbox_MACBYTES) return std::nullopt;
  const ByteView box = packet.subspan(header_size);
  Bytes plaintext(box.size() - crypto_secretbox_MACBYTES);
  for (const KeyGeneration& generation : keys_.get_accepted_generations()) {
    if (crypto_secretbox_open_easy(plaintext.data(), box.data(), box.size(), &packet[1],
                                   derive_gossip_key(generation.secret).data()) != 0) {
      continue;
    }
    auto message = decode_message<std::variant<Message>>(plaintext);
    if (message) return std::get<Message>(std::move(*message));
  }
  return std::nullopt;
}

}  // namespace fogrelay::inline transport
