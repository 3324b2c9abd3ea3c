#include "apps/rehearsal/host_record.h"

#include "wire/codec.h"

namespace fogrelay::rehearsal {
namespace {

using RecordFile = std::variant<HostRecord>;

constexpr std::string_view file_prefix = "fogrelay rehearsal 1\n";

bool is_plan_valid(const RehearsalPlan& plan) {
  return plan.duration > 0us && plan.duration <= max_duration && plan.join_duration >= 0us &&
         plan.join_duration <= plan.duration && plan.viewer_count <= max_viewer_count &&
         plan.host_count <= max_host_count && plan.start_wall_time >= 0us;
}

bool is_record_valid(const HostRecord& record) {
  const RehearsalPlan& plan = record.plan;
  const auto is_session_valid = [&](const ViewerSession& session) {
    return session.viewer_index < plan.viewer_count && session.join_time >= 0us &&
           session.admission_time.value_or(session.join_time) >= session.join_time &&
           session.end_time >= session.admission_time.value_or(session.join_time) &&
           session.longest_gap >= 0us;
  };
  const auto is_rule_valid = [](const checker::RuleViolations& rule) {
    return static_cast<std::size_t>(rule.promise) < checker::promise_names.size() &&
           !rule.examples.empty();
  };
  return is_plan_valid(plan) && record.host_index < plan.host_count && record.end_time > 0us &&
         record.end_time <= plan.duration &&
         std::ranges::all_of(record.sessions, is_session_valid) &&
         std::ranges::all_of(record.violations.rules, is_rule_valid);
}

}  // namespace

Bytes serialize_host_record(const HostRecord& record) {
  Bytes bytes(file_prefix.begin(), file_prefix.end());
  const ByteView message = encode_message<RecordFile>(record);
  bytes.insert(bytes.end(), message.begin(), message.end());
  return bytes;
}

HostRecord parse_host_record(ByteView bytes) {
  if (!to_string_view(bytes).starts_with(file_prefix))
    throw std::invalid_argument("it is not a record from `fogrelay rehearse --record`");
  auto file = decode_message<RecordFile>(bytes.subspan(file_prefix.size()));
  if (!file || !is_record_valid(std::get<HostRecord>(*file)))
    throw std::invalid_argument("the record is truncated or damaged");
  return std::get<HostRecord>(std::move(*file));
}

}  // namespace fogrelay::rehearsal
