#include "media/containers/h264/reference_filter.h"

#include <utility>

#include "media/containers/h264/slice_writer.h"
#include "media/containers/ts/nal_unit.h"
#include "media/containers/ts/ts_packet.h"

namespace fogrelay::containers {
namespace {

constexpr std::size_t max_parameter_sets_size = 65536;

bool is_parameter_set(ByteView unit) {
  const unsigned type = unit[0] & 0x1f;
  return type == h264_sps || type == h264_pps;
}

}  // namespace

std::optional<Bytes> ReferenceFilter::filter_frame(ByteView bytes, bool is_decodable) {
  const std::vector<Unit> units = parse_units(bytes, is_decodable);
  // The first frame has no predecessor that could replace it.
  if (std::exchange(has_frame_, true) && std::ranges::any_of(units, &Unit::lacks_reference)) {
    is_decodable = false;
  }
  bool is_modified = !is_decodable || !parameter_sets_.empty();
  Bytes output = std::exchange(parameter_sets_, {});
  std::optional<bool> is_bottom_field_repeated;  // Set once a picture has been replaced.
  for (const auto& [unit, header, has_new_marking, lacks_reference] : units) {
    if (is_decodable || is_parameter_set(unit)) {
      append_nal_unit(output, has_new_marking ? rewrite_marking(unit, *header) : unit);
      is_modified = is_modified || has_new_marking;
    } else if (header && is_bottom_field_repeated != header->is_bottom_field) {
      append_bytes(output, write_repeated_picture(unit, *header, parser_.find_unused_pps_id()));
      is_bottom_field_repeated = header->is_bottom_field;
    }
  }
  if (!is_decodable && !is_bottom_field_repeated) {
    parameter_sets_ = output.size() <= max_parameter_sets_size ? std::move(output) : Bytes{};
    return Bytes{};
  }
  return is_modified ? std::optional(std::move(output)) : std::nullopt;
}

// Also updates the model. The slices of one picture have the same marking operations.
std::vector<ReferenceFilter::Unit> ReferenceFilter::parse_units(ByteView bytes, bool is_decodable) {
  std::vector<Unit> units;
  std::optional<SliceHeader> reference_picture;
  for (ByteView unit = take_nal_unit(bytes); !unit.empty(); unit = take_nal_unit(bytes)) {
    Unit& result = units.emplace_back(Unit{unit});
    const unsigned type = unit[0] & 0x1f;
    if (is_parameter_set(unit)) parser_.add_parameter_set(unit);
    if (type == h264_idr_slice && is_decodable) model_.add_idr_picture();
    std::optional<SliceHeader> header =
        type == h264_slice ? parser_.parse_slice(unit) : std::nullopt;
    if (!header) continue;
    if (reference_picture && reference_picture->is_bottom_field != header->is_bottom_field) {
      model_.add_picture(*std::exchange(reference_picture, std::nullopt));
    }
    model_.start_slice(*header, parser_.get_sps(*header).max_reference_frame_count);
    result.lacks_reference = model_.lacks_reference(*header);
    if ((unit[0] & 0x60) == 0) continue;
    result.has_new_marking = model_.remove_stale_operations(*header);
    result.reference_header = reference_picture = std::move(header);
  }
  if (reference_picture) model_.add_picture(*reference_picture);
  return units;
}

}  // namespace fogrelay::containers
