// The record files that `fogrelay rehearse --merge` reads.
#include "apps/rehearsal/rehearsal_report.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fogrelay;
  const std::string_view prefix = "fogrelay rehearsal 1\n";
  Bytes bytes(prefix.begin(), prefix.end());
  bytes.insert(bytes.end(), data, data + size);
  try {
    const rehearsal::HostRecord record = rehearsal::parse_host_record(bytes);
    // A large plan is valid, but too slow for a fuzzer.
    if (record.plan.viewer_count <= 100 && record.plan.duration <= 100s)
      std::ignore = rehearsal::create_report({record});
  } catch (const std::invalid_argument&) {
    return 0;
  }
  return 0;
}
