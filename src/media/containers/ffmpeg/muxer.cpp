#include "media/containers/ffmpeg/muxer.h"

#include <utility>

#include "media/containers/ts/ts_packet.h"

namespace fogrelay::containers {
namespace {

constexpr int io_buffer_size = 65536;
constexpr int video_pid = 0x100;

int append_output(void* output, std::uint8_t* data, int size) {
  append_bytes(*static_cast<Bytes*>(output), {data, static_cast<std::size_t>(size)});
  return size;
}

}  // namespace

void Muxer::ContextDeleter::operator()(AVFormatContext* context) const {
  AVIOContext* io_context = context->pb;
  get_ffmpeg().avformat_free_context(context);
  get_ffmpeg().av_free(io_context->buffer);
  get_ffmpeg().avio_context_free(&io_context);
}

Muxer::Muxer(const char* format_name, const std::vector<const AVCodecParameters*>& streams,
             FfmpegOptions options, int first_stream_id,
             std::span<const ElementaryStream> entries) {
  const FfmpegApi& ffmpeg = get_ffmpeg();
  AVFormatContext* context = nullptr;
  check_ffmpeg_result(
      ffmpeg.avformat_alloc_output_context2(&context, nullptr, format_name, nullptr),
      "creating a muxer");
  context->pb =
      ffmpeg.avio_alloc_context(static_cast<std::uint8_t*>(ffmpeg.av_mallocz(io_buffer_size)),
                                io_buffer_size, 1, &output_, nullptr, append_output, nullptr);
  context_.reset(context);
  for (const AVCodecParameters* parameters : streams) {
    AVStream* stream = ffmpeg.avformat_new_stream(context, nullptr);
    stream->id = first_stream_id + stream->index;
    if (!entries.empty()) {
      const ElementaryStream& entry = entries[stream->index];
      stream->id = entry.pid;
      if (!entry.language.empty())
        ffmpeg.av_dict_set(&stream->metadata, "language", entry.language.c_str(), 0);
      if (entry.is_description) stream->disposition = AV_DISPOSITION_VISUAL_IMPAIRED;
    }
    stream->time_base = {1, ticks_per_second};
    check_ffmpeg_result(ffmpeg.avcodec_parameters_copy(stream->codecpar, parameters),
                        "copying codec parameters");
  }
  check_ffmpeg_result(ffmpeg.avformat_write_header(context, options.get_dictionary()),
                      fmt::format("writing the {} header", format_name));
}

// The trailer is discarded, but writing it frees the muxer's buffers.
Muxer::~Muxer() { get_ffmpeg().av_write_trailer(context_.get()); }

void Muxer::write_packet(int stream_index, AVPacket& packet, AVRational time_base) {
  packet.stream_index = stream_index;
  get_ffmpeg().av_packet_rescale_ts(&packet, time_base, context_->streams[stream_index]->time_base);
  check_ffmpeg_result(get_ffmpeg().av_write_frame(context_.get(), &packet), "muxing a frame");
}

Bytes Muxer::take_output() {
  get_ffmpeg().avio_flush(context_->pb);
  return std::exchange(output_, {});
}

std::unique_ptr<Muxer> create_ts_muxer(const std::vector<const AVCodecParameters*>& streams,
                                       int table_version, PatEntry program,
                                       std::span<const ElementaryStream> entries) {
  return std::make_unique<Muxer>(
      "mpegts", streams,
      FfmpegOptions::List{{"pes_payload_size", "0"},
                          {"max_delay", "0"},
                          {"omit_video_pes_length", "0"},
                          // A PCR in each frame, so that all origins divide it into equal packets.
                          {"pcr_period", "1"},
                          {"mpegts_service_id", std::to_string(program.program_number)},
                          {"mpegts_pmt_start_pid", std::to_string(program.pmt_pid)},
                          {"tables_version", std::to_string(table_version % 32)}},
      video_pid + (streams.front()->codec_type == AVMEDIA_TYPE_VIDEO ? 0 : 1), entries);
}

}  // namespace fogrelay::containers
