// A packager that writes files in virtual time, and a web server that serves them.
#pragma once

#include <fmt/chrono.h>

#include <set>
#include <utility>

#include "base/map_lookup.h"
#include "base/random.h"
#include "media/cmaf_ingest/source_puller.h"

namespace fogrelay::cmaf_ingest {

inline std::string format_time(Duration time) {
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(time / 1s), time % 1s / 1ms);
}

struct MockFile {
  std::string content;
  Duration modification_time{};
  bool is_open = false;
  bool is_interrupted = false;  // Its packager has stopped, so a stream of it fails.
};

class MockServer final : public http_client::Requester {
 public:
  http_client::RequestId start_request(http_client::Request request) override {
    transfers_[++last_id_] = {std::move(request)};
    return last_id_;
  }
  void cancel_request(http_client::RequestId id) override { transfers_.erase(id); }

  void advance_transfers() {
    for (auto entry = transfers_.begin(); entry != transfers_.end();) {
      const http_client::RequestId id = entry->first;
      if (advance_transfer(entry->second)) {
        const Transfer transfer = std::move(transfers_.extract(entry).mapped());
        const bool fails = streams_open_files && transfer.file && transfer.file->is_interrupted;
        transfer.request.handle_end(fails ? "connection reset" : "");
      }
      entry = transfers_.upper_bound(id);
    }
  }

  // Replaces the file. An open response keeps the previous one.
  MockFile& write_file(const std::string& path, std::string content) {
    return *(files[path] = std::make_shared<MockFile>(MockFile{std::move(content), time}));
  }

  Duration time = 1'000'000s;
  std::map<std::string, std::shared_ptr<MockFile>> files;
  std::map<std::string, unsigned> statuses;  // By path, instead of the file.
  bool streams_open_files = false;           // Otherwise a response has the bytes so far.
  bool sends_modification_time = false;
  std::vector<std::string> absent_paths;  // Of each response with status 404.

 private:
  struct Transfer {
    http_client::Request request;
    std::shared_ptr<MockFile> file;
    std::size_t position = 0;
  };

  bool advance_transfer(Transfer& transfer) {
    if (!transfer.file && !send_head(transfer)) return true;
    const std::string& content = transfer.file->content;
    const std::size_t start = std::exchange(transfer.position, content.size());
    return !transfer.request.handle_body(to_byte_view(content).subspan(start)) ||
           !transfer.file->is_open || !streams_open_files;
  }

  bool send_head(Transfer& transfer) {
    const http_client::Request& request = transfer.request;
    const std::string path = http_client::parse_http_url(request.url)->get_path();
    if (statuses.contains(path) || !files.contains(path)) {
      if (!statuses.contains(path)) absent_paths.push_back(path);
      request.handle_head(statuses.contains(path) ? statuses[path] : 404, {});
      return false;
    }
    transfer.file = files[path];
    http_client::Headers headers;
    if (sends_modification_time) {
      headers["last-modified"] =
          fmt::format("{:%a, %d %b %Y %T} GMT", fmt::gmtime(transfer.file->modification_time / 1s));
    }
    const std::string* range = find_value(request.headers, "range");
    if (streams_open_files) {
      headers["transfer-encoding"] = "chunked";
    } else if (range != nullptr) {
      transfer.position = std::stoull(range->substr(range->find('=') + 1));
      if (transfer.position >= transfer.file->content.size()) return request.handle_head(416, {});
      headers["content-range"] = fmt::format("bytes {}-", transfer.position);
    }
    return request.handle_head(headers.contains("content-range") ? 206 : 200, headers);
  }

  std::map<http_client::RequestId, Transfer> transfers_;
  http_client::RequestId last_id_ = 0;
};

enum class Layout : std::uint8_t { numbers, chunks, timeline, chunked_timeline, hls, hls_parts };

// One run, with the tracks "video" and "audio". Its segments have the numbers 1, 2, and so on.
class MockPackager {
 public:
  static constexpr Duration part_duration = 200ms;
  static constexpr std::size_t part_size = 1000;

  // `server` must outlive *this.
  MockPackager(MockServer& server, Layout layout, std::uint64_t run_index)
      : video_seed{run_index},
        audio_seed{run_index},
        initialization_seed{run_index},
        start_time{server.time},
        stated_start_time{server.time},
        server_{server},
        layout_{layout} {}

  [[nodiscard]] std::string get_manifest_path() const {
    return layout_ >= Layout::hls ? "/live.m3u8" : "/live.mpd";
  }
  [[nodiscard]] static std::string get_path(const std::string& track, std::uint64_t number) {
    return fmt::format("/{}-{}.m4s", track, number);
  }
  [[nodiscard]] std::string get_segment(const std::string& track, std::uint64_t number) const {
    return create_content(get_path(track, number), track == "video" ? video_seed : audio_seed,
                          get_part_count(number) * part_size);
  }
  [[nodiscard]] std::string get_initialization(const std::string& track) const {
    return create_content(track, initialization_seed, 600);
  }
  [[nodiscard]] std::uint64_t get_number() const { return number_; }  // Of the one in progress.

  void write_files() {
    if (!std::exchange(has_started_, true)) write_headers();
    while (server_.time >=
           start_time + lag + get_start(number_) + ((part_index_ + 1) * part_duration)) {
      for (const std::string& track : tracks) write_part(track);
      if (++part_index_ == get_part_count(number_)) {
        part_index_ = 0;
        ++number_;
      }
      if (part_index_ == 0 || layout_ == Layout::hls_parts || layout_ == Layout::chunks)
        write_manifests();
    }
  }

