#include "apps/fog_service/receipt_file.h"

#include <spdlog/spdlog.h>

#include "drivers/posix/text_file.h"
#include "wire/codec.h"

namespace fogrelay::fog_service {
namespace {

constexpr std::size_t max_file_size = 64 << 20;

// The file is the result of compute_checksum, followed by this message.
struct StoredReceipts {
  std::vector<fog::HeldReceipt> receipts;
};
using FileMessage = std::variant<StoredReceipts>;

Key256 compute_checksum(std::uint64_t node_id, std::string_view message) {
  return derive_key({}, "receipt file", {to_big_endian(node_id), to_byte_view(message)});
}

}  // namespace

std::vector<fog::HeldReceipt> ReceiptFile::read_receipts() {
  try {
    has_file_ = std::filesystem::exists(path_);
    if (!has_file_) return {};
    const std::string content = posix::read_text_file(path_, max_file_size);
    const std::string_view message =
        std::string_view{content}.substr(std::min(content.size(), sizeof(Key256)));
    std::optional<FileMessage> stored;
    if (content.starts_with(to_string_view(compute_checksum(node_id_, message))))
      stored = decode_message<FileMessage>(to_byte_view(message));
    if (stored) return std::get<StoredReceipts>(std::move(*stored)).receipts;
    spdlog::warn("ignoring {}: it is damaged, or not of node {}", path_.string(), node_id_);
  } catch (const std::runtime_error& error) {
    spdlog::warn("ignoring the stored receipts: {}", error.what());
  }
  return {};
}

void ReceiptFile::update_file(TimePoint now, const fog::ReceiptCollector& collector) {
  if (write_.valid() && write_.wait_for(0s) != std::future_status::ready) return;
  if (collector.has_overdue_receipts(now)) {
    if (now - write_time_ >= write_interval) start_write(now, collector.list_receipts(now));
  } else if (has_file_ && collector.count_unconfirmed_receipts() == 0) {
    start_write(now, {});
  }
}

void ReceiptFile::store_receipts(TimePoint now, const fog::ReceiptCollector& collector) {
  if (write_.valid()) write_.wait();
  start_write(now, collector.list_receipts(now));
  write_.wait();
}

void ReceiptFile::start_write(TimePoint now, const std::vector<fog::HeldReceipt>& receipts) {
  write_time_ = now;
  has_file_ = !receipts.empty();
  std::string content{to_string_view(encode_message<FileMessage>(StoredReceipts{receipts}))};
  content.insert(0, to_string_view(compute_checksum(node_id_, content)));
  write_ = std::async(
      std::launch::async, [path = path_, has_file = has_file_, content = std::move(content)] {
        try {
          if (has_file) {
            posix::write_text_file(path, content, posix::FileAccess::owner_only);
          } else {
            std::filesystem::remove(path);
          }
        } catch (const std::system_error& error) {
          spdlog::error("{}; a restart loses the unconfirmed receipts", error.what());
        }
      });
}

}  // namespace fogrelay::fog_service
