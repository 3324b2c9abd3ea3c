// Small text files: configuration, keys and tokens.
#pragma once

#include <filesystem>
#include <string>

namespace fogrelay::posix {

// Throws std::runtime_error, naming `path`, if it is unreadable or exceeds `max_size` bytes.
[[nodiscard]] std::string read_text_file(const std::filesystem::path& path, std::size_t max_size);
// Reads a key or token, without a byte order mark and surrounding white space.
[[nodiscard]] std::string read_secret_file(const std::filesystem::path& path);

enum class FileAccess : std::uint8_t { owner_only, everyone };
// Replaces `path` atomically and durably. Throws std::system_error.
void write_text_file(const std::filesystem::path& path, std::string_view text, FileAccess access);
// Appends durably to an existing file. Throws std::system_error, and may have appended a part.
void append_text_file(const std::filesystem::path& path, std::string_view text);

}  // namespace fogrelay::posix
