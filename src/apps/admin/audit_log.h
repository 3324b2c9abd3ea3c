// One server's record of operators' requests, as JSON Lines in its state directory.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "apps/admin/server_name.h"

namespace fogrelay::admin {

struct AuditEntry {
  std::string operator_name;
  std::string action;
  nlohmann::json arguments = nlohmann::json::object();
  std::string request_id;  // The same at every server that one command reaches.
  std::string result;      // "ok", or the error.
};

class AuditLog {
 public:
  AuditLog(const std::filesystem::path& state_directory, ServerName server)
      : path_(state_directory / "audit.jsonl"), server_(server) {}

  // Thread-safe. A failure is logged with the entry, and does not stop the request.
  void add_entry(const AuditEntry& entry) const;
  // An array of the entries in the last 512 KiB.
  [[nodiscard]] nlohmann::json read_recent_entries() const;

 private:
  std::filesystem::path path_;
  ServerName server_;
};

}  // namespace fogrelay::admin
