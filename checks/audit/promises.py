"""Checks a record against P1 to P4. It knows the inbox's rules, and nothing of the protocol."""

import re
from bisect import bisect
from collections import Counter, defaultdict, namedtuple
from itertools import pairwise

from order import first_unexplained
from record import KEEP, READS, SECOND

LONGEST_WAIT = 15 * SECOND
LASTING_SECONDS = LONGEST_WAIT / SECOND + 2
IDS_PER_EDITION = 10**9
SLOW_SYNC = SECOND // 2
MOST_DRIFT_PPM = 90_000

# A time during which the injected faults change what must hold:
#   outage      no majority of managers, or no intact replica, could be reached, or all that answered
#               had been rebooted and waited for one that was absent; P4 counts from its end
#   no_acks     every partition had a replica that could neither sync nor be dropped
#   slow        the same, but its syncs took SLOW_SYNC
#   not_alone   one node was left and might not go on alone, so it may acknowledge no write
#   serving     only managers were down, or one node had to go on alone, so some write must succeed
#   lost        what was written in it may be gone, since an operator accepted that at its end
Window = namedtuple("Window", "kind start end")
Violation = namedtuple("Violation", "promise kind evidence")


def id_window_seconds(settings):
    amount, unit = re.fullmatch(r"([\d.]+) ?(\w+)", settings.get("id_window", "5m")).groups()
    return float(amount) * {"ms": 0.001, "s": 1, "m": 60, "h": 3600, "d": 86400}[unit]


def check(by_user, windows, settings, episodes=()):
    """Returns the violations, and the figures of the run. `episodes` has each one's start and name."""
    lost = next((window for window in windows if window.kind == "lost"), None)
    violations = [found for calls in by_user.values() for found in _check_user(calls, lost)]
    calls = [call for calls in by_user.values() for call in calls]
    outages = sorted(window for window in windows if window.kind == "outage")
    waits = [_wait(call, outages) for call in calls]
    for call, wait in zip(calls, waits):
        if wait > LONGEST_WAIT:
            violations.append(Violation("P4", "long wait", (f"{wait / SECOND:.1f} s", call)))
        if call.outcome == "error" or call.outcome == ("ok" if _misbehaves(call) else "dropped"):
            violations.append(Violation("P2", "error for an answer", call))
    violations += _check_windows(calls, windows)
    violations += _check_expiry(calls, id_window_seconds(settings) * SECOND)
    return violations, _figures(calls, waits) | _waits_by_episode(calls, waits, episodes)


def _misbehaves(call):
    """Such a call must be dropped and leave no trace, and no other may be dropped."""
    return call.argument.startswith("!") if call.method == "append" else call.method == "list" and call.argument < 0


def _without_editions(calls, editions):
    """Takes out what Moody.java adds. `editions` gets those that were seen for each message."""
    for call in calls:
        if call.outcome == "ok" and call.method == "append":
            edition, message = divmod(call.result, IDS_PER_EDITION)
            editions[message, call.argument].add(edition)
            call = call._replace(result=message)
        elif call.outcome == "ok" and call.method == "list":
            messages = []
            for message, stored, read in call.result:
                body, _, edition = stored.partition("#")
                editions[message, body].add(int(edition or 0))
                messages.append([message, body, read])
            call = call._replace(result=messages)
        yield call


def _check_user(calls, lost):
    editions = defaultdict(set)
    calls = list(_without_editions([call for call in calls if not _misbehaves(call)], editions))
    for message, seen in editions.items():
        if len(seen) > 1:
            yield Violation("P1", "an upgrade changed a saved write", (calls[0].user, message, seen))
    by_number = defaultdict(list)
    for call in calls:
        by_number[call.number].append(call)
    for same in by_number.values():
        if len(same) > 1 and len({call.result for call in same if call.outcome == "ok"}) > 1:
            yield Violation("P3", "double apply", same)
    unrepeated = [same[0] for same in by_number.values() if len(same) == 1]
    yield from _check_pipelines(unrepeated, any(call.method == "delete" for call in calls))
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


def _check_pipelines(unrepeated, has_deletes):
    """One user's appends and lists on one connection to a gateway must take effect in the order of sending."""
    piped = [call for call in unrepeated if call.piped and call.method in ("append", "list") and call.attempts == 1]
    for earlier, later in pairwise(sorted(piped, key=lambda call: call.piped)):
        went_back = _newest_id(later) < _newest_id(earlier) + (later.method == "append")
        if earlier.piped[0] == later.piped[0] and went_back and (later.method == "append" or not has_deletes):
            yield Violation("gateway", "commands out of order", (earlier, later))


def _newest_id(call):
    return call.result if call.method == "append" else max((message for message, *_ in call.result), default=0)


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
    newest = max([message for message, _ in held] + [*deleted], default=0)
    for call in calls:
        if call.method == "append" and call.outcome == "ok" and call.end <= final.start:
            pushed_out = call.result + KEEP <= newest
            if (call.result, call.argument) not in held and call.result not in deleted and not pushed_out:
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
        if window.kind in ("outage", "lost", "doomed"):
            continue
        answered = [call for call in fresh if window.start < call.start and call.end < window.end]
        inside = [call for call in answered if call.method not in READS]
        if window.kind == "not_alone" and inside:
            yield Violation("P1", "a lone node acknowledged", (window, inside[0]))
        quick = [call for call in inside if call.end - call.start < SLOW_SYNC]
        early = {"no_acks": inside, "slow": quick}.get(window.kind)
        if early:
            yield Violation("P1", "acknowledged before every replica synced", (window, early[0]))
        if window.kind == "serving" and not inside:
            yield Violation("P4", "no writes although they were due", window)


def _waits_by_episode(calls, waits, episodes):
    longest = Counter()
    for call, wait in zip(calls, waits):
        if begun := bisect(episodes, (call.start,)):
            name = episodes[begun - 1][1]
            longest[name] = max(longest[name], wait // 10**6)
    return {"longest_wait_ms_in": dict(longest.most_common())}


def _figures(calls, waits):
    calls = [call for call in calls if call.role != "FILL"]
    firsts = [call for call in calls if call.role != "REPEAT"]
    writes = Counter(call.outcome for call in firsts if call.method not in READS)
    repeats = Counter(call.outcome for call in calls if call.role == "REPEAT")
    return {
        "requests": len(calls),
        "acked_writes": writes["ok"],
        "refused_writes": writes["refused"],
        "unknown_writes": writes["unknown"],
        "dropped_calls": sum(call.outcome == "dropped" for call in calls),
        "reads": sum(call.method in READS and call.outcome == "ok" for call in calls),
        "retried_writes": sum(call.attempts > 1 and call.method not in READS for call in firsts),
        "repeats_answered": repeats["ok"],
        "repeats_unanswered": repeats.total() - repeats["ok"],
        "through_gateways": sum(call.piped is not None for call in calls),
        "longest_wait_ms": max(waits) // 10**6,
    }
