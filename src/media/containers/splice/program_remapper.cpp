#include "media/containers/splice/program_remapper.h"

namespace fogrelay::containers {
namespace {

constexpr std::uint16_t first_stream_pid = 0x20;
// Exceeds the entries of one PMT, and leaves most PIDs unused.
constexpr std::size_t max_known_stream_count = 256;

// 0 if `output` cannot carry `input`, and otherwise up to max_similarity.
constexpr int max_similarity = 4;
int get_similarity(const ElementaryStream& input, const ElementaryStream& output) {
  const bool has_same_format = input.format_name == output.format_name;
  if (input.kind != output.kind || (input.kind == StreamKind::data && !has_same_format)) return 0;
  const bool has_same_content =
      input.language == output.language && input.is_description == output.is_description;
  return 1 + (has_same_content ? 2 : 0) + (has_same_format ? 1 : 0);
}

void append_table(const ProgramTracker::Table& table, ByteView section, Bytes& output) {
  append_section_packets(output, table.pid,
                         table.continuity_counter + count_section_packets(section), section);
}

}  // namespace

void ProgramRemapper::start_input() {
  if (!output_tracker_.get_pmt().section.empty()) input_tracker_.emplace();
}

void ProgramRemapper::remap_packet(ByteView packet, Bytes& output) {
  const std::size_t offset = output.size();
  input_tracker_ ? append_remapped_packets(packet, output) : append_bytes(output, packet);
  for_each_packet(ByteView{output}.subspan(offset), [this](ByteView bytes) {
    output_tracker_.handle_packet(parse_ts_packet(bytes));
  });
}

Bytes ProgramRemapper::remap_preamble(ByteView preamble) const {
  if (!input_tracker_) return {preamble.begin(), preamble.end()};
  Bytes output = output_tracker_.get_table_packets();
  for_each_packet(preamble, [&](ByteView packet) {
    if (output_pids_.contains(parse_ts_packet(packet).pid)) append_stream_packet(packet, output);
  });
  return output;
}

// Each table is repeated as often as in the input.
void ProgramRemapper::append_remapped_packets(ByteView packet, Bytes& output) {
  const TsPacket fields = parse_ts_packet(packet);
  input_tracker_->handle_packet(fields);
  const ProgramTracker::Table& pmt = input_tracker_->get_pmt();
  if (fields.pid == pat_pid) {
    const ProgramTracker::Table& pat = output_tracker_.get_pat();
    if (fields.is_unit_start) append_table(pat, pat.section, output);
  } else if (fields.pid != pmt.pid) {
    append_stream_packet(packet, output);
  } else if (!pmt.section.empty() && (fields.is_unit_start || pmt.section != input_pmt_)) {
    if (pmt.section != input_pmt_) update_mapping();
    append_table(output_tracker_.get_pmt(), output_pmt_, output);
  }
}

// A packet that the PMT does not list keeps its PID, unless the output uses that.
void ProgramRemapper::append_stream_packet(ByteView packet, Bytes& output) const {
  const std::uint16_t pid = parse_ts_packet(packet).pid;
  const auto entry = output_pids_.find(pid);
  if (entry == output_pids_.end() && is_output_pid(pid)) return;
  append_bytes(output, packet);
  if (entry != output_pids_.end()) {
    write_pid(&output[output.size() - ts_packet_size + 1], entry->second);
  }
}

void ProgramRemapper::update_mapping() {
  const Bytes& previous_pmt = output_tracker_.get_pmt().section;
  const PmtSection previous = parse_pmt_section(previous_pmt).value_or(PmtSection{});
  input_pmt_ = input_tracker_->get_pmt().section;
  const PmtSection input = parse_pmt_section(input_pmt_).value_or(PmtSection{});
  if (pid_order_.size() > max_known_stream_count) {
    known_streams_.clear();
    pid_order_.clear();
  }
  for (const ElementaryStream& stream : previous.streams) {
    if (known_streams_.insert_or_assign(stream.pid, stream).second)
      pid_order_.push_back(stream.pid);
  }
  for (const std::uint16_t pid : {pat_pid, output_tracker_.get_pmt().pid})
    known_streams_.erase(pid);

  output_pids_.clear();
  auto unassigned_streams = known_streams_;
  for (int similarity = max_similarity; similarity > 0; --similarity) {
    for (const ElementaryStream& stream : input.streams) {
      const auto match = std::ranges::find_if(pid_order_, [&](std::uint16_t pid) {
        const auto entry = unassigned_streams.find(pid);
        return entry != unassigned_streams.end() &&
               get_similarity(stream, entry->second) == similarity;
      });
      if (match != pid_order_.end() && output_pids_.try_emplace(stream.pid, *match).second) {
        unassigned_streams.erase(*match);
      }
    }
  }
  for (const ElementaryStream& stream : input.streams) assign_unused_pid(stream.pid);
  if (input.pcr_pid == null_pid) output_pids_[null_pid] = null_pid;
  if (previous.pcr_pid != null_pid && !is_output_pid(previous.pcr_pid)) {
    output_pids_.try_emplace(input.pcr_pid, previous.pcr_pid);  // Both have a PID for the PCR.
  }
  assign_unused_pid(input.pcr_pid);
  output_pmt_ = rewrite_pmt_section(input_pmt_, previous_pmt, output_pids_, pid_order_);
}

// No effect if `input_pid` is assigned.
void ProgramRemapper::assign_unused_pid(std::uint16_t input_pid) {
  if (output_pids_.contains(input_pid)) return;
  std::uint16_t pid = input_pid;
  while (pid < first_stream_pid || is_output_pid(pid)) pid = (pid + 1) % null_pid;
  output_pids_[input_pid] = pid;
}

bool ProgramRemapper::is_output_pid(std::uint16_t pid) const {
  return pid == output_tracker_.get_pmt().pid || known_streams_.contains(pid) ||
         std::ranges::any_of(output_pids_,
                             [pid](const auto& entry) { return entry.second == pid; });
}

}  // namespace fogrelay::containers
