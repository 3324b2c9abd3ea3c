#include "media/cmaf/document.h"

#include "base/byte_writer.h"
#include "media/cmaf/number_differences.h"
#include "wire/coding/object_record.h"

namespace fogrelay::cmaf {
namespace {

constexpr std::size_t min_copy_size = 8;
// Finds the right line of a playlist, in which the shorter key occurs on every line.
constexpr std::size_t long_key_size = 128;
// These bound the work for a long playlist, nearly all of which is copied from its base.
constexpr std::size_t max_long_key_count = 16384;
constexpr std::size_t short_key_window_size = 32768;
constexpr std::uint64_t compact_base_hash = 1;  // Marks the encoding of encode_compact_document.

std::uint64_t hash_content(std::string_view content) { return derive_object_id(content); }

void append_text(Bytes& output, std::string_view text) {
  append_varint(output, text.size());
  append_bytes(output, to_byte_view(text));
}

std::optional<std::string_view> read_text(ByteView& input) {
  const std::optional<std::uint64_t> size = read_varint(input);
  if (!size || *size > input.size()) return std::nullopt;
  const ByteView text = input.first(static_cast<std::size_t>(*size));
  input = input.subspan(text.size());
  return to_string_view(text);
}

// Maps `key_size` bytes of `text` to the last offset at which bytes of the same hash were added.
class OffsetTable {
 public:
  OffsetTable(std::string_view text, std::size_t key_size)
      : text_{text},
        key_size_{key_size},
        offsets_(std::min(text.size(), 2 * short_key_window_size) + 1) {}
  std::uint32_t& get_entry(std::size_t offset) {
    return offsets_[std::hash<std::string_view>{}(text_.substr(offset, key_size_)) %
                    offsets_.size()];
  }

 private:
  std::string_view text_;
  std::size_t key_size_;
  std::vector<std::uint32_t> offsets_;
};

// Greedy LZ77 of `text` from `start` on.
void append_operations(Bytes& output, std::string_view text, std::size_t start) {
  std::array tables{OffsetTable{text, long_key_size}, OffsetTable{text, min_copy_size}};
  const std::array<std::size_t, 2> strides{1 + (text.size() / max_long_key_count), 1};
  std::array<std::size_t, 2> indexed_sizes{};
  std::size_t literal_start = start;
  for (std::size_t position = start; position < text.size();) {
    indexed_sizes[1] =
        std::max(indexed_sizes[1], position - std::min(position, short_key_window_size));
    for (std::size_t index = 0; index < tables.size(); ++index) {
      for (std::size_t& size = indexed_sizes[index]; size < position; size += strides[index])
        tables[index].get_entry(size) = static_cast<std::uint32_t>(size);
    }
    std::size_t copy_size = 0;
    std::size_t copy_offset = 0;
    for (OffsetTable& table : tables) {
      const std::size_t offset = table.get_entry(position);
      if (offset >= position) continue;
      std::size_t size = 0;
      while (position + size < text.size() && text[offset + size] == text[position + size]) ++size;
      if (size > copy_size) {
        copy_size = size;
        copy_offset = offset;
      }
    }
    if (copy_size < min_copy_size) {
      ++position;
      continue;
    }
    append_text(output, text.substr(literal_start, position - literal_start));
    append_varint(output, copy_size);
    append_varint(output, copy_offset);
    literal_start = position += copy_size;
  }
  append_text(output, text.substr(literal_start));
}

Bytes encode_header(const Document& document, std::uint64_t base_hash) {
  Bytes output;
  append_text(output, document.name);
  const DocumentVersion& version = document.version;
  for (const std::uint64_t value :
       {version.sequence, version.part_count, version.previous_part_count,
        std::uint64_t{version.is_final}, base_hash, hash_content(document.content)}) {
    append_varint(output, value);
  }
  return output;
}

}  // namespace

bool DocumentVersion::contains_part(std::uint64_t media_sequence,
                                    std::optional<std::uint64_t> part_index) const {
  if (is_final) return true;
  if (!part_index) return media_sequence < sequence;
  if (media_sequence == sequence) return *part_index < part_count;
  // An index beyond a segment's last part means the first part of the next segment.
  if (media_sequence + 1 == sequence) return *part_index < previous_part_count || part_count > 0;
  return media_sequence < sequence;
}

std::string format_range_name(std::string_view name, std::uint64_t first, std::uint64_t last) {
  return std::string{name} + '#' + std::to_string(first) + '-' + std::to_string(last);
}

Bytes encode_document(const Document& document, std::string_view base) {
  Bytes output = encode_header(document, hash_content(base));
  append_operations(output, std::string{base} + document.content, base.size());
  return output;
}

Bytes encode_compact_document(const Document& document) {
  Bytes output = encode_header(document, compact_base_hash);
  append_operations(output, subtract_numbers(document.content), 0);
  return output;
}

std::optional<EncodedDocument> parse_document(ByteView bytes) {
  const std::optional<std::string_view> name = read_text(bytes);
  if (!name) return std::nullopt;
  std::array<std::uint64_t, 6> values{};
  for (std::uint64_t& value : values) {
    const std::optional<std::uint64_t> number = read_varint(bytes);
    if (!number) return std::nullopt;
    value = *number;
  }
  return EncodedDocument{
      *name, {values[0], values[1], values[2], values[3] != 0}, values[4], values[5], bytes};
}

std::optional<std::string> decode_content(const EncodedDocument& encoded,
                                          std::string_view previous_content) {
  std::string text;
  const bool is_compact = encoded.base_hash == compact_base_hash;
  if (!is_compact && encoded.base_hash != hash_content("")) {
    if (encoded.base_hash != hash_content(previous_content)) return std::nullopt;
    text = previous_content;
  }
  const std::size_t base_size = text.size();
  for (ByteView input = encoded.operations;;) {
    const std::optional<std::string_view> literal = read_text(input);
    if (!literal) return std::nullopt;
    text += *literal;
    if (input.empty()) break;
    const std::optional<std::uint64_t> size = read_varint(input);
    const std::optional<std::uint64_t> offset = read_varint(input);
    if (!size || !offset || *offset >= text.size() || *size > max_document_size ||
        text.size() - base_size + *size > max_document_size) {
      return std::nullopt;
    }
    // The source may overlap the destination.
    for (std::size_t index = 0; index < *size; ++index)
      text += text[static_cast<std::size_t>(*offset) + index];
  }
  text.erase(0, base_size);
  if (is_compact) text = restore_numbers(text);
  if (hash_content(text) != encoded.content_hash) return std::nullopt;
  return text;
}

}  // namespace fogrelay::cmaf
