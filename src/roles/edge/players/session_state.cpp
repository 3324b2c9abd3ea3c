#include "roles/edge/players/session_state.h"

#include <optional>

namespace fogrelay::edge {
namespace {

using namespace state;
using namespace event;

constexpr Duration offer_timeout = 1500ms;

template <typename State, typename... States>
concept OneOf = (std::same_as<State, States> || ...);

// Each overload of operator() is one row of the transition table.
struct Transitions {
  using Result = std::optional<SessionState>;

  Result operator()(const auto& /*state*/, const auto& /*event*/) const { return std::nullopt; }

  template <OneOf<Idle, Queued> State>
  Result operator()(const State& /*state*/, const Enqueue& event) const {
    return event.entry;
  }
  Result operator()(const Queued& /*state*/, const Dequeue& /*event*/) const { return Idle{}; }
  Result operator()(const Queued& /*state*/, const Admit& event) const {
    return Offered{{event.time}};
  }
  template <OneOf<Idle, Queued> State>
  Result operator()(const State& /*state*/, const AdoptLease& /*event*/) const {
    return Streaming{.is_adopted = true};
  }

  // A repeated request finds the session that it has asked for.
  template <OneOf<Offered, Discovering> State>
  Result operator()(const State& state, const Join& event) const {
    return is_offer_void(state.offer, event) ? Result{Idle{}} : std::nullopt;
  }
  Result operator()(const Streaming& /*state*/, const Join& /*event*/) const { return Idle{}; }

  Result operator()(const Offered& state, const Update& /*event*/) const {
    return Discovering{state.offer};
  }
  template <OneOf<Offered, Discovering> State>
  Result operator()(State state, const SendStatus& event) const {
    state.offer.is_reliable = event.is_reliable;
    return state;
  }
  Result operator()(const Discovering& /*state*/, const CompleteDiscovery& /*event*/) const {
    return Streaming{};
  }

  // The previous channel delivers nothing more.
  Result operator()(Discovering state, const Reconnect& /*event*/) const {
    state.offer.is_reliable = false;
    return state;
  }
  Result operator()(const Left& /*state*/, const Reconnect& /*event*/) const { return Idle{}; }

  template <OneOf<Discovering, Streaming> State>
  Result operator()(const State& /*state*/, const Leave& event) const {
    return event.is_home ? SessionState{Left{}} : Idle{};
  }
  template <OneOf<Leave, End> Event>
  Result operator()(const Offered& /*state*/, const Event& /*event*/) const {
    return Idle{};
  }
  template <OneOf<Discovering, Streaming> State>
  Result operator()(const State& /*state*/, const End& /*event*/) const {
    return Idle{};
  }
};

}  // namespace

SessionState get_next_state(const SessionState& state, const SessionEvent& event) {
  return std::visit(Transitions{}, state, event).value_or(state);
}

// A reliable connection delivers the offer, however late, so cancelling it would be an eviction.
bool is_offer_void(const Offer& offer, const Join& join) {
  return !offer.is_reliable && join.are_joins_stopped && join.time - offer.time > offer_timeout;
}

}  // namespace fogrelay::edge
