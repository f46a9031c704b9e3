"""Searches for an order of one user's requests that a single inbox could have answered.

A state is (last id, held ids, read ids), the two sets as bits of an integer. The search walks the
starts and ends in time order, and keeps every pair of a state and the open requests that have taken
effect in it. A request that ends must have taken effect in some pair.
"""

from record import KEEP, READS


def answer_to_read(state, call):
    _, held, read = state
    if call.method == "unread":
        return (held & ~read).bit_count()
    newest = []
    while held and len(newest) < call.argument:
        message = held.bit_length() - 1
        held ^= 1 << message
        newest.append((message, bool(read >> message & 1)))
    return newest


def after_write(state, call, bodies):
    """The next state, or None if the write could not have had its answer in this one."""
    last, held, read = state
    if call.method == "append":
        result = last + 1
        if bodies.get(result, call.argument) != call.argument:
            return None
        if held.bit_count() == KEEP:
            held &= held - 1
        state = (result, held | 1 << result, read & held)
    elif call.method == "delete":
        bit = 1 << call.argument
        result = bool(held & bit)
        state = (last, held & ~bit, read & ~bit)
    else:
        read |= held & ((2 << call.argument) - 1)
        result = (held & ~read).bit_count()
        state = (last, held, read)
    return state if call.outcome != "ok" or call.result == result else None


def first_unexplained(calls, bodies):
    """The first call that no order explains, or None. `bodies` has the body seen under each id."""
    events = [(call.start, False, n) for n, call in enumerate(calls)]
    events += [(call.end, True, n) for n, call in enumerate(calls) if call.outcome == "ok"]
    reads, writes = {}, set()
    pairs = {((0, 0, 0), frozenset())}
    for _, ends, n in sorted(events):
        call = calls[n]
        if ends:
            pairs = _with_effect_of(n, pairs, calls, reads, writes, bodies)
            if not pairs:
                return call
            reads.pop(n, None)
            writes.discard(n)
        elif call.method == "list":
            reads[n] = [(message, read) for message, _, read in call.result]
        elif call.method in READS:
            reads[n] = call.result
        else:
            writes.add(n)
    return None


def _with_effect_of(ending, pairs, calls, reads, writes, bodies):
    found, seen, pending = set(), set(pairs), list(pairs)
    while pending:
        state, done = pending.pop()
        # A read changes nothing, so it loses nothing by taking effect as soon as it can.
        done = done.union(
            [n for n, got in reads.items() if n not in done and answer_to_read(state, calls[n]) == got]
        )
        if ending in done:
            found.add((state, done - {ending}))
            continue
        for n in writes - done:
            pair = (after_write(state, calls[n], bodies), done | {n})
            if pair[0] is not None and pair not in seen:
                seen.add(pair)
                pending.append(pair)
    return found
