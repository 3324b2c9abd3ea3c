// The scheduler role: matches the players of one pool with its fog nodes.
#pragma once

#include <memory>
#include <set>
#include <vector>

#include "base/node.h"
#include "policy/prefix_table.h"
#include "roles/scheduler/disclosure_record.h"
#include "wire/messages.h"

namespace fogrelay::scheduler {

class FogNodeRegistry;
class DeliveryLedger;
class PoolExchange;
class Reputation;

struct SchedulerConfig : ServerConfig {
  std::uint32_t site_id = 0;
  double rate_limit_ratio = 1;  // Multiplies the limits on handshakes and requests.
  // At most how long the datagram that is being handled has waited in the driver's input queue.
  std::function<Duration()> get_input_delay = [] { return Duration{}; };
  std::shared_ptr<const PrefixTable> prefix_table = std::make_shared<PrefixTable>();
  Key256 receipt_key{};                              // Must outlast a restart; see DeliveryLedger.
  std::vector<DisclosureRecord> disclosure_records;  // Of the previous process.
  std::function<void(std::vector<DisclosureRecord> records)> save_disclosure_records;  // Optional.
};

class Scheduler : public Node {
 public:
  // Fog nodes whose nearest site is in `site_ids` get no new player and hand over those they have.
  virtual void set_excluded_sites(std::set<std::uint32_t> site_ids) = 0;
  // The same for fog nodes whose enrolment is revoked.
  virtual void set_revoked_nodes(std::set<std::uint64_t> node_ids) = 0;
  // These viewers are denied, and lose their channels within a second.
  virtual void set_revoked_viewers(std::set<std::uint64_t> viewer_ids) = 0;
  // Fog nodes get their new locations with their next heartbeats. `table` must not be null.
  virtual void set_prefix_table(std::shared_ptr<const PrefixTable> table) = 0;
  // Sets the schedulers that can lend slots. Throws as SiteListServer::set_signed_list does.
  virtual void set_site_list(Bytes signed_list) = 0;
  // A draining scheduler asks its fog nodes to register at their next site.
  virtual void set_draining(bool is_draining) = 0;
  [[nodiscard]] virtual bool is_drained() const = 0;
  [[nodiscard]] virtual const Reputation& get_reputation() const = 0;
  [[nodiscard]] virtual FogNodeRegistry& get_registry() = 0;
  [[nodiscard]] virtual DeliveryLedger& get_ledger() = 0;
  [[nodiscard]] virtual PoolExchange& get_exchange() = 0;
  // `handler` gets each FileRequest and FilePage from another server.
  virtual void set_file_handler(std::function<void(const ControlMessage&)> handler) = 0;
};

// `network` must outlive the result.
[[nodiscard]] std::unique_ptr<Scheduler> create_scheduler(SchedulerConfig config, Network& network,
                                                          TimePoint now);

}  // namespace fogrelay::scheduler
