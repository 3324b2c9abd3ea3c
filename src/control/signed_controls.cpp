#include "control/signed_controls.h"

#include <fmt/format.h>

#include "control/json_parser.h"
#include "transport/gossip.h"
#include "wire/jwt_encoding.h"

namespace fogrelay::inline control {
namespace {

Key256 hash_control(const SignedControl& control) {
  return derive_key({}, control.checkpoint_generation ? "control checkpoint" : "control request",
                    {to_byte_view(control.text)});
}

ControlRequest parse_request(std::string_view text, const KeyRing& keys) {
  auto request = parse_json(text).get<ControlRequest>();
  add_account_ids(request, keys);
  return request;
}

std::shared_ptr<const ControlEntry> make_entry(SignedControl control, ControlState state) {
  const std::uint64_t version = find_highest_version(state);
  return std::make_shared<const ControlEntry>(
      ControlEntry{std::move(control), std::move(state), version});
}

bool is_checkpoint(const std::shared_ptr<const ControlEntry>& entry) {
  return entry->signed_control.checkpoint_generation.has_value();
}

// Returns why a server with `state` refuses `entry`, or an empty text.
std::string find_refusal(const ControlEntry& entry, const ControlState& state,
                         const ControlVerifier& verifier) {
  const SignedControl& control = entry.signed_control;
  const KeyRing& keys = verifier.keys;
  if (const std::optional<Generation> generation = control.checkpoint_generation) {
    const bool is_valid =
        *generation >= keys.get_phase().first_accepted &&
        *generation <= keys.get_newest_generation() &&
        verify_signature(decode_base64url(control.signature), hash_control(control),
                         keys.get_generations()[*generation].certificate.origin_public_key);
    return is_valid ? "" : "a checkpoint is not signed with an accepted signing key";
  }
  const std::optional<std::string> name = verify_operator_signature(
      control.signature, hash_control(control), keys, verifier.find_operator_key);
  if (!name) return "a control is not signed with the control secret, or by a listed operator";
  // An operator's controls from before the revocation stay valid.
  const auto revocation = state.versions.find("revoked_operators/" + *name);
  if (state.controls.revoked_operators.contains(*name) &&
      (revocation == state.versions.end() || entry.version > revocation->second)) {
    return fmt::format("the operator {} is revoked", *name);
  }
  return find_excessive_step(state, entry.state);
}

// Checkpoints come first, and then the newest requests. Equal sets have equal orders.
void sort_entries(ControlEntries& entries) {
  const auto get_key = [](const std::shared_ptr<const ControlEntry>& entry) {
    return std::tie(entry->signed_control.checkpoint_generation, entry->version,
                    entry->signed_control);
  };
  std::ranges::sort(entries, std::greater{}, get_key);
  entries.erase(std::ranges::unique(entries, {}, get_key).begin(), entries.end());
}

// A checkpoint never replaces one of a later generation, which servers accept for longer.
void remove_covered_entries(ControlEntries& entries) {
  sort_entries(entries);
  ControlEntries kept_entries;
  ControlState covered;
  for (auto entry = entries.begin(); entry != entries.end(); ++entry) {
    const auto covers_entry = [&](const std::shared_ptr<const ControlEntry>& other) {
      if (other->signed_control.checkpoint_generation !=
          (*entry)->signed_control.checkpoint_generation) {
        return false;
      }
      ControlState state = other->state;
      return !raise_versions(state, (*entry)->state);
    };
    if (is_checkpoint(*entry) && std::any_of(entry + 1, entries.end(), covers_entry)) continue;
    if (raise_versions(covered, (*entry)->state)) kept_entries.push_back(*entry);
  }
  entries = std::move(kept_entries);
}

// A merge takes time in proportion to both states, so this merges pairs of similar size.
ControlState merge_all_states(std::deque<ControlState> states) {
  for (; states.size() > 1; states.erase(states.begin(), states.begin() + 2)) {
    states.push_back(merge_states(std::move(states[0]), states[1]));
  }
  return states.empty() ? ControlState{} : std::move(states.front());
}

}  // namespace

SignedControl sign_request(const OperatorCredential& credential, std::string text) {
  SignedControl control{std::move(text)};
  control.signature = sign_as_operator(credential, hash_control(control));
  return control;
}

SignedState merge_signed_request(SignedState own, const SignedControl& request,
                                 const ControlVerifier& verifier) {
  const ControlRequest content = parse_request(request.text, verifier.keys);
  const auto entry = make_entry(request, get_request_state(content));
  if (const std::string refusal = find_refusal(*entry, own.state, verifier); !refusal.empty()) {
    throw std::invalid_argument(refusal);
  }
  if (const bool starts_drain = content.action == ControlAction::start_drain;
      starts_drain || content.action == ControlAction::cancel_drain) {
    if (std::exchange(own.state.controls.is_draining, starts_drain) != starts_drain &&
        content.version < own.drain_version) {
      reject_superseded_request(content);
    }
    own.drain_version = std::max(own.drain_version, content.version);
    return own;
  }
  own.state = merge_request(own.state, content);
  own.entries.push_back(entry);
  remove_covered_entries(own.entries);
  if (format_snapshot(own.entries).size() >= max_snapshot_size) {
    throw std::invalid_argument(fmt::format(
        "the signed controls would exceed {} bytes; start an origin, which compacts them",
        max_snapshot_size));
  }
  return own;
}

SnapshotMerge merge_signed_snapshot(SignedState own, std::string_view snapshot,
                                    const ControlVerifier& verifier) {
  ControlEntries entries = parse_snapshot(snapshot, verifier.keys);
  sort_entries(entries);
  std::set<std::string_view> known_signatures;
  for (const auto& entry : own.entries) known_signatures.insert(entry->signed_control.signature);
  std::deque<ControlState> request_states;
  std::vector<std::pair<const ControlEntry*, std::string>> refusals;
  for (const auto& entry : entries) {
    if (known_signatures.contains(entry->signed_control.signature)) continue;
    if (std::string refusal = find_refusal(*entry, own.state, verifier); !refusal.empty()) {
      refusals.emplace_back(entry.get(), std::move(refusal));
      continue;
    }
    own.entries.push_back(entry);
    if (is_checkpoint(entry)) {
      own.state = merge_states(std::move(own.state), entry->state);
    } else {
      request_states.push_back(entry->state);
    }
  }
  own.state = merge_states(std::move(own.state), merge_all_states(std::move(request_states)));
  remove_covered_entries(own.entries);
  ControlState covered = refusals.empty() ? ControlState{} : own.state;
  for (auto& [entry, refusal] : refusals) {
    if (raise_versions(covered, entry->state)) return {std::move(own), std::move(refusal)};
  }
  return {std::move(own)};
}

ControlEntries sign_checkpoint(const ControlState& state, const KeyRing& keys) {
  ControlState shared_state = merge_states({}, state);
  if (shared_state == ControlState{}) return {};
  SignedControl control{.text = nlohmann::json(shared_state).dump(),
                        .checkpoint_generation = keys.get_phase().active};
  control.signature = encode_base64url(sign_message(
      hash_control(control), derive_signing_key(keys.get_active().signing_seed.value())));
  return {make_entry(std::move(control), std::move(shared_state))};
}

bool has_unsigned_controls(const SignedState& own, Generation generation) {
  ControlState covered;
  for (const auto& entry : own.entries) {
    if (entry->signed_control.checkpoint_generation >= generation)
      raise_versions(covered, entry->state);
  }
  return raise_versions(covered, own.state);
}

std::string format_snapshot(const ControlEntries& entries) {
  nlohmann::json array = nlohmann::json::array();
  for (const auto& entry : entries) {
    const auto& [text, signature, generation] = entry->signed_control;
    array.push_back({{"text", text}, {"signature", signature}});
    if (generation) array.back()["checkpoint_generation"] = *generation;
  }
  return array.dump();
}

ControlEntries parse_snapshot(std::string_view snapshot, const KeyRing& keys) {
  const nlohmann::json array = parse_json(snapshot);
  ControlEntries entries;
  for (const nlohmann::json& json : array.get_ref<const nlohmann::json::array_t&>()) {
    SignedControl control{json.at("text"), json.at("signature")};
    if (json.contains("checkpoint_generation")) {
      control.checkpoint_generation = json["checkpoint_generation"].get<Generation>();
    }
    ControlState state = control.checkpoint_generation
                             ? parse_json(control.text).get<ControlState>()
                             : get_request_state(parse_request(control.text, keys));
    entries.push_back(make_entry(std::move(control), std::move(state)));
  }
  return entries;
}

}  // namespace fogrelay::inline control
