"""Checks a record against P1 to P4. It knows the inbox's rules, and nothing of the protocol."""

import re
from collections import Counter, defaultdict, namedtuple
from itertools import pairwise

from order import first_unexplained
from record import READS, SECOND

LONGEST_WAIT = 15 * SECOND
SLOW_SYNC = SECOND // 2
MOST_DRIFT_PPM = 90_000

# A time during which the injected faults change what must hold:
#   outage      no majority of managers, or no replica, could be reached; P4 counts from its end
#   no_acks     every partition had a replica that could neither sync nor be dropped
#   slow        the same, but its syncs took SLOW_SYNC
#   no_answers  one node was left and might not go on alone, so it may neither write nor read
#   serving     only managers were down, or one node had to go on alone, so some write must succeed
#   lost        what was written in it may be gone, since an operator accepted that at its end
Window = namedtuple("Window", "kind start end")
Violation = namedtuple("Violation", "promise kind evidence")


def id_window_seconds(settings):
    amount, unit = re.fullmatch(r"([\d.]+) ?(\w+)", settings.get("id_window", "5m")).groups()
    return float(amount) * {"ms": 0.001, "s": 1, "m": 60, "h": 3600, "d": 86400}[unit]


def check(by_user, windows, settings):
    """Returns the violations, and the figures of the run."""
    lost = next((window for window in windows if window.kind == "lost"), None)
    violations = [found for calls in by_user.values() for found in _check_user(calls, lost)]
    calls = [call for calls in by_user.values() for call in calls]
    outages = sorted(window for window in windows if window.kind == "outage")
    waits = [_wait(call, outages) for call in calls]
    for call, wait in zip(calls, waits):
        if wait > LONGEST_WAIT:
            violations.append(Violation("P4", "long wait", (f"{wait / SECOND:.1f} s", call)))
        if call.outcome == "error":
            violations.append(Violation("P2", "error for an answer", call))
    violations += _check_windows(calls, windows)
    violations += _check_expiry(calls, id_window_seconds(settings) * SECOND)
    return violations, _figures(calls, waits)


def _check_user(calls, lost):
    by_number = defaultdict(list)
    for call in calls:
        by_number[call.number].append(call)
    for same in by_number.values():
        if len(same) > 1 and len({call.result for call in same if call.outcome == "ok"}) > 1:
            yield Violation("P3", "double apply", same)
    yield from _check_pipelines(same[0] for same in by_number.values() if len(same) == 1)
    requests = [_merged(same) for same in by_number.values()]
    possible = [
        call
        for call in requests
        if call.outcome == "ok" or (call.outcome == "unknown" and call.method not in READS)
    ]
    if lost:
        # The last read may show the inbox as it was at any one moment since the loss began, and nothing else.
        possible = [call._replace(start=lost.start) if call.role == "FINAL" else call for call in possible]
    bodies = {}
    yield from _check_messages(possible, bodies)
    yield from _check_saved(possible)
    unexplained = first_unexplained(possible, bodies)
    if unexplained:
        kind = "stale read" if unexplained.method in READS else "write out of order"
        yield Violation("P2", kind, unexplained)


def _merged(same):
    """The calls under one id are one request, which has taken effect by its first answer."""
    if len(same) == 1:
        return same[0]
    best = min(same, key=lambda call: (call.outcome != "ok", call.outcome != "unknown", call.end))
    return best._replace(start=min(call.start for call in same))


def _check_pipelines(unrepeated):
    """One user's appends on one connection to a gateway must get their ids in the order of sending."""
    piped = [call for call in unrepeated if call.piped and call.method == "append" and call.attempts == 1]
    for earlier, later in pairwise(sorted(piped, key=lambda call: call.piped)):
        if earlier.piped[0] == later.piped[0] and earlier.result > later.result:
            yield Violation("gateway", "commands out of order", (earlier, later))


def _check_messages(calls, bodies):
    """Every body is unique, so ids and bodies must pair off. Fills in `bodies`."""
    sent = {call.argument for call in calls if call.method == "append"}
    ids = {}
    for call in calls:
        if call.outcome != "ok" or call.method not in ("append", "list"):
            continue
        for message, body, *_ in call.result if call.method == "list" else [(call.result, call.argument)]:
            if body not in sent:
                yield Violation("P3", "refused or unsent write applied", (message, body, call.user))
            if ids.setdefault(body, message) != message:
                yield Violation("P3", "double apply", (body, ids[body], message, call.user))
            if bodies.setdefault(message, body) != body:
                yield Violation("P1", "lost write", (message, bodies[message], body, call.user))


def _check_saved(calls):
    final = next((call for call in calls if call.role == "FINAL"), None)
    if final is None:
        yield Violation("P4", "inbox not read back", calls[:1])
        return
    held = {(message, body) for message, body, _ in final.result}
    deleted = {call.argument for call in calls if call.method == "delete" and call.result is not False}
    for call in calls:
        if call.method == "append" and call.outcome == "ok" and call.end <= final.start:
            if (call.result, call.argument) not in held and call.result not in deleted:
                yield Violation("P1", "lost write", call)


def _check_expiry(calls, id_window):
    issued = {call.number: call.start for call in calls if call.role != "REPEAT"}
    for call in calls:
        if call.outcome != "ok" and "expired" in call.result:
            if (call.end - issued[call.number]) * (1 + MOST_DRIFT_PPM / 10**6) < id_window:
                yield Violation("P3", "id forgotten early", call)


def _wait(call, outages):
    since = call.start
    for outage in outages:
        if since < outage.end and outage.start < min(call.end, since + LONGEST_WAIT):
            since = outage.end
    return max(0, call.end - since)


def _check_windows(calls, windows):
    # A repeat may be answered from memory, and so may the call that it overtook.
    repeated = {call.number for call in calls if call.role == "REPEAT"}
    fresh = [call for call in calls if call.outcome == "ok" and call.number not in repeated]
    for window in windows:
        if window.kind in ("outage", "lost"):
            continue
        answered = [call for call in fresh if window.start < call.start and call.end < window.end]
        if window.kind == "no_answers" and answered:
            yield Violation("P1", "a lone node answered", (window, answered[0]))
        inside = [call for call in answered if call.method not in READS]
        quick = [call for call in inside if call.end - call.start < SLOW_SYNC]
        early = {"no_acks": inside, "slow": quick}.get(window.kind)
        if early:
            yield Violation("P1", "acknowledged before every replica synced", (window, early[0]))
        if window.kind == "serving" and not inside:
            yield Violation("P4", "no writes although they were due", window)


def _figures(calls, waits):
    firsts = [call for call in calls if call.role != "REPEAT"]
    writes = Counter(call.outcome for call in firsts if call.method not in READS)
    repeats = Counter(call.outcome for call in calls if call.role == "REPEAT")
    return {
        "requests": len(calls),
        "acked_writes": writes["ok"],
        "refused_writes": writes["refused"],
        "unknown_writes": writes["unknown"],
        "reads": sum(call.method in READS and call.outcome == "ok" for call in calls),
        "retried_writes": sum(call.attempts > 1 and call.method not in READS for call in firsts),
        "repeats_answered": repeats["ok"],
        "repeats_unanswered": repeats.total() - repeats["ok"],
        "through_gateways": sum(call.piped is not None for call in calls),
        "longest_wait_ms": max(waits) // 10**6,
    }
