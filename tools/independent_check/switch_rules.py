"""The rules of integrity, order and skips that follow a player's timeline across tracks."""

import bisect
import math
from collections.abc import Iterator
from itertools import groupby, pairwise
from typing import NamedTuple

from boundary_record import (
    Record,
    Release,
    RenditionChange,
    Session,
    Verdicts,
    get_role,
    get_track,
    merge_ranges,
)

# A signal cuts the output and the events at different points of the last chunks.
TRUNCATED_CHUNK_COUNT = 2


class Segment(NamedTuple):
    """What a player released between two switches. `time` is that of the first."""

    track: int
    time: float
    releases: list[Release]


class Span(NamedTuple):
    """Consecutive input positions of one track."""

    track: int
    start: int
    end: int


def get_switch_duration(record: Record) -> float:
    return 2 * (record.keyframe_interval + record.deadline)


def split_session(session: Session) -> list[Segment]:
    changes = session.rendition_changes or [RenditionChange(session.admission_time, 0, 0)]
    changes = [next(group) for _, group in groupby(changes, lambda change: change.track)]
    end_indices = [change.release_index for change in changes[1:]] + [len(session.releases)]
    return [
        Segment(change.track, change.time, session.releases[change.release_index : end_index])
        for change, end_index in zip(changes, end_indices, strict=True)
    ]


def get_released_spans(record: Record, releases: list[Release]) -> list[Span]:
    """A span ends at a gap, a switch or the end of an epoch."""
    spans = []
    sequences = (release.sequence for release in releases if release.sequence in record.chunks)
    for (track, _), group in groupby(sequences, lambda s: (get_track(s), s >> 32)):
        ranges = merge_ranges(record.chunks[sequence][1:] for sequence in group)
        spans += [Span(track, start, end) for start, end in ranges if start < end]
    return spans


def get_plays(session: Session) -> list[Release]:
    return [release for release in session.releases if release.is_played]


def get_output_spans(record: Record, session: Session) -> list[Span]:
    track_starts = [starts[0] for starts in record.frame_starts]
    return [Span(bisect.bisect(track_starts, a) - 1, a, b) for a, b in session.output_ranges]


def check_output_frames(record: Record) -> Verdicts:
    """The output has only whole frames of the encoder, all from chunks logged as played."""
    for session in record.sessions:
        plays = get_plays(session)
        unknown_count = sum(play.sequence not in record.chunks for play in plays)
        if session.foreign_count or unknown_count:
            detail = f"{session.foreign_count} foreign packets, {unknown_count} unknown chunks"
            yield record.describe_case(session.join_time, session.node, detail)
        plays += [
            last._replace(sequence=last.sequence + 1 + index)
            for last in plays[-1:]
            for index in range(TRUNCATED_CHUNK_COUNT)
        ]
        played = merge_ranges(span[1:] for span in get_released_spans(record, plays))
        spans = get_output_spans(record, session)
        for span in spans:
            frames, starts = record.get_frames(*span), record.frame_starts[span.track]
            has_whole_end = starts[frames.stop] == span.end or span is spans[-1]
            is_whole = starts[frames.start] == span.start and has_whole_end
            is_played = any(start <= span.start and span.end <= end for start, end in played)
            cause = "is not logged as played" if is_whole else "has a partial frame"
            detail = f"the output of frames {frames} of track {span.track} {cause}"
            breach = record.describe_case(session.join_time, session.node, detail)
            yield None if is_whole and is_played else breach


