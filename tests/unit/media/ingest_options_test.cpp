#include <gmock/gmock.h>

#include "media/ingest.h"
#include "media/source_url.h"

namespace fogrelay {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

TEST(SourceUrlTest, AcceptsTheFormsThatEncodersUse) {
  const auto get_address = [](std::string_view source) {
    return format_address(parse_source_url(source).value().address);
  };
  EXPECT_EQ(get_address("UDP://LocalHost:9000"), "127.0.0.1:9000");
  EXPECT_EQ(get_address("udp://@239.1.2.3:9000/"), "239.1.2.3:9000");
  EXPECT_EQ(get_address("srt://:9000?mode=listener"), "0.0.0.0:9000");
  EXPECT_EQ(get_address("srt://[::1]:9000"), "[::1]:9000");
  EXPECT_EQ(parse_source_url("srt://:1?passphrase=Ab=c&mode=listener")->srt_passphrase, "Ab=c");
  EXPECT_EQ(parse_source_url("rtmp://127.0.0.1:1935/live/Key")->rtmp_path, "/live/Key");
  EXPECT_EQ(parse_source_url("match.ts"), std::nullopt);
}

TEST(IngestOptionsTest, ErrorsNameTheCauseAndNoSecret) {
  const std::vector<std::pair<IngestOptions, std::string>> cases = {
      {{.source = "http://127.0.0.1:80"}, "scheme must be udp, srt or rtmp"},
      {{.source = "udp://127.0.0.1"}, "a port from 1 to 65535"},
      {{.source = "rtmp://127.0.0.1:0/live/secret"}, "a port from 1 to 65535"},
      {{.source = "srt://127.0.0.1:1/secret"}, "only an rtmp URL can have a path"},
      {{.source = "srt://127.0.0.1:1?mode=caller"}, "parameter \"mode\""},
      {{.source = "srt://127.0.0.1:1?passphrase=secret"}, "has 6 characters"},
      {{.source = "/nonexistent/match.ts"}, "No such file"},
      {{.source = "/"}, "not a regular file"},
      {{.source = "/proc/self/exe"}, "not an MPEG transport stream"},
      {{.match_clock_rate = {1000}}, "rate 1 kbit/s is outside"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { validate_ingest_options(test_case.first); },
                ThrowsMessage<std::runtime_error>(
                    AllOf(HasSubstr(test_case.second), Not(HasSubstr("secret")))));
  }
}

}  // namespace
}  // namespace fogrelay
