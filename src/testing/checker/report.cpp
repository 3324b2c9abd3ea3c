#include "testing/checker/report.h"

#include <fmt/format.h>

#include <set>

#include "testing/checker/access_check.h"
#include "testing/checker/admission_check.h"
#include "testing/checker/rendition_check.h"
#include "testing/checker/report_json.h"
#include "testing/checker/run_checks.h"
#include "testing/checker/trace.h"

namespace fogrelay::checker {
namespace {

constexpr Duration max_lateness = 10ms;

void check_lateness(const RunDescription& description, Record& record) {
  const Duration lateness{record.lateness_us.get_quantile(990).value_or(0)};
  const Duration limit = scale_duration(max_lateness, 1 / description.bitrate_scale);
  if (lateness <= limit) return;
  record.invalid_reasons.push_back(
      fmt::format("the harness ran {:.1f} ms late at p99; the limit is {:.1f} ms",
                  to_seconds(lateness) * 1e3, to_seconds(limit) * 1e3));
}

using NodePairs = std::set<std::pair<NodeIndex, NodeIndex>>;

// check_admission reads a source end only for a withdrawal of the same player and server.
void compact_session(const NodePairs& withdrawal_nodes, SessionRecord& session) {
  std::vector<SourceEnd> ends = session.source_ends.unpack_elements();
  std::erase_if(ends, [&](const SourceEnd& end) {
    return !withdrawal_nodes.contains({session.node, end.server});
  });
  session.source_ends = PackedList<SourceEnd>::pack_elements(ends);
  session.segments.shrink_to_fit();
  session.packets.shrink_to_fit();
}

void write_text_file(const std::filesystem::path& path, const std::string& text) {
  std::ofstream file = create_file(path);
  file << text;
  close_file(file, path);
}

}  // namespace

struct ReportBuilder::State {
  const RunDescription& description;
  Record record;
  // The player and the server of each withdrawal, if the records were scanned.
  std::optional<NodePairs> withdrawal_nodes;
};

ReportBuilder::ReportBuilder(const RunDescription& description)
    : state_(std::make_unique<State>(State{description, create_record(description)})) {}

ReportBuilder::~ReportBuilder() = default;

void ReportBuilder::scan_record(ByteView record) {
  NodePairs& nodes =
      state_->withdrawal_nodes ? *state_->withdrawal_nodes : state_->withdrawal_nodes.emplace();
  for (const Withdrawal& withdrawal : parse_withdrawals(record))
    nodes.emplace(withdrawal.player, withdrawal.server);
}

void ReportBuilder::add_record(ByteView record) {
  Record shard = parse_record(record, state_->description);
  if (const std::optional<NodePairs>& nodes = state_->withdrawal_nodes) {
    for (SessionRecord& session : shard.sessions) compact_session(*nodes, session);
  }
  merge_record(state_->record, std::move(shard));
}

Report ReportBuilder::build_report(const std::filesystem::path& trace_directory) {
  const RunDescription& description = state_->description;
  Record& record = state_->record;
  sort_record(record);
  check_lateness(description, record);
  const ChunkCatalogs catalogs = build_chunk_catalogs(description, record);
  const SessionResults sessions = check_sessions(description, catalogs, record);
  const WorstWindows worst_windows = check_timeliness(record);
  check_durability(description, catalogs, record);
  check_admission(description, record);
  check_access(description, catalogs, record);
  check_renditions(description, catalogs, record);
  check_overload_admissions(description, record);
  const LivenessResults liveness = check_liveness(description, catalogs, record);
  if (!trace_directory.empty()) {
    write_description_trace(description, trace_directory);
    for (const ChunkCatalog& catalog : catalogs) write_catalog_trace(catalog, trace_directory);
  }
  const Json json =
      create_report_json(description, record, catalogs, sessions, liveness, worst_windows);
  const std::string summary = render_summary(json);
  return {.is_passed = record.invalid_reasons.empty() && record.violations.rules.empty(),
          .json = json.dump(2, ' ', false, Json::error_handler_t::replace) + '\n',
          .summary = summary,
          .html = render_html(json, summary)};
}

void write_report(const Report& report, const std::filesystem::path& path) {
  write_text_file(path, report.json);
  // A device such as /dev/stdout has no directory for a second file.
  if (!std::filesystem::is_regular_file(std::filesystem::symlink_status(path))) return;
  std::filesystem::path html_path = path;
  html_path.replace_extension(path.extension() == ".html" ? ".html.html" : ".html");
  write_text_file(html_path, report.html);
}

}  // namespace fogrelay::checker