def check_played_frames(record: Record) -> Verdicts:
    """Each played span is output from its first keyframe on. The player knows that the last frame
    is whole only at a switch to the next frame, from a track that has not stopped there."""
    chunk_starts = {chunk.start for chunk in record.chunks.values() if chunk.start < chunk.end}
    for session in record.sessions:
        plays = get_plays(session)[:-TRUNCATED_CHUNK_COUNT]
        if session.is_browser:  # Closing the page discards the segments that wait for its decoder.
            plays = [play for play in plays if play.time < session.leave_time - record.deadline]
        spans = get_released_spans(record, plays)
        output = {
            (span.track, frame)
            for span in get_output_spans(record, session)
            for frame in record.get_frames(*span)
        }
        for span, successor in zip(spans, spans[1:] + spans[-1:], strict=True):
            frames, starts = record.get_frames(*span), record.frame_starts[span.track]
            is_continued = (
                successor.track != span.track
                and span.end in chunk_starts
                and starts[frames.stop] == span.end
                and record.frame_starts[successor.track][frames.stop] == successor.start
            )
            keyframes = (f for f in frames if starts[f] in record.keyframe_starts)
            first = next((f for f in keyframes if starts[f] >= span.start), frames.stop)
            expected = range(first, frames.stop if is_continued else frames.stop - 1)
            missing = [frame for frame in expected if (span.track, frame) not in output]
            detail = f"the output lacks {len(missing)} frames of track {span.track}: {missing[:3]}"
            yield record.describe_case(session.join_time, session.node, detail) if missing else None


def check_frame_order(record: Record) -> Verdicts:
    for session in record.sessions:
        for previous, span in pairwise(get_output_spans(record, session)):
            end, start = record.get_frames(*previous).stop, record.get_frames(*span).start
            detail = f"the output has frame {start} after frame {end - 1}"
            breach = record.describe_case(session.join_time, session.node, detail)
            yield None if start >= end else breach


def find_switches(record: Record) -> Iterator[tuple[str, float, list[Span], list[Span]]]:
    """Yields the player, the time, and the spans played or skipped in the old and the new track."""
    for session in record.sessions:
        segments = [
            (s.time, get_released_spans(record, s.releases)) for s in split_session(session)
        ]
        for (_, old_spans), (time, new_spans) in pairwise(s for s in segments if s[1]):
            yield session.node, time, old_spans, new_spans


def check_switch_points(record: Record) -> Verdicts:
    """Holds for the chunks that a player logs, and for its output."""
    for player, time, _, new_spans in find_switches(record):
        breach = record.describe_case(time, player, "the new track's first chunk is no keyframe")
        yield None if min(new_spans).start in record.keyframe_starts else breach
    for session in record.sessions:
        for previous, span in pairwise(get_output_spans(record, session)):
            if span.track != previous.track and span.start not in record.keyframe_starts:
                detail = f"the output switches at frame {record.get_frames(*span).start}"
                yield record.describe_case(session.join_time, session.node, detail)


def check_switch_overlaps(record: Record) -> Verdicts:
    """No frame is played or logged as skipped in both tracks."""
    for player, time, old_spans, new_spans in find_switches(record):
        end = max(record.get_frames(*span).stop for span in old_spans)
        start = min(record.get_frames(*span).start for span in new_spans)
        breach = record.describe_case(time, player, f"both tracks release {end - start} frames")
        yield None if start >= end else breach


def check_track_outages(record: Record) -> Verdicts:
    """Nobody is still on a track after its input has been stopped for the switch duration. That
    starts once an edge is up."""
    edges = [node for node in record.caps if get_role(node) == "edge"]
    for track, start, end in record.track_outages:
        faults = [fault for fault in record.faults if fault.start <= start < fault.end]
        up_times = (max([start, *(f.end for f in faults if f.node == edge)]) for edge in edges)
        due_time = min(up_times, default=start) + get_switch_duration(record)
        for session in record.sessions:
            segments = split_session(session)
            end_times = [segment.time for segment in segments[1:]] + [math.inf]
            for segment, end_time in zip(segments, end_times, strict=True):
                is_affected = segment.track == track and segment.time < start < end_time
                is_due = due_time < min(end, session.leave_time)
                if is_affected and is_due and not record.is_failed(session.node, start, due_time):
                    breach = record.describe_case(due_time, session.node, f"stays on track {track}")
                    yield None if end_time <= due_time else breach
