// The signed entries with which a server proves its controls to the others: operators' requests,
// and checkpoints, in which an origin signs its whole state. A checkpoint replaces the requests
// that it covers. See journal/signed-controls.md.
#pragma once

#include "control/control_basis.h"
#include "control/operator_signature.h"

namespace fogrelay::inline control {

struct SignedControl {
  std::string text;  // The JSON of a ControlRequest, or of a checkpoint's ControlState.
  std::string signature;
  std::optional<Generation> checkpoint_generation;  // Of the signing key. Unset for a request.
  auto operator<=>(const SignedControl&) const = default;
};

// `text` is the JSON of a request from assign_version.
[[nodiscard]] SignedControl sign_request(const OperatorCredential& credential, std::string text);

struct ControlEntry {
  SignedControl signed_control;
  ControlState state;         // What the text sets and undoes.
  std::uint64_t version = 0;  // The highest in `state`.
};
using ControlEntries = std::vector<std::shared_ptr<const ControlEntry>>;

struct SignedState {
  ControlState state;  // Includes `entries`, a drain, and unsigned controls of 0.3.0 or earlier.
  ControlEntries entries;
  std::uint64_t drain_version = 0;  // Of this process's last request for a drain.
};

struct ControlVerifier {
  KeyRing keys;
  OperatorKeyFinder find_operator_key;
};

// Throws like merge_request, and std::invalid_argument if `request` fails verification.
[[nodiscard]] SignedState merge_signed_request(SignedState own, const SignedControl& request,
                                               const ControlVerifier& verifier);

struct SnapshotMerge {
  SignedState result;
  std::string refusal;  // Why an entry that would change the state is omitted. Empty if none is.
};
// Throws like parse_snapshot.
[[nodiscard]] SnapshotMerge merge_signed_snapshot(SignedState own, std::string_view snapshot,
                                                  const ControlVerifier& verifier);

// The entries of an origin. `keys` must have the active signing seed.
[[nodiscard]] ControlEntries sign_checkpoint(const ControlState& state, const KeyRing& keys);
// True if own.state has a version that no checkpoint of `generation` or a later one covers. Another
// server accepts that version at most until a key that has signed it is retired.
[[nodiscard]] bool has_unsigned_controls(const SignedState& own, Generation generation);

[[nodiscard]] std::string format_snapshot(const ControlEntries& entries);
// Verifies no signature. Throws std::invalid_argument or nlohmann::json::exception.
[[nodiscard]] ControlEntries parse_snapshot(std::string_view snapshot, const KeyRing& keys);

}  // namespace fogrelay::inline control
