"""One node in a container of 750 MB, whose store of 1.2 GB is far beyond its memory, on a disk that reads 250 MB/s."""
from documents import *
KEYS = 6
def loaded(rows, size):
    c = Cluster(nodes=1, replicas=1, partitions=8, heap='400m -XX:MaxRAM=750m', node_args=['--loops', 1])
    c.env['n0'] = ordinary_disk(250); c.boot(); g = c.gateway()
    step = 3_000_000 // size
    if ask(g, 'DOCS.FILL', 'chat', 0, 200, 50, 1, 'noise') != 200: give_up('the load failed')
    for row in range(0, rows, step):
        for key in range(KEYS):
            if not until(lambda: ask(g, 'DOCS.FILL', f'k{key}', row, step, size, key, 'noise') == step, 40): give_up('the load failed')
    time.sleep(3); rest(c); say('loaded:', c.line()); return c, g
def read_megabytes(c): return int(re.search(r'rchar: (\d+)', open(f'/proc/{c.p["n0"].pid}/io').read())[1]) // 10**6
def rest(c):
    """Waits until no merge is under way."""
    def is_quiet(): before = read_megabytes(c); time.sleep(1); return read_megabytes(c) - before < 3
    if not until(is_quiet, 60): give_up('the node does not come to rest')
def on_each_key(c, call):
    """Makes one call for each key, side by side. Returns the answers, the longest wait, and how much the node has read."""
    answers, waits, before = {}, [], read_megabytes(c)
    def one(key): began = now(); answers[key] = call(f'k{key}'); waits.append(now() - began)
    threads = [threading.Thread(target=one, args=(key,), daemon=True) for key in range(KEYS)]
    for t in threads: t.start()
    for t in threads: t.join()
    say('answers:', [str(answers[key])[:90] for key in range(KEYS)], 'after', ['%.2f s' % wait for wait in waits])
    return list(answers.values()), max(waits), read_megabytes(c) - before
