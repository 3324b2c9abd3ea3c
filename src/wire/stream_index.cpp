#include "wire/stream_index.h"

namespace fogrelay::inline wire {
namespace {

const IndexRecord* find_boundary(const RecordChain& chain, SequenceNumber position,
                                 const auto& is_boundary) {
  const auto end = chain.get_records().end();
  for (auto entry = chain.find_entry(position);
       entry != end && std::next(entry) != end && RecordChain::is_linked(entry);) {
    if (is_boundary((++entry)->second)) return &entry->second;
  }
  return nullptr;
}

// The last chunk before the record after `span`, or nullopt if no server knew it.
std::optional<SequenceNumber> find_span_end(const RecordMap& records,
                                            RecordMap::const_iterator span) {
  const std::uint32_t epoch = span->second.first_sequence.get_epoch();
  const IndexRecord& successor = std::next(span)->second;
  SequenceNumber last = successor.predecessor;
  if (successor.first_sequence.get_epoch() == epoch) return last;
  for (auto entry = std::next(span); entry != records.end(); ++entry) {
    if (entry->second.recovered_sequence.get_epoch() == epoch)
      last = std::max(last, entry->second.recovered_sequence);
  }
  return last.is_set() && last >= span->second.predecessor ? std::optional{last} : std::nullopt;
}

void append_range(std::vector<ChunkRange>& ranges, const ChunkRange& range) {
  if (range.first > range.last) return;
  if (!ranges.empty() && ranges.back().last.get_next() == range.first) {
    ranges.back().last = range.last;
  } else {
    ranges.push_back(range);
  }
}

}  // namespace

bool StreamIndex::apply_update(const IndexUpdate& update, std::span<const Key256> origin_keys,
                               const RecordHandler& handle_new_record) {
  if (update.kind > chain_kinds.back()) return false;
  RecordChain& chain = chains_[{update.track_id, update.kind}];
  bool has_changed = false;
  for (const Bytes& signed_bytes : update.signed_records) {
    std::optional<SignedRecord> record = parse_record(signed_bytes);
    if (record && record->track_id == update.track_id && record->kind == update.kind &&
        !chain.get_records().contains(record->id) &&
        (chain.has_hash_of(*record) || verify_record(*record, origin_keys))) {
      if (handle_new_record) handle_new_record(*record);
      has_changed |= add_record(std::move(*record));
    }
  }
  chain.add_checkpoint(update.checkpoint);
  return has_changed;
}

bool StreamIndex::add_record(SignedRecord record) {
  if (record.kind == ChainKind::span) {
    std::uint32_t& serial = serials_[record.match.stream_id];
    serial = std::max(serial, record.match.serial);
  }
  return chains_[{record.track_id, record.kind}].add_record(std::move(record));
}

MatchId StreamIndex::get_match(std::uint64_t stream_id) const {
  const auto entry = serials_.find(stream_id);
  return {stream_id, entry != serials_.end() ? entry->second : 0};
}

void StreamIndex::add_chunk(TrackId track_id, SequenceNumber sequence, std::uint32_t key_id) {
  const IndexRecord* span = get_chain(track_id).find_newest_record();
  if (span != nullptr && span->key_id == key_id && span->id.get_epoch() == sequence.get_epoch())
    add_checkpoint(track_id, ChainKind::span, {span->id, sequence});
}

IndexRequest StreamIndex::make_request(TrackId track_id, SequenceNumber position,
                                       ChainKind kind) const {
  const RecordChain& chain = get_chain(track_id, kind);
  IndexRequest request{track_id, kind, chain.get_checkpoint().record_id,
                       chain.find_missing_id(position)};
  // Otherwise newest_id limits the reply.
  if (!request.newest_id.is_set() || request.missing_id.is_set()) request.position = position;
  return request;
}

std::vector<IndexRequest> StreamIndex::make_requests(TrackId track_id) const {
  std::vector<IndexRequest> requests;
  for (const ChainKind kind : chain_kinds) requests.push_back(make_request(track_id, {}, kind));
  return requests;
}

IndexUpdate StreamIndex::make_update(const IndexRequest& request, std::size_t max_size) const {
  const RecordChain& chain = get_chain(request.track_id, request.kind);
  IndexUpdate update{request.track_id, request.kind, chain.get_checkpoint()};
  chain.append_records(request, update, max_size);
  return update;
}

RangeResolution StreamIndex::resolve_range(TrackId track_id, const MatchId& match,
                                           SequenceNumber first, SequenceNumber end) const {
  const RecordChain& chain = get_chain(track_id);
  const RecordMap& records = chain.get_records();
  if (const IndexRecord* record = find_match_end(track_id, match, first);
      record != nullptr && record->match_end_sequence.is_set()) {
    end = std::min(end, record->match_end_sequence.get_next());
  }
  const SequenceNumber max_last{end.value - 1};
  RangeResolution result;
  for (auto span = chain.find_entry(first); span != records.end() && first < end; ++span) {
    if (!match.covers_match(span->second.match)) return result;
    if (std::next(span) == records.end()) {
      const SequenceNumber last = std::min(chain.get_checkpoint().sequence, max_last);
      if (last.get_epoch() != span->second.first_sequence.get_epoch()) break;
      append_range(result.ranges, {first, last});
      first = std::max(first, last.get_next());
      break;
    }
    if (!RecordChain::is_linked(span)) break;
    const std::optional<SequenceNumber> last = find_span_end(records, span);
    // The records of a whole epoch can be lost with the disks of the origins.
    result.has_unknown_chunks |= !last || last->get_epoch() > first.get_epoch();
    if (last) {
      append_range(result.ranges,
                   {std::max(first, SequenceNumber::from_parts(last->get_epoch(), 0)),
                    std::min(*last, max_last)});
    }
    first = std::max(first, std::next(span)->second.first_sequence);
  }
  if (first < end) result.open_sequence = first;
  return result;
}

SequenceNumber StreamIndex::find_last_chunk(TrackId track_id, const MatchId& match) const {
  const RecordChain& chain = get_chain(track_id);
  const RecordMap& records = chain.get_records();
  for (auto span = records.end(); span != records.begin();) {
    if (!match.covers_match((--span)->second.match)) continue;
    if (std::next(span) == records.end())
      return std::max(span->second.predecessor, chain.get_checkpoint().sequence);
    return RecordChain::is_linked(span) ? std::next(span)->second.get_last_match_chunk()
                                        : span->second.predecessor;
  }
  return {};
}

const IndexRecord* StreamIndex::find_match_end(TrackId track_id, const MatchId& match,
                                               SequenceNumber position) const {
  return find_boundary(get_chain(track_id), position, [&](const IndexRecord& record) {
    return !match.covers_match(record.match);
  });
}

const IndexRecord* StreamIndex::find_epoch_end(TrackId track_id, SequenceNumber position) const {
  return find_boundary(get_chain(track_id), position, [&](const IndexRecord& record) {
    return record.first_sequence.get_epoch() > position.get_epoch();
  });
}

const IndexRecord* StreamIndex::find_rendition_stop(TrackId track_id,
                                                    SequenceNumber position) const {
  return find_boundary(get_chain(track_id), position,
                       [](const IndexRecord& record) { return record.is_stopped; });
}

const RecordChain& StreamIndex::get_chain(TrackId track_id, ChainKind kind) const {
  static const RecordChain empty_chain;
  const auto entry = chains_.find({track_id, kind});
  return entry == chains_.end() ? empty_chain : entry->second;
}

}  // namespace fogrelay::inline wire
