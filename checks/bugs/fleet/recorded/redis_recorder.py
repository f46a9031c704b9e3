"""Pipelined writes, with and without AFTER, reads and XREAD through a gateway with TLS. It writes Recorder's lines, and ends at SIGTERM."""
import os, random, signal, socket, ssl, sys, threading, time, uuid
port, tls, out, keys = int(sys.argv[1]), sys.argv[2], open(sys.argv[3], 'w'), int(sys.argv[4])
context = ssl.create_default_context(cafile=tls + '/ca.pem'); context.load_cert_chain(tls + '/client.pem', tls + '/client.key')
now, stop, lock = time.monotonic_ns, [], threading.Lock()
def note(*words):
    with lock: print(*words, file=out)
def new_id(): time.sleep(.002); return str(uuid.UUID(int=int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62 | random.getrandbits(56)))
def read(f):
    l = f.readline()
    if not l.endswith(b'\n'): raise OSError('closed')
    t, v = l[:1], l[1:-2].decode()
    if t == b':': return int(v)
    if t == b'$': return None if int(v) < 0 else f.read(int(v) + 2)[:-2].decode()
    return [read(f) for _ in range(int(v))] if t == b'*' else v
def fields(l): return dict(zip(l[::2], l[1::2]))
def connection(me):
    link, token, cursors = [], 9 * 10 ** 9 + me * 10 ** 6, {}
    def ask(commands):
        """Yields each reply. After a lost connection it sends the unanswered ones again, in order."""
        while commands:
            try:
                if not link: c = context.wrap_socket(socket.create_connection(('127.0.0.1', port), 60), server_hostname='localhost'); link[:] = c, c.makefile('rb')
                link[0].sendall(''.join('*%d\r\n' % len(c) + ''.join('$%d\r\n%s\r\n' % (len(str(w)), w) for w in c) for c in commands).encode())
                while commands: a = read(link[1]); commands = commands[1:]; yield a
            except OSError:
                for x in link: x.close()
                link.clear(); time.sleep(.2)
    while not stop:
        k = int(keys * random.random() ** 3); key = 'k%d' % k; time.sleep(.1); t0 = now()
        if me % 4 == 0:
            k %= 100; key = 'k%d' % k; cursor, n, hash = cursors.get(k, ('0', 0, 0)); block = ['BLOCK', 50] if random.random() < .3 else []
            if sum(key.encode()) % 2: continue
            for a in ask([['XREAD', 'COUNT', 500, *block, 'STREAMS', key, cursor]]):
                if isinstance(a, str): note(t0, now(), me, 'read', k, 0, 0, 'REFUSED' if a.startswith('REFUSED') else 'odd', 0, 0, a); continue
                entries = a[0][1] if a else []
                for cursor, e in entries: n, hash = fields(e)['n'], fields(e)['hash']; note(0, now(), me, 'event', k, 0, 0, 'saw', n, hash)
                if not block and len(entries) < 500: note(t0, now(), me, 'xread', k, 0, 0, 'saw', n, hash)
                cursors[k] = cursor, n, hash
            continue
        commands, ops, last, before = [], [], 'NONE', 0
        for _ in range(random.randint(1, 6)):
            if random.random() < .3: commands.append(['LEDGER.HEAD', key]); ops.append(('read', k, 0, 0)); continue
            token += 1; id = new_id(); commands.append(['ID', id, *(['AFTER', last] if me % 2 else []), 'LEDGER.ADD', key, token, 'x'])
            ops.append(('piped', k, token, before)); last, before = id, token; note(t0, t0, me, *ops[-1], 'sent', 0, 0)
        for a, op in zip(ask(commands), ops):
            if isinstance(a, str): note(t0, now(), me, *op, a.split()[0] if a.split()[0] in ('REFUSED', 'UNKNOWN') else 'odd', 0, 0, a)
            else: h = fields(a); note(t0, now(), me, *op, 'ok' if h['applied'] else 'saw', h['n'], h['hash'])
signal.signal(signal.SIGTERM, lambda *_: stop.append(1))
threads = [threading.Thread(target=connection, args=(900 + i,), daemon=True) for i in range(8)]
for t in threads: t.start()
while not stop: time.sleep(.2)
for t in threads: t.join(5)
with lock: out.flush(); os._exit(0)
