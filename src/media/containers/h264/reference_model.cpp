#include "media/containers/h264/reference_model.h"

namespace fogrelay::containers {
namespace {

constexpr std::size_t max_missing_count = 64;
// The model counts no long-term frames, so it judges a list's size only this soon after a loss.
constexpr std::int64_t max_loss_age = 32;

}  // namespace

void ReferenceModel::start_slice(const SliceHeader& header, unsigned max_frame_count) {
  max_frame_count_ = max_frame_count;
  if (!first_frame_number_) first_frame_number_ = header.frame_number;
  const std::int64_t frame_index = get_frame_index(header);
  for (std::int64_t index = std::max(last_frame_index_ + 1, frame_index - max_frame_count);
       index < frame_index; ++index) {
    add_frame({index, /*is_placeholder=*/true});
    mark_missing(index);
    loss_index_ = index;
  }
}

bool ReferenceModel::lacks_reference(const SliceHeader& header) const {
  const std::int64_t frame_index = get_frame_index(header);
  const auto frame_count = std::ranges::count(frames_, false, &Frame::is_placeholder);
  const bool is_list_incomplete =
      loss_index_ && frame_index - *loss_index_ < max_loss_age &&
      header.default_list_size > (header.is_field ? (2 * frame_count) + 1 : frame_count);
  return is_list_incomplete ||
         std::ranges::any_of(header.named_frame_numbers, [&](unsigned frame_number) {
           return is_missing(frame_index -
                             ((header.frame_number - frame_number) & header.frame_number_mask));
         });
}

bool ReferenceModel::remove_stale_operations(SliceHeader& header) const {
  const std::int64_t frame_index = get_frame_index(header);
  return std::erase_if(header.operations, [&](const MarkingOperation& operation) {
           return operation.target_age && (frame_index < *operation.target_age ||
                                           is_missing(frame_index - *operation.target_age));
         }) > 0;
}

void ReferenceModel::add_picture(const SliceHeader& header) {
  if (header.clears_references) return add_idr_picture();
  const std::int64_t frame_index = get_frame_index(header);
  for (const MarkingOperation& operation : header.operations) {
    if (operation.target_age) {
      std::erase_if(
          frames_, [&](Frame frame) { return frame.index == frame_index - *operation.target_age; });
    }
  }
  if (frame_index != last_frame_index_)
    add_frame({frame_index});  // Otherwise it is a second field.
}

void ReferenceModel::add_idr_picture() {
  *this = {};
  first_frame_number_ = 0;
  add_frame({0});
}

std::int64_t ReferenceModel::get_frame_index(const SliceHeader& header) const {
  const std::int64_t base_index = std::max<std::int64_t>(last_frame_index_, 0);
  return base_index + ((header.frame_number - first_frame_number_.value_or(0) - base_index) &
                       header.frame_number_mask);
}

bool ReferenceModel::is_missing(std::int64_t frame_index) const {
  return std::ranges::count(missing_frame_indices_, frame_index) > 0;
}

void ReferenceModel::mark_missing(std::int64_t frame_index) {
  if (missing_frame_indices_.size() == max_missing_count) missing_frame_indices_.pop_front();
  missing_frame_indices_.push_back(frame_index);
}

void ReferenceModel::add_frame(Frame frame) {
  for (; frames_.size() >= max_frame_count_; frames_.pop_front())
    mark_missing(frames_.front().index);
  frames_.push_back(frame);
  last_frame_index_ = frame.index;
}

}  // namespace fogrelay::containers
