#include "roles/scheduler/receipt_keys.h"

#include "base/map_lookup.h"

namespace fogrelay::scheduler {
namespace {

constexpr std::size_t minute_offset = 1;
constexpr std::size_t nonce_offset = 5;
constexpr std::size_t account_offset = 8;

std::uint64_t compute_keystream(const Key128& encryption_key, const Key128& id) {
  return compute_short_mac(encryption_key, ByteView{id}.first(account_offset));
}

Key128 derive_signing_key(const Key256& signing_secret, const Key128& id) {
  return truncate_key(derive_key(signing_secret, "account", {id}));
}

}  // namespace

ReceiptKeys::ReceiptKeys(const KeyRing& keys, std::uint32_t site_id, TimePoint now)
    : keys_(keys), site_id_(site_id) {
  update_generations(now);
}

void ReceiptKeys::restore_generations(TimePoint now, Generation first_generation) {
  for (Generation number = first_generation; number <= keys_.get_newest_generation(); ++number) {
    const Key256& secret = keys_.get_generations()[number].secret;
    secrets_[static_cast<std::uint8_t>(number)] = {
        derive_key(secret, "receipt signing"), truncate_key(derive_key(secret, "receipt nonce")),
        truncate_key(derive_key(secret, "receipt encryption")), now};
  }
}

void ReceiptKeys::update_generations(TimePoint now) {
  restore_generations(now, keys_.get_phase().first_accepted);
  active_generation_ = static_cast<std::uint8_t>(keys_.get_phase().active);
  std::erase_if(secrets_, [&](const auto& entry) {
    return now - entry.second.accept_time > retirement_delay;
  });
}

ReceiptKey ReceiptKeys::issue_key(Duration wall_time, std::uint64_t account_id) const {
  const Secrets& secrets = secrets_.at(active_generation_);
  Key128 id{active_generation_};
  write_big_endian(&id[minute_offset], static_cast<std::uint32_t>(wall_time / 1min));
  write_big_endian(&id[account_offset], account_id);
  // The encrypted account id overwrites all but three bytes of this MAC.
  write_big_endian(&id[nonce_offset], compute_short_mac(secrets.nonce_key, id));
  write_big_endian(&id[account_offset], account_id ^ compute_keystream(secrets.encryption_key, id));
  return {id, derive_signing_key(secrets.signing_secret, id)};
}

std::optional<std::uint64_t> ReceiptKeys::verify_receipt(Duration wall_time, std::uint64_t node_id,
                                                         const Receipt& receipt) const {
  const Key128& id = receipt.key_id;
  const Secrets* secrets = find_value(secrets_, id.front());
  const std::int64_t issue_minute = read_big_endian<std::uint32_t>(&id[minute_offset]);
  if (secrets == nullptr || std::abs(wall_time / 1min - issue_minute) > receipt_key_lifetime / 1min)
    return std::nullopt;
  const Key128 key = derive_signing_key(secrets->signing_secret, id);
  if (receipt.mac != compute_receipt_mac(key, receipt, node_id, site_id_)) return std::nullopt;
  return read_big_endian<std::uint64_t>(&id[account_offset]) ^
         compute_keystream(secrets->encryption_key, id);
}

}  // namespace fogrelay::scheduler
