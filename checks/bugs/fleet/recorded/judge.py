"""Checks a record of every attempt and event against the final list of each key."""
import collections
MESSAGE, TIMER, EARLY = 1 << 60, 2 << 60, 3 << 60
def judge(records, final):
    """Returns the wrong things by kind, counts of the answers, and (start, end, key) of each slow call of a patient client."""
    wrong, counts, waits = collections.defaultdict(list), collections.Counter(), []
    lists, hashes, place = {}, {}, {}
    for line in open(final):
        k, *tokens = line.split(); k = int(k)
        if tokens == ['null']: wrong['a key cannot be read at the end'].append(k); continue
        lists[k] = list(map(int, tokens)); h = hashes[k] = [0]
        for n, t in enumerate(lists[k], 1):
            h.append((h[-1] * 1000003 + t) % 2 ** 64)
            if t in place: wrong['applied twice'].append((k, t))
            place[t] = k, n
    writes, spans, events, watched = {}, collections.defaultdict(list), collections.Counter(), set()
    for line in (l for f in records for l in open(f)):
        t0, t1, who, op, k, token, arg, answer, n, h = line.split(None, 10)[:10]
        t0, t1, who, k, token, arg, n, h = map(int, (t0, t1, who, k, token, arg, n, h)); counts['event' if op == 'event' else answer] += 1
        if t0 and t1 - t0 > 2e8 and (who % 100 < 2 or who >= 900): waits.append((t0 / 1e9, t1 / 1e9, k))
        if k not in lists: continue
        if op == 'watching': watched.add((who, k)); continue
        if answer == 'odd' or answer == 'dropped' and op != 'drop': wrong['an unexpected failure'].append(line)
        good = answer in ('ok', 'saw')
        if good and not (0 <= n < len(hashes[k]) and hashes[k][n] == h % 2 ** 64): wrong['an answer is no prefix of the final history'].append(line); continue
        if op == 'event':
            if n != events[who, k] + 1: wrong['events skipped or repeated'].append((events[who, k], line))
            events[who, k] = n
        if not token:
            if good: spans[k].append((n + .5, t0, t1, line))
            continue
        w = writes.setdefault(token, dict(op=op, k=k, arg=arg, start=t0, end=float('inf'), answer=None)); w['start'] = min(w['start'], t0)
        if answer == 'ok' and place.get(token) != (k, n): wrong['an acknowledged write is lost'].append(line)
        if answer in ('saw', 'dropped', 'REFUSED') and token in place: wrong['a write without effect is stored'].append(line)
        if good:
            if w['answer'] not in (None, (answer, n)): wrong['a retry got another answer'].append((w['answer'], line))
            if op == 'cas' and answer == 'saw' and n == arg: wrong['a wrong comparison'].append(line)
            w['answer'], w['end'] = (answer, n), min(w['end'], t1)
    for t, w in writes.items():
        if t not in place:
            if w['answer']: spans[w['k']].append((w['answer'][1] + .5, w['start'], w['end'], t))
            continue
        spans[w['k']].append((place[t][1], w['start'], w['end'], t))
        if w['op'] == 'drop' or place[t][0] != w['k'] or w['op'] == 'cas' and place[t][1] != w['arg'] + 1: wrong['a write is stored where it must not be'].append((t, w))
        if w['op'] == 'piped' and w['arg'] and place.get(w['arg'], (w['k'], 2 ** 62)) > place[t]: wrong['a pipeline is out of order'].append((t, w))
        if w['op'] == 'send' and w['arg'] in lists:
            if place.get(t | MESSAGE, [None])[0] != w['arg']: wrong['a message never came'].append((t, w))
            else: spans[w['arg']].append((place[t | MESSAGE][1], w['start'], float('inf'), t | MESSAGE)); counts['message'] += 1
    for k, tokens in lists.items():
        armed, last = {}, {}
        for t in tokens:
            kind, source = t & EARLY, t & ~EARLY; w = writes.get(source)
            if not w or source not in place:
                if 'a key cannot be read at the end' not in wrong: wrong['a write that nobody made'].append((k, t))
            elif kind == MESSAGE:
                if place[source][1] < last.get(w['k'], 0): wrong['messages out of order'].append((k, source))
                last[w['k']] = place[source][1]
            elif kind:
                counts['timer'] += 1
                if kind == EARLY: wrong['a timer fired early'].append((k, source, w))
                if armed.pop(w['arg'], None) != source: wrong['a cancelled timer fired'].append((k, source))
            elif w['op'] == 'arm': armed[w['arg']] = t
            elif w['op'] == 'disarm': armed.pop(w['arg'], None)
        if armed: wrong['a timer never fired'].append((k, armed))
        latest = (0, 0, 0, None)
        for span in sorted(spans[k], key=lambda s: s[:2]):
            if span[2] < latest[1]: wrong['not linearizable'].append((k, span, latest))
            if span[1] > latest[1]: latest = span
    for who, k in watched:
        if events[who, k] != len(lists[k]): wrong['a reader never caught up'].append((who, k, events[who, k], len(lists[k])))
    return dict(wrong), dict(counts), waits
