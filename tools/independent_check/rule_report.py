"""Applies every rule to a record, with its planted faults, and formats the results as a table."""

import gc
import math
import multiprocessing
from collections import Counter
from functools import partial

from boundary_record import Record
from planted_faults import are_planted_faults_detected
from promise_rules import Rule, get_delays, select_rules

WORKER_COUNT = 4
Result = tuple[list[str], bool]  # Lines to print, and whether everything passed.
inherited_record: Record  # The workers get it by fork(), because pickling it is slow.


def apply_rule(rule: Rule, plants_faults: bool) -> tuple[Counter[str | None], bool]:
    """Returns the verdicts, and True if the rule missed a planted fault."""
    verdicts = Counter(rule(inherited_record))
    breaches = [verdict for verdict in verdicts if verdict]
    is_blind = plants_faults and not are_planted_faults_detected(inherited_record, rule, breaches)
    return verdicts, is_blind


def check_rules(record: Record, plants_faults: bool) -> tuple[Result, set[str]]:
    """Also returns the broken promises."""
    global inherited_record
    inherited_record, rules = record, select_rules(record)
    gc.freeze()
    with multiprocessing.get_context("fork").Pool(WORKER_COUNT) as pool:
        apply = partial(apply_rule, plants_faults=plants_faults)
        outcomes = pool.map(apply, [rule for _, _, rule in rules], chunksize=1)
    lines = [f"{'promise':16}{'rule':30}{'cases':>9}{'breaches':>10}  result  planted fault"]
    details, broken_promises = [], set()
    for (promise, title, _), (verdicts, is_blind) in zip(rules, outcomes, strict=True):
        breaches = [verdict for verdict in verdicts if verdict]
        result = "FAIL" if breaches else "pass" if verdicts else "no case"
        planted = "MISSED" if is_blind else "detected" if plants_faults else "-"
        counts = f"{verdicts.total():9}{verdicts.total() - verdicts[None]:10}"
        lines.append(f"{promise:16}{title:30}{counts}  {result:8}{planted}")
        details += [f"  {promise}, {title}: {breach}" for breach in breaches[:5]]
        broken_promises |= {promise} if breaches else set()
    has_blind_rule = any(is_blind for _, is_blind in outcomes)
    return (lines + details, not broken_promises and not has_blind_rule), broken_promises


def summarize_record(record: Record, exited_nodes: list[str]) -> Result:
    """Fails if a process exited, nobody had to wait, or no browser presented a picture."""
    sessions = record.sessions
    delays = sorted(delay for _, _, delay in get_delays(record))
    waiting_count = sum(s.admission_time - s.answer_time > 3 for s in sessions)
    peak_count = max(
        sum(s.admission_time <= other.admission_time < s.leave_time for s in sessions)
        for other in sessions
    )
    median_ms, p99_ms = (delays[len(delays) * percent // 100] * 1000 for percent in (50, 99))
    reasons = Counter(change.reason for s in sessions for change in s.rendition_changes[1:])
    picture_counts = [len(s.picture_times) for s in sessions if s.is_browser]
    lines = [
        f"{len(sessions)} players, at most {peak_count} admitted at once,"
        f" {waiting_count} waited over 3 s, {len(record.faults)} node faults,",
        f"{len(record.audits)} origin audits, {record.packet_counts.total()} datagrams,"
        f" {len(delays)} due chunks, {delays.count(math.inf)} not played,"
        f" median delay {median_ms:.0f} ms, p99 {p99_ms:.0f} ms,",
        f"{sum(map(bool, picture_counts))} of {len(picture_counts)} browsers presented"
        f" {sum(picture_counts)} pictures, switches by reason: {dict(reasons)}",
        *(f"note: {note}" for note in record.notes),
    ]
    errors = [f"{node} exited by itself" for node in exited_nodes]
    errors += [] if waiting_count else ["admission was never exhausted"]
    errors += ["no browser played"] if picture_counts and not any(picture_counts) else []
    return lines + [f"FAIL: {error}" for error in errors], not errors
