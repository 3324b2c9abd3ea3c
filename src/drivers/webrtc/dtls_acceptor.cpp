#include "drivers/webrtc/dtls_acceptor.h"

#include <utility>

#include "base/address_scope.h"
#include "base/random.h"
#include "drivers/posix/worker_pool.h"
#include "wire/credentials.h"

namespace fogrelay::webrtc {
namespace {

constexpr Duration poll_interval = 1ms;
constexpr std::uint32_t max_task_count = 4;  // Per handshake.

}  // namespace

Executor create_worker_thread() {
  return [worker = std::make_shared<posix::WorkerPool>(1)](HandshakeTask task) {
    worker->post_task([task = std::make_shared<HandshakeTask>(std::move(task))] { (*task)(); });
  };
}

DtlsAcceptor::DtlsAcceptor(std::size_t max_handshake_count, Executor execute_task, bool prefers_gcm,
                           AcceptorListener& listener)
    : max_handshake_count_(max_handshake_count),
      execute_task_(std::move(execute_task)),
      prefers_gcm_(prefers_gcm),
      listener_(listener),
      cookie_key_(generate_system_seed()) {}

bool DtlsAcceptor::handle_record(TimePoint now, const Address& source, const DtlsRecord& record) {
  const std::optional<HelloFragment> fragment = parse_hello_fragment(record);
  if (fragment && fragment->cookie && !admit_hello(now, source, *fragment, *fragment->cookie))
    return false;
  const auto entry = handshakes_.find(source);
  if (entry == handshakes_.end() || entry->second.state != State::receiving) return true;
  Handshake& handshake = entry->second;
  if (!fragment) {
    if (!handshake.dtls) return true;
    handshake.dtls->add_record(record);
    if (!handshake.dtls->has_client_flight()) return true;
    handshake.state = State::computing;
    ++handshake.task_count;
    HandshakeTask task{[dtls = *handshake.dtls] { return dtls.finish_handshake(); }};
    handshake.dtls->discard_client_flight();
    tasks_.push_back({source, now, task.get_future()});
    execute_task_(std::move(task));
    poll_time_ = std::min(poll_time_, now + poll_interval);
    return true;
  }
  if (!handshake.dtls) {
    const std::optional<HelloFragment> hello = handshake.hello.add_fragment(*fragment);
    if (!hello) return true;
    handshake.dtls = DtlsHandshake::answer_hello(*hello, exchange_key_, prefers_gcm_);
    if (!handshake.dtls) {
      handshake.state = State::failed;
      return true;
    }
  } else if (!fragment->cookie) {
    return true;  // Of a repeated hello, only the first fragment is answered.
  }
  handshake.answer_time = now;
  listener_.send_handshake(now, source, handshake.dtls->get_hello_flight());
  return false;
}

void DtlsAcceptor::handle_timeout(TimePoint now) {
  for (; !tasks_.empty() && tasks_.front().session.wait_for(0s) == std::future_status::ready;
       tasks_.pop_front()) {
    finish_task(now, tasks_.front());
  }
  poll_time_ = tasks_.empty() ? infinite_future : now + poll_interval;
}

void DtlsAcceptor::remove_expired(TimePoint now) {
  for (auto entry = handshakes_.begin(); entry != handshakes_.end();) {
    const Handshake& handshake = entry->second;
    const bool has_expired =
        handshake.state != State::computing && now - handshake.start_time >= handshake_timeout;
    entry = has_expired ? remove_handshake(entry) : std::next(entry);
  }
}

std::array<std::uint8_t, 8> DtlsAcceptor::make_cookie(TimePoint time, const Address& peer) const {
  const Key256 key =
      derive_key(cookie_key_, "cookie", {to_big_endian(time.time_since_epoch() / cookie_interval)});
  return to_big_endian(compute_short_mac(truncate_key(key), peer.to_bytes()));
}

bool DtlsAcceptor::admit_hello(TimePoint now, const Address& source, const HelloFragment& fragment,
                               ByteView cookie) {
  const auto entry = handshakes_.find(source);
  // The browser repeats its hello with backoff. A cookie would only double its packets.
  if (entry == handshakes_.end() && !tasks_.empty() &&
      now - tasks_.front().start_time > max_task_delay) {
    ++refused_count_;
    return false;
  }
  const bool has_cookie =
      !cookie.empty() && (are_secrets_equal(cookie, make_cookie(now, source)) ||
                          are_secrets_equal(cookie, make_cookie(now - cookie_interval, source)));
  const bool may_omit_cookie = cookie.empty() && fragment.bytes.size() >= max_hello_flight_size;
  if (entry != handshakes_.end()) {
    if (entry->second.has_cookie ? has_cookie : may_omit_cookie) return true;
    if (entry->second.state == State::computing) return false;
    if (has_cookie) remove_handshake(entry);
  }
  if (4 * cookieless_count_ >= max_handshake_count_)
    cookie_demand_end_time_ = now + cookie_interval;
  if (!has_cookie &&
      (!may_omit_cookie || entry != handshakes_.end() || now < cookie_demand_end_time_)) {
    ++cookie_count_;
    // This reply of 36 bytes is smaller than any first fragment.
    listener_.send_handshake(now, source,
                             write_hello_verify_request(fragment, make_cookie(now, source)));
    return false;
  }
  if (!try_start_handshake(source, has_cookie)) {
    ++refused_count_;
    return false;
  }
  handshakes_[source] = {now, has_cookie, State::receiving,
                         HelloAssembler{fragment.message_number}};
  return true;
}

bool DtlsAcceptor::try_start_handshake(const Address& source, bool has_cookie) {
  if (!has_cookie) {
    ++cookieless_count_;
    return true;
  }
  const Address prefix = get_source_prefix(source);
  if (handshakes_.size() - cookieless_count_ >= max_handshake_count_ ||
      4 * source_counts_[prefix] >= max_handshake_count_) {
    return false;
  }
  ++source_counts_[prefix];
  return true;
}

void DtlsAcceptor::finish_task(TimePoint now, Task& task) {
  const auto entry = handshakes_.find(task.peer);
  std::optional<DtlsSession> session = task.session.get();
  if (!session) {
    // RFC 6347, section 4.1.2.7: an invalid record is discarded. The client repeats its flight.
    entry->second.state =
        entry->second.task_count < max_task_count ? State::receiving : State::failed;
    return;
  }
  listener_.send_handshake(now, task.peer, session->last_flight);
  listener_.add_connection(now, task.peer, *std::move(session),
                           task.start_time - entry->second.answer_time);
  remove_handshake(entry);
}

DtlsAcceptor::HandshakeTable::iterator DtlsAcceptor::remove_handshake(
    HandshakeTable::iterator entry) {
  if (!entry->second.has_cookie) {
    --cookieless_count_;
  } else if (const Address prefix = get_source_prefix(entry->first);
             --source_counts_[prefix] == 0) {
    source_counts_.erase(prefix);
  }
  return handshakes_.erase(entry);
}

}  // namespace fogrelay::webrtc
