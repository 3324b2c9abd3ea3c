#include "drivers/prefix_file/mmdb_reader.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <maxminddb.h>
#include <sys/mman.h>
#include <sys/sendfile.h>

#include <stdexcept>

#include "drivers/posix/file_descriptor.h"
#include "drivers/prefix_file/table_builder.h"

namespace fogrelay::prefix_file {
namespace {

// With more shared subtrees than a few aliases, a small file could describe any number of networks.
constexpr std::size_t max_visits_per_node = 8;

void check_status(int status) {
  if (status != MMDB_SUCCESS) throw std::invalid_argument(MMDB_strerror(status));
}

// Empty if the record has no such key.
std::string read_text(MMDB_entry_s record, const char* key) {
  MMDB_entry_data_s value{};
  const std::array<const char*, 2> path{key, nullptr};
  const int status = MMDB_aget_value(&record, &value, path.data());
  if (status == MMDB_LOOKUP_PATH_DOES_NOT_MATCH_DATA_ERROR) return {};
  check_status(status);
  switch (value.type) {
    case MMDB_DATA_TYPE_UTF8_STRING:
      return {value.utf8_string, value.data_size};
    case MMDB_DATA_TYPE_UINT16:
      return std::to_string(value.uint16);
    case MMDB_DATA_TYPE_UINT32:
      return std::to_string(value.uint32);
    case MMDB_DATA_TYPE_INT32:
      return std::to_string(value.int32);
    case MMDB_DATA_TYPE_UINT64:
      return std::to_string(value.uint64);
    default:
      throw std::invalid_argument(fmt::format("{} is neither a string nor an integer", key));
  }
}

class TreeReader {
 public:
  explicit TreeReader(const MMDB_s& database) : database_(database) {}

  PrefixTable read_table() && {
    read_node(0, database_.metadata.ip_version == 4 ? ipv4_prefix_ : Prefix{});
    return std::move(builder_).build_table();
  }

 private:
  void read_node(std::uint64_t node_number, Prefix prefix) {
    // An IPv6 database has the IPv4 networks under ::/96, and further links to that subtree.
    if (prefix.length == Prefix::ipv4_offset && prefix.ip == Prefix{}.ip) {
      prefix = ipv4_prefix_;
      ipv4_node_number_ = node_number;
    } else if (node_number == ipv4_node_number_) {
      return;
    }
    if (prefix.length == Prefix::max_length ||
        ++visit_count_ > max_visits_per_node * database_.metadata.node_count) {
      check_status(MMDB_CORRUPT_SEARCH_TREE_ERROR);
    }
    MMDB_search_node_s node{};
    check_status(MMDB_read_node(&database_, static_cast<std::uint32_t>(node_number), &node));
    const std::size_t bit_index = prefix.length++;
    read_branch(node.left_record_type, node.left_record, node.left_record_entry, prefix);
    prefix.ip.at(bit_index / 8) |= 0x80 >> (bit_index % 8);
    read_branch(node.right_record_type, node.right_record, node.right_record_entry, prefix);
  }

  void read_branch(std::uint8_t type, std::uint64_t node_number, const MMDB_entry_s& record,
                   const Prefix& prefix) {
    if (type == MMDB_RECORD_TYPE_EMPTY) return;
    if (type == MMDB_RECORD_TYPE_SEARCH_NODE) return read_node(node_number, prefix);
    if (type != MMDB_RECORD_TYPE_DATA) check_status(MMDB_CORRUPT_SEARCH_TREE_ERROR);
    try {
      std::string isp = read_text(record, "isp");
      if (isp.empty()) isp = read_text(record, "autonomous_system_organization");
      const Location location = builder_.parse_location(read_text(record, "site_id"), isp,
                                                        read_text(record, "domain_id"));
      if (location != Location{}) builder_.add_row({prefix, location});
    } catch (const std::invalid_argument& error) {
      throw std::invalid_argument(fmt::format("{}: {}", format_prefix(prefix), error.what()));
    }
  }

  const MMDB_s& database_;
  const Prefix ipv4_prefix_{Address::from_ipv4(0, 0).ip, Prefix::ipv4_offset};
  std::optional<std::uint64_t> ipv4_node_number_;
  std::size_t visit_count_ = 0;
  TableBuilder builder_;
};

// libmaxminddb maps its file, and an access raises SIGBUS if the file is truncated meanwhile.
posix::FileDescriptor copy_to_memory(const std::filesystem::path& path) {
  const std::string operation = "cannot read " + path.string();
  const auto check_call = [&](auto result) { return posix::check_system_call(result, operation); };
  const posix::FileDescriptor file{check_call(open(path.c_str(), O_RDONLY | O_CLOEXEC))};
  constexpr std::size_t max_name_size = 249;
  posix::FileDescriptor copy{check_call(
      memfd_create(path.filename().string().substr(0, max_name_size).c_str(), MFD_CLOEXEC))};
  while (check_call(sendfile(copy.get_value(), file.get_value(), nullptr, 1 << 20)) > 0) {
  }
  return copy;
}

}  // namespace

PrefixTable read_prefix_mmdb(const std::filesystem::path& path) {
  const posix::FileDescriptor copy = copy_to_memory(path);
  MMDB_s database{};
  check_status(MMDB_open(fmt::format("/proc/self/fd/{}", copy.get_value()).c_str(), MMDB_MODE_MMAP,
                         &database));
  const std::unique_ptr<MMDB_s, decltype(&MMDB_close)> owner{&database, MMDB_close};
  return TreeReader{database}.read_table();
}

}  // namespace fogrelay::prefix_file
