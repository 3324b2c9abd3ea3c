#include "media/playback/cdn_variant.h"

#include <algorithm>
#include <ranges>

namespace fogrelay::playback {
namespace {

using containers::ElementaryStream;
using containers::StreamKind;

constexpr double max_rate_tolerance = 1.25;  // BANDWIDTH is a peak rate, with the audio.

// A playlist has codes of ISO 639-1, and a PMT those of ISO 639-2/T or 639-2/B.
constexpr auto language_codes = std::to_array<std::array<std::string_view, 3>>(
    {{"ar", "ara", "ara"}, {"cs", "ces", "cze"}, {"da", "dan", "dan"}, {"de", "deu", "ger"},
     {"el", "ell", "gre"}, {"en", "eng", "eng"}, {"es", "spa", "spa"}, {"fi", "fin", "fin"},
     {"fr", "fra", "fre"}, {"hi", "hin", "hin"}, {"hu", "hun", "hun"}, {"it", "ita", "ita"},
     {"ja", "jpn", "jpn"}, {"ko", "kor", "kor"}, {"nl", "nld", "dut"}, {"no", "nor", "nor"},
     {"pl", "pol", "pol"}, {"pt", "por", "por"}, {"ro", "ron", "rum"}, {"ru", "rus", "rus"},
     {"sv", "swe", "swe"}, {"tr", "tur", "tur"}, {"uk", "ukr", "ukr"}, {"zh", "zho", "chi"}});

// Returns an empty text for an undetermined language.
std::string_view normalize_language(std::string_view tag) {
  const std::string_view code = tag.substr(0, tag.find('-'));
  for (const auto& codes : language_codes) {
    if (std::ranges::count(codes, code) > 0) return codes[0];
  }
  return code == "und" ? "" : code;
}

const char* get_metadata(const AVDictionary* metadata, const char* key) {
  const auto* entry = containers::get_ffmpeg().av_dict_get(metadata, key, nullptr, 0);
  return entry == nullptr ? "" : entry->value;
}

// 0 if `stream` cannot replace `entry`. A missing label matches only if `is_monolingual`.
int get_similarity(const AVStream& stream, const ElementaryStream& entry, bool is_monolingual) {
  if (stream.codecpar->codec_id != containers::get_codec_id(entry.codec)) return 0;
  if (entry.kind == StreamKind::video) return 1;
  if (((stream.disposition & AV_DISPOSITION_VISUAL_IMPAIRED) != 0) != entry.is_description)
    return 0;
  const std::string_view language = normalize_language(get_metadata(stream.metadata, "language"));
  const std::string_view entry_language = normalize_language(entry.language);
  if (language == entry_language) return 3;
  if (!is_monolingual || (!language.empty() && !entry_language.empty())) return 0;
  return (stream.disposition & AV_DISPOSITION_DEFAULT) != 0 ? 2 : 1;
}

std::optional<CdnVariant> match_streams(std::vector<AVStream*> streams,
                                        const containers::ProgramTracker& tracker) {
  const containers::Program& program = tracker.get_program();
  std::vector<ElementaryStream> entries;
  if (program.video) entries.push_back(*program.video);
  bool is_monolingual = true;
  for (const ElementaryStream& entry : tracker.get_streams()) {
    if (entry.kind != StreamKind::audio) continue;
    entries.push_back(entry);
    is_monolingual &= entry.language == entries[program.video ? 1 : 0].language;
  }
  CdnVariant variant;
  for (const ElementaryStream& entry : entries) {
    const auto get_rank = [&](const AVStream* stream) {
      return get_similarity(*stream, entry, is_monolingual);
    };
    const auto match = std::ranges::max_element(streams, {}, get_rank);
    if (match == streams.end() || get_rank(*match) == 0) continue;
    variant.streams.push_back(*match);
    variant.entries.push_back(entry);
    streams.erase(match);
  }
  // A program can have the same audio in several codecs, of which one suffices.
  const auto is_replaced = [&](const ElementaryStream& entry) {
    return std::ranges::any_of(variant.entries, [&](const ElementaryStream& other) {
      return other.kind == entry.kind && other.language == entry.language &&
             other.is_description == entry.is_description;
    });
  };
  if (entries.empty() || !std::ranges::all_of(entries, is_replaced)) return std::nullopt;
  return variant;
}

}  // namespace

CdnVariant select_cdn_variant(const AVFormatContext& context,
                              const containers::ProgramTracker& program, Bitrate max_rate) {
  const double limit = max_rate_tolerance * static_cast<double>(max_rate.bits_per_second);
  std::optional<CdnVariant> best_variant;
  double best_rank = 0;
  for (const AVProgram* candidate : std::span{context.programs, context.nb_programs}) {
    std::vector<AVStream*> streams;
    for (const unsigned index : std::span{candidate->stream_index, candidate->nb_stream_indexes})
      streams.push_back(context.streams[index]);
    std::optional<CdnVariant> variant = match_streams(std::move(streams), program);
    const double rate = std::strtod(get_metadata(candidate->metadata, "variant_bitrate"), nullptr);
    const double rank = limit == 0 || rate <= limit ? rate : -rate;
    if (variant && (!best_variant || rank > best_rank)) {
      best_variant = std::move(variant);
      best_rank = rank;
    }
  }
  if (!best_variant) throw std::runtime_error("no variant has the stream's codecs and languages");
  return std::move(*best_variant);
}

}  // namespace fogrelay::playback