  std::vector<std::string> tracks{"video", "audio"};  // Those that it still writes.
  std::uint64_t video_seed;
  std::uint64_t audio_seed;
  std::uint64_t initialization_seed;
  Duration start_time;
  Duration stated_start_time;
  Duration lag{};
  bool writes_in_place = false;  // Otherwise a segment without chunks appears when it is complete.
  std::map<std::uint64_t, std::size_t> part_counts;  // Of the segments that do not have 10.
  std::set<std::string> lost_paths;
  // Changes each manifest before it is written.
  std::function<void(std::string& text)> edit_manifest = [](std::string& /*text*/) {};

 private:
  static std::string create_content(const std::string& name, std::uint64_t seed, std::size_t size) {
    Bytes bytes(size);
    Random{expand_test_seed(derive_object_id(name) + seed)}.fill_bytes(bytes);
    return std::string{to_string_view(bytes)};
  }

  [[nodiscard]] bool is_chunked() const {
    return layout_ == Layout::chunks || layout_ == Layout::chunked_timeline;
  }
  [[nodiscard]] std::size_t get_part_count(std::uint64_t number) const {
    return part_counts.contains(number) ? part_counts.at(number) : 10;
  }
  [[nodiscard]] Duration get_start(std::uint64_t number) const {
    Duration time{};
    for (std::uint64_t earlier = 1; earlier < number; ++earlier)
      time += get_part_count(earlier) * part_duration;
    return time;
  }

  void write_manifest(const std::string& path, std::string text) {
    edit_manifest(text);
    server_.write_file(path, std::move(text));
  }

  void write_headers() {
    for (const std::string& track : tracks)
      server_.write_file("/" + track + ".mp4", get_initialization(track));
    if (layout_ < Layout::hls) return;
    write_manifest("/live.m3u8",
                   "#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,URI=\"audio.m3u8\"\n"
                   "#EXT-X-STREAM-INF:BANDWIDTH=80000\nvideo.m3u8\n");
  }

  void write_part(const std::string& track) {
    const std::string path = get_path(track, number_);
    const std::string content = get_segment(track, number_);
    const bool is_last = part_index_ + 1 == get_part_count(number_);
    if (const std::string part_path = fmt::format("{}.{}", path, part_index_);
        layout_ == Layout::hls_parts && !lost_paths.contains(part_path))
      server_.write_file(part_path, content.substr(part_index_ * part_size, part_size));
    const bool is_visible = writes_in_place || is_chunked();
    if (lost_paths.contains(path) || (!is_visible && !is_last)) return;
    MockFile& file =
        is_visible && part_index_ > 0 ? *server_.files[path] : server_.write_file(path, "");
    file = {content.substr(0, (part_index_ + 1) * part_size), server_.time, !is_last};
  }

  void write_manifests() {
    std::string sets;
    for (const std::string& track : tracks) {
      if (layout_ >= Layout::hls) write_manifest("/" + track + ".m3u8", format_playlist(track));
    }
    if (layout_ >= Layout::hls) return;
    for (const std::string track : {"video", "audio"}) {
      sets += fmt::format(
          R"(<AdaptationSet contentType="{0}"><Representation id="{0}" bandwidth="40000">)"
          R"(<SegmentTemplate timescale="1000" initialization="{0}.mp4" media="{0}-$Number$.m4s" )"
          R"(availabilityTimeOffset="{1}" duration="2000">{2}</SegmentTemplate></Representation>)"
          "</AdaptationSet>",
          track, is_chunked() ? "1.8" : "0", format_timeline());
    }
    write_manifest("/live.mpd",
                   fmt::format(R"(<MPD type="dynamic" availabilityStartTime="{}" publishTime="{}">)"
                               "<Period>{}</Period></MPD>",
                               format_time(stated_start_time), format_time(server_.time), sets));
  }

  [[nodiscard]] std::string format_timeline() const {
    if (layout_ != Layout::timeline && layout_ != Layout::chunked_timeline) return "";
    std::string text = "<SegmentTimeline>";
    for (std::uint64_t number = 1; number < number_; ++number)
      text += fmt::format(R"(<S d="{}"/>)", get_part_count(number) * part_duration / 1ms);
    return text + "</SegmentTimeline>";
  }

  [[nodiscard]] std::string format_playlist(const std::string& track) const {
    const bool has_parts = layout_ == Layout::hls_parts;
    std::string text =
        fmt::format("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MAP:URI=\"{}.mp4\"\n{}", track,
                    has_parts ? "#EXT-X-PART-INF:PART-TARGET=0.2\n" : "");
    for (std::uint64_t number = 1; number <= number_; ++number) {
      const std::size_t count = number < number_ ? get_part_count(number) : part_index_;
      for (std::size_t index = 0; has_parts && number + 2 >= number_ && index < count; ++index)
        text += fmt::format("#EXT-X-PART:URI=\"{}.{}\"\n", get_path(track, number), index);
      if (number < number_) text += fmt::format("#EXTINF:2,\n{}\n", get_path(track, number));
    }
    if (!has_parts) return text;
    return text + fmt::format("#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"{}.{}\"\n",
                              get_path(track, number_), part_index_);
  }

  MockServer& server_;
  Layout layout_;
  bool has_started_ = false;
  std::uint64_t number_ = 1;
  std::size_t part_index_ = 0;
};

}  // namespace fogrelay::cmaf_ingest
