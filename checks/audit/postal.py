"""Checks the record of post/PostRecorder.java against M1, T1 and E1 to E4. It knows only Postal.java."""

import json
from collections import Counter, defaultdict, namedtuple
from itertools import zip_longest

from promises import MOST_DRIFT_PPM, Violation
from record import SECOND

# For each reader, the promise that it breaks by stopping short.
READERS = {"watch": "E3", "feed": "E3", "last read": "E4"}

# Nodes take a smaller step of most clocks for the true time.
CLOCK_STEP = SECOND

Line = namedtuple("Line", "millis verb number rest")


def read_post(file):
    with open(file, encoding="utf-8") as lines:
        record = [json.loads(line) for line in lines if line.endswith("\n")]
    if ["end", sum(fields[0] == "holds" for fields in record)] not in record:
        raise RuntimeError(f"{file} is incomplete")
    return record


def check_post(record):
    """Returns the violations, and the figures of the run."""
    by_kind = defaultdict(list)
    for kind, *fields in record:
        by_kind[kind].append(fields)
    held = {user: newest_first[::-1] for user, newest_first in by_kind["holds"]}
    stories = {user: [_parse(text) for text in texts] for user, texts in held.items()}
    violations = [
        *_check_orders(by_kind["asked"], held),
        *_check_messages(stories),
        *(found for user, story in stories.items() for found in _check_timers(user, story)),
        *_check_true_times(by_kind["asked"], by_kind["seen"]),
        *_check_events(by_kind["seen"], held),
        *(Violation("E2", "a reader failed", each) for each in by_kind["failed"]),
    ]
    verbs = Counter(line.verb for story in stories.values() for line in story)
    return violations, {"messages": verbs["got"], "timers_fired": verbs["rang"], "events_seen": len(by_kind["seen"])}


def _parse(text):
    millis, verb, number, *rest = text.split()
    return Line(int(millis), verb, number, rest)


def _check_orders(asked, held):
    times = Counter((user, text.split(" ", 1)[1]) for user, texts in held.items() for text in texts)
    for user, order, _, answered in asked:
        if times[user, order] > 1:
            yield Violation("P3", "double apply", (user, order))
        if answered and not times[user, order]:
            yield Violation("P1", "lost write", (user, order))


def _check_messages(stories):
    sent, got = defaultdict(list), defaultdict(list)
    for user, story in stories.items():
        for line in story:
            for target in line.rest if line.verb == "send" else ():
                sent[user, target].append(line.number)
            if line.verb == "got":
                got[line.rest[0], user].append(line.number)
    for pair in sorted(sent.keys() | got.keys()):
        if lost := Counter(sent[pair]) - Counter(got[pair]):
            yield Violation("M1", "lost message", (pair, list(lost)))
        elif extra := Counter(got[pair]) - Counter(sent[pair]):
            yield Violation("M1", "doubled or unsent message", (pair, list(extra)))
        elif sent[pair] != got[pair]:
            yield Violation("M1", "messages out of order", (pair, sent[pair], got[pair]))


def _check_timers(user, story):
    waiting = {}
    for line in story:
        setting = waiting.pop(line.rest[0], None) if line.verb in ("set", "cancel", "rang") else None
        if line.verb == "set":
            waiting[line.rest[0]] = line
        elif line.verb == "rang" and (not setting or setting.number != line.number):
            yield Violation("T1", "a timer fired that was not set", (user, line))
        elif line.verb == "rang" and line.millis < setting.millis + int(setting.rest[1]):
            yield Violation("T1", "early timer", (user, setting, line))
    for setting in waiting.values():
        yield Violation("T1", "a timer never fired", (user, setting))


def _check_true_times(asked, seen):
    """The logged time may itself be wrong, so timers are also held to the recorder's clock."""
    earliest = {}
    for _, order, start, _ in asked:
        verb, number, *rest = order.split()
        if verb == "set":
            earliest[number] = start + int(rest[1]) * (10**6 - MOST_DRIFT_PPM) - CLOCK_STEP
    for user, _, text, when in seen:
        line = _parse(text)
        if line.verb == "rang" and when < earliest[line.number]:
            yield Violation("T1", "early timer", (user, text, f"by {(earliest[line.number] - when) / SECOND:.1f} s"))


def _check_events(seen, held):
    shown = defaultdict(list)
    for user, reader, text, _ in seen:
        shown[user, reader].append(text)
    for user, texts in held.items():
        for reader, promise in READERS.items():
            differences = ((due, came) for due, came in zip_longest(texts, shown[user, reader]) if due != came)
            due, came = next(differences, (None, None))
            if came and came not in texts:
                yield Violation("E1", "an event without its write", (user, reader, came))
            elif came:
                yield Violation("E2", "a gap or a repeat", (user, reader, due, came))
            elif due:
                yield Violation(promise, "an event never came", (user, reader, due))
