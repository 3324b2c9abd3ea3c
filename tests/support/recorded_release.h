// Messages that release 0.4.0 encoded, from tests/fixtures/protocol-3.
#pragma once

#include <fmt/format.h>

#include <cstdlib>
#include <fstream>
#include <vector>

#include "support/hex.h"

namespace fogrelay {

// The file of one test. Each line is a message in hexadecimal. For the first release of a new
// protocol version, run the test with FOGRELAY_RECORD=1 to write the file.
class RecordedRelease {
 public:
  explicit RecordedRelease(const std::string& name) {
    const std::string path = fmt::format("{}/{}.hex", RELEASE_DIRECTORY, name);
    if (std::getenv("FOGRELAY_RECORD") != nullptr) output_.open(path);
    std::ifstream input{path};
    for (std::string line; std::getline(input, line);) messages_.push_back(decode_hex(line));
  }

  void record_message(ByteView message) {
    if (!output_.is_open()) return;
    output_ << fmt::format("{:02x}\n", fmt::join(message, ""));
    messages_.emplace_back(message.begin(), message.end());
  }
  [[nodiscard]] const std::vector<Bytes>& get_messages() const { return messages_; }

 private:
  std::ofstream output_;
  std::vector<Bytes> messages_;
};

}  // namespace fogrelay
