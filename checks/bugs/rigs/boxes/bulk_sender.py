"""Arguments: PORT WRITES SOURCE_OF_IDS. Posts in pipelines of redis-py, with ids from `uuid6` or from the `clock`. Prints JSON."""
import json, os, sys, time, uuid
import redis

last = 0


def by_the_clock(millis=None):
    bits = int.from_bytes(os.urandom(16), "big") & (0xFFF << 64 | (1 << 62) - 1)
    return uuid.UUID(int=(millis or time.time_ns() // 10**6) << 80 | 7 << 76 | 2 << 62 | bits)


def like_uuid6():
    """uuid6 2025.0.1 gives each id a millisecond of its own."""
    global last
    return by_the_clock(last := max(last + 1, time.time_ns() // 10**6))


uuid7, source = by_the_clock, sys.argv[3]
if source == "uuid6":
    try:
        from uuid6 import uuid7
    except ImportError:
        uuid7, source = like_uuid6, "the rule of uuid6, which is not installed"
link, begun, failures, sent = redis.Redis(port=int(sys.argv[1]), socket_timeout=60), time.time(), [], 0
while sent < int(sys.argv[2]) and len(failures) < 10_000:
    pipe = link.pipeline(transaction=False)
    for sent in range(sent + 1, sent + 1001):
        pipe.execute_command("BOX.POST", f"k{sent % 1000}", "hi", "ID", str(uuid7()), "AFTER", "NONE")
    failures += [str(each) for each in pipe.execute(raise_on_error=False) if not isinstance(each, int)]
print(json.dumps({"source": source, "sent": sent, "seconds": round(time.time() - begun), "failed": len(failures), "first": failures[:1]}))
