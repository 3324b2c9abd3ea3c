#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "media/ingest/ingest.h"
#include "media/ingest/source_url.h"

namespace fogrelay::ingest {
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
  EXPECT_EQ(get_address("udp://@239.1.2.3:9000/?sources=any"), "239.1.2.3:9000");
  EXPECT_EQ(get_address("srt://:9000?mode=listener"), "0.0.0.0:9000");
  EXPECT_EQ(get_address("srt://[::1]:9000"), "[::1]:9000");
  EXPECT_EQ(parse_source_url("srt://:1?passphrase=Ab=c&mode=listener")->srt_passphrase, "Ab=c");
  EXPECT_EQ(parse_source_url("rtmp://127.0.0.1:1935/live/Key")->rtmp_stream_key, "Key");
  EXPECT_EQ(parse_source_url("rtmp://:1935/live/Key?a=b/c")->rtmp_stream_key, "Key?a=b/c");
  EXPECT_EQ(parse_source_url("match.ts"), std::nullopt);
}

TEST(SourceUrlTest, AcceptsAHostNameForAnSrtCaller) {
  const SourceUrl url =
      parse_source_url("srt://feed.example:9000?mode=caller&streamid=#!::r=a/b").value();
  EXPECT_EQ(url.host_name, "feed.example");
  EXPECT_EQ(url.address.port, 9000);
  EXPECT_EQ(url.srt_stream_id, "#!::r=a/b");
  EXPECT_FALSE(url.needs_own_port());
}

TEST(SourceUrlTest, AllowsOnlyTheListedSenders) {
  const std::vector<std::tuple<std::string, std::string, bool>> cases = {
      {"udp://127.0.0.1:1", "127.0.0.1:5", true},
      {"udp://127.0.0.1:1", "127.0.0.2:5", false},
      {"udp://127.0.0.9:1", "127.0.0.1:5", true},
      {"udp://[::1]:1", "[::1]:5", true},
      {"udp://[::]:1?sources=192.0.2.1,2001:db8::1", "192.0.2.1:5", true},
      {"udp://[::]:1?sources=192.0.2.1,2001:db8::1", "[2001:db8::1]:5", true},
      {"udp://[::]:1?sources=192.0.2.1,2001:db8::1", "127.0.0.1:5", false},
      {"udp://:1?sources=any", "192.0.2.2:5", true},
      {"rtmp://:1/live/key", "192.0.2.2:5", true},
      {"rtmp://:1/live/key?sources=192.0.2.1", "192.0.2.2:5", false},
      {"rtmp://:1?sources=192.0.2.1", "192.0.2.1:5", true}};
  for (const auto& [source, sender, is_allowed] : cases) {
    EXPECT_EQ(parse_source_url(source)->allows_sender(parse_address(sender).value()), is_allowed)
        << source << " from " << sender;
  }
  EXPECT_EQ(parse_source_url("rtmp://:1/live/key?sources=192.0.2.1")->rtmp_stream_key, "key");
}

TEST(IngestOptionsTest, ErrorsNameTheCauseAndNoSecret) {
  const std::string path = testing::TempDir() + "invalid-input-" + std::to_string(getpid());
  std::ofstream{path} << std::string(100'000, 'x');
  const std::vector<std::pair<IngestOptions, std::string>> cases = {
      {{.source = "http://127.0.0.1:80"}, "scheme must be udp, rtp, srt or rtmp"},
      {{.source = "udp://127.0.0.1"}, "a port from 1 to 65535"},
      {{.source = "rtmp://127.0.0.1:0/live/secret"}, "a port from 1 to 65535"},
      {{.source = "srt://127.0.0.1:1/secret"}, "only an rtmp URL can have a path"},
      {{.source = "srt://127.0.0.1:1?mode=rendezvous"}, "parameter \"mode\""},
      {{.source = "srt://:1?mode=caller"}, "needs the listener's host"},
      {{.source = "srt://:1?streamid=secret"}, "needs mode=caller"},
      {{.source = "udp://127.0.0.1:1?interface=lo"}, "needs a multicast group"},
      {{.source = "udp://232.1.1.1:1?sources=::1"}, "IP version of its group"},
      {{.source = "udp://name@232.1.1.1:1"}, "must be an IP address"},
      {{.source = "udp://232.1.1.1:1?ttl=1"}, "parameter \"ttl\" is unsupported"},
      {{.source = "rtmp://:1/live/secret/"}, "the path must be /APP/KEY"},
      {{.source = "udp://:1"}, "add ?sources="},
      {{.source = "rtp://192.0.2.1:1"}, "add ?sources="},
      {{.source = "udp://@239.1.1.1:1"}, "add ?sources="},
      {{.source = "rtmp://[::]:1"}, "add /live/KEY"},
      {{.source = "rtmp://:1?sources="}, "add /live/KEY"},
      {{.source = "udp://:1?sources=0.0.0.0"}, "encoder's own IP address"},
      {{.source = "udp://192.0.2.1@:1?sources=any"}, "cannot be combined"},
      {{.source = "rtmp://:1/secret"}, "the path must be /APP/KEY"},
      {{.source = "rtmp://:1/live?secret"}, "must follow a stream key"},
      {{.source = "srt://127.0.0.1:1?passphrase=secret"}, "has 6 characters"},
      {{.source = "/nonexistent/match.ts"}, "No such file"},
      {{.source = "/"}, "not a regular file"},
      {{.source = path}, "not an MPEG transport stream"},
      {{.match_clock_rate = {1000}}, "rate 1 kbit/s is outside"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { validate_ingest_options({test_case.first}); },
                ThrowsMessage<std::runtime_error>(
                    AllOf(HasSubstr(test_case.second), Not(HasSubstr("secret")))));
  }
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace fogrelay::ingest
