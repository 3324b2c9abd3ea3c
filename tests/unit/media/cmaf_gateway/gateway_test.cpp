// A gateway answers with the source's bytes for the requested URL, or leaves it to the CDN.
#include "media/cmaf_gateway/gateway.h"

#include <gtest/gtest.h>

#include "unit/media/playback/recording_responder.h"

namespace fogrelay::cmaf_gateway {
namespace {

class GatewayTest : public testing::Test, private CdnForwarder {
 protected:
  void add_records(std::initializer_list<ObjectRecord> records) {
    Bytes payload;
    for (const ObjectRecord& record : records) append_object_record(payload, record);
    gateway.add_chunk(now, {.payload = payload});
  }

  void add_object(const std::string& name, const std::string& content) {
    const ObjectId id = derive_object_id(name);
    add_records({{RecordKind::announcement, id, 0, to_byte_view(name)},
                 {RecordKind::data, id, 0, to_byte_view(content), /*is_last=*/true}});
  }

  void describe_source(std::uint64_t run_id) {
    const std::string name{cmaf::source_description_name};
    const Bytes body = cmaf::encode_document(
        {name, cmaf::encode_source_description({.manifest_path = "/live", .run_id = run_id})}, "");
    add_records({{RecordKind::document, derive_object_id(name), 0, body, /*is_last=*/true}});
  }

  // The body, "CDN", "waiting" or the status.
  std::string request_object(const std::string& target) {
    const auto responder = std::make_shared<playback::RecordingResponder>();
    gateway.handle_request(now, {.method = "GET", .target = target}, responder);
    if (!responder->response) return "waiting";
    return responder->response->status == 200 ? responder->get_body()
                                              : std::to_string(responder->response->status);
  }

  bool has_cdn = true;
  bool has_cdn_failure = false;
  TimePoint now{100s};
  Gateway gateway{*this, {}, TimePoint{}};

 private:
  [[nodiscard]] bool has_route(const http::HttpRequest& /*request*/) const override {
    return has_cdn;
  }
  bool forward_request(const http::HttpRequest& /*request*/,
                       std::shared_ptr<http::HttpResponder> responder,
                       std::optional<UrlRewrite> /*rewrite*/, ResponsePrefix /*prefix*/) override {
    if (has_cdn_failure) throw std::runtime_error("no thread");
    if (has_cdn) responder->send({.body = "CDN"});
    return has_cdn;
  }
};

TEST_F(GatewayTest, ViewersTokenIsIgnoredButTheSourcesParameterIsNot) {
  add_object("/5.m4s?part=2", "part");
  add_object("/5.m4s", "segment");
  add_object("/5.vtt?token=source", "subtitles");
  EXPECT_EQ(request_object("/5.m4s?part=2&token=a"), "part");
  EXPECT_EQ(request_object("/5.m4s?token=a&part=2"), "part");
  EXPECT_EQ(request_object("/5.m4s?token=a"), "segment");
  EXPECT_EQ(request_object("/5.m4s?part=1&token=a"), "CDN");
  EXPECT_EQ(request_object("/5.m4s?part=1"), "CDN");
}

TEST_F(GatewayTest, CdnAnswersDuringASilenceUntilTheTrackContinuesWithoutAGap) {
  add_object("/1.m4s", "stored");
  gateway.handle_silence(now);
  EXPECT_EQ(request_object("/1.m4s"), "CDN");
  add_object("/2.m4s", "stored");
  EXPECT_EQ(request_object("/1.m4s"), "stored");
}

TEST_F(GatewayTest, SilenceTimeoutCountsFromTheLastHeldChunk) {
  add_object("/1.m4s", "stored");
  now += 2s;
  gateway.handle_held_chunk(now);
  now += cmaf::StoreLimits{}.silence_timeout - 1ms;
  gateway.handle_timeout(now);
  EXPECT_EQ(request_object("/1.m4s"), "stored");
  now += 1ms;
  gateway.handle_timeout(now);
  EXPECT_EQ(request_object("/1.m4s"), "CDN");
}

TEST_F(GatewayTest, ObjectFromBeforeAnOutageNeedsTheSameRunId) {
  describe_source(7);
  add_object("/1.m4s", "earlier");
  gateway.handle_silence(now);
  gateway.handle_gap();
  add_object("/9.m4s", "later");
  EXPECT_EQ(request_object("/1.m4s"), "CDN");
  EXPECT_EQ(request_object("/9.m4s"), "later");
  describe_source(7);
  EXPECT_EQ(request_object("/1.m4s"), "earlier");
}

TEST_F(GatewayTest, WithoutACdnOrARunIdAnEarlierObjectIsServedOnlyDuringTheOutage) {
  has_cdn = false;
  describe_source(0);
  add_object("/1.m4s", "earlier");
  gateway.handle_silence(now);
  gateway.handle_gap();
  EXPECT_EQ(request_object("/1.m4s"), "earlier");
  describe_source(0);
  EXPECT_EQ(request_object("/1.m4s"), "404");
}

TEST_F(GatewayTest, ExceptionFailsOnlyItsRequest) {
  add_records({{RecordKind::announcement, derive_object_id("/1.m4s"), 0, to_byte_view("/1.m4s")}});
  const auto responder = std::make_shared<playback::RecordingResponder>();
  gateway.handle_request(now, {.method = "GET", .target = "/1.m4s"}, responder);
  has_cdn_failure = true;
  gateway.handle_silence(now);
  EXPECT_EQ(responder->response.value().status, 500);
  add_object("/2.m4s", "stored");
  EXPECT_EQ(request_object("/2.m4s"), "stored");
}

}  // namespace
}  // namespace fogrelay::cmaf_gateway
