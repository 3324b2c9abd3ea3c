// One server's record of operators' requests, as JSON Lines in its state directory.
#pragma once

#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "control/server_name.h"

namespace fogrelay::admin {

struct AuditEntry {
  std::string operator_name;
  std::string action;
  nlohmann::json arguments = nlohmann::json::object();
  std::string request_id;  // The same at every server that one command reaches.
  std::string result;      // "ok", or the error.
  nlohmann::json version;  // Of a control. An operator's client may reuse a request_id.
};

// Sets all members but operator_name and result. Any JSON object is described, whatever the types
// of its members.
[[nodiscard]] AuditEntry describe_request(std::string_view body);

inline constexpr std::size_t audit_page_size = 512 << 10;

struct AuditPage {
  nlohmann::json entries = nlohmann::json::array();
  bool has_older_entries = false;
};

// The methods are thread-safe.
class AuditLog {
 public:
  AuditLog(const std::filesystem::path& state_directory, ServerName server)
      : path_(state_directory / "audit.jsonl"), server_(server) {}

  // A failure is logged with the entry, and does not stop the request. The entry is then pending.
  void add_entry(const AuditEntry& entry) const;
  // Lets the next entries be written on a full disk. add_entry renews the reservation.
  void reserve_space() const;
  // Makes the written entries outlast a power loss. A failure is logged.
  void sync_entries() const;
  // Returns false if entries remain pending.
  [[nodiscard]] bool write_pending_entries() const;
  // Page 0 has the pending entries, and those that begin in the last audit_page_size bytes. If
  // entries are added between two calls, consecutive pages overlap.
  [[nodiscard]] AuditPage read_page(std::size_t page_index) const;
  // Visits the stored entries with their wall times, the oldest first.
  void visit_entries(const std::function<void(Duration, const nlohmann::json&)>& visit) const;

 private:
  std::filesystem::path path_;
  ServerName server_;
};

}  // namespace fogrelay::admin
