"""Checks the record of post/PostRecorder.java against M1, T1, E1 to E4, C1 and D1. It knows only Postal.java."""

import json
from collections import Counter, defaultdict, namedtuple
from itertools import dropwhile, zip_longest
from math import inf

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


def check_post(record, windows=()):
    """Returns the violations, and the figures of the run. Only what was logged in a "doomed" window may be lost."""
    by_kind = defaultdict(list)
    for kind, *fields in record:
        by_kind[kind].append(fields)
    held = {user: newest_first[::-1] for user, newest_first in by_kind["holds"]}
    stories = {user: [_parse(text) for text in texts] for user, texts in held.items()}
    loss = _Loss(windows, by_kind, held)
    violations = [
        *_check_orders(by_kind["asked"], held, loss),
        *_check_messages(stories, loss),
        *(found for user, story in stories.items() for found in _check_timers(user, story)),
        *_check_true_times(by_kind["asked"], by_kind["seen"]),
        *_check_events(by_kind["seen"], held, loss, {who for who, in by_kind["lost"]}),
        *(Violation("E2", "a reader failed", each) for each in by_kind["failed"]),
    ]
    # A loss may undo an erasure, or end the group.
    if not any(each.kind == "doomed" for each in windows):
        violations += [*_check_group(by_kind["consumed"], held), *_check_erasures(by_kind["left"])]
    verbs = Counter(line.verb for story in stories.values() for line in story)
    return violations, {"messages": verbs["got"], "timers_fired": verbs["rang"], "events_seen": len(by_kind["seen"]),
                        "events_given_up": len(loss.lines), "consumed": len(by_kind["consumed"]),
                        "erasures": len(by_kind["left"])}


class _Loss:
    """What a recovery may have given up: the numbers of orders, and the lines that a reader saw and no inbox holds."""

    def __init__(self, windows, by_kind, held):
        def is_doomed(start, end):
            return any(each.kind == "doomed" and start <= each.end and each.start <= end for each in windows)

        self.orders = {order.split()[1] for _, order, start, end in by_kind["asked"] if is_doomed(start, end or inf)}
        kept = {(user, text) for user, texts in held.items() for text in texts}
        self.lines = {(user, text) for user, _, text, when in by_kind["seen"]
                      if (user, text) not in kept and is_doomed(_parse(text).millis * 10**6, when)}


def _parse(text):
    millis, verb, number, *rest = text.split()
    return Line(int(millis), verb, number, rest)


def _check_orders(asked, held, loss):
    times = Counter((user, text.split(" ", 1)[1]) for user, texts in held.items() for text in texts)
    for user, order, _, answered in asked:
        if times[user, order] > 1:
            yield Violation("P3", "double apply", (user, order))
        if answered and not times[user, order] and order.split()[1] not in loss.orders:
            yield Violation("P1", "lost write", (user, order))


def _check_messages(stories, loss):
    sent, got = defaultdict(list), defaultdict(list)
    for user, story in stories.items():
        for line in story:
            for target in line.rest if line.verb == "send" else ():
                sent[user, target].append(line.number)
            if line.verb == "got":
                got[line.rest[0], user].append(line.number)
    undone = {(line.rest[0], user, line.number) for user, text in loss.lines if (line := _parse(text)).verb == "got"}
    for pair in sorted(sent.keys() | got.keys()):
        missing, surplus = Counter(sent[pair]) - Counter(got[pair]), Counter(got[pair]) - Counter(sent[pair])
        excused = {number for number in missing if (*pair, number) in undone} | (surplus.keys() & loss.orders)
        for numbers in sent, got:
            numbers[pair] = [number for number in numbers[pair] if number not in excused]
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


def _check_events(seen, held, loss, told_lost):
    """A reader whose last events were given up must be told so, and only such a one. That ends it."""
    shown = defaultdict(list)
    for user, reader, text, _ in seen:
        shown[user, reader].append(text)
    misled = set()
    for user, texts in held.items():
        for reader, promise in READERS.items():
            who = user if reader == "watch" else reader
            lasting = list(dropwhile(lambda text: (user, text) in loss.lines, shown[user, reader][::-1]))[::-1]
            if lasting != shown[user, reader]:
                misled.add(who)
            differences = ((due, came) for due, came in zip_longest(texts, lasting) if due != came)
            due, came = next(differences, (None, None))
            if came and came not in texts:
                yield Violation("E1", "an event without its write", (user, reader, came))
            elif came:
                yield Violation("E2", "a gap or a repeat", (user, reader, due, came))
            elif due and who not in told_lost:
                yield Violation(promise, "an event never came", (user, reader, due))
    yield from (Violation("E2", "a reader was not told of a loss", who) for who in sorted(misled - told_lost))
    yield from (Violation("E2", "a sound cursor was called lost", who) for who in sorted(told_lost - misled))


def _check_group(consumed, held):
    """Once repeats are dropped by their ids, as a receiver would, each key's events must be its story."""
    named, firsts = {}, defaultdict(list)
    for user, event_id, text in consumed:
        if event_id not in named:
            firsts[user].append(text)
        if named.setdefault(event_id, (user, text)) != (user, text):
            yield Violation("C1", "two events under one id", (event_id, named[event_id], user, text))
    for user, texts in held.items():
        if missing := Counter(texts) - Counter(firsts[user]):
            yield Violation("C1", "an event was never consumed", (user, list(missing)))
        elif surplus := Counter(firsts[user]) - Counter(texts):
            yield Violation("C1", "an event under two ids, or without its write", (user, list(surplus)))
        elif firsts[user] != texts:
            yield Violation("C1", "events out of order", (user, texts, firsts[user]))


def _check_erasures(left):
    """A leaver's rows and events must be just the one write that came behind her erasure."""
    for user, *readings in left:
        verbs = [[_parse(text).verb for text in texts] for texts in readings]
        if any(verb != "anew" for each in verbs for verb in each):
            yield Violation("D1", "erased data was found", (user, readings))
        elif any(each != ["anew"] for each in verbs):
            yield Violation("D1", "a write behind an erasure was lost or doubled", (user, readings))
