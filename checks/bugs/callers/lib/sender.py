"""Arguments: PORT WRITES_A_SECOND KEY [after]. As JedisSender, with redis-py at its defaults."""
import json, select, sys, time, uuid
import redis

port, rate, key, *after = sys.argv[1:]
client, ticks, sent, failed = redis.Redis(port=int(port)), 0, 0, 0
print("connected", flush=True)
while not select.select([sys.stdin], [], [], 100 / int(rate))[0]:
    ids = ["NONE"]
    for _ in range(100):
        ticks = max(ticks + 1, time.time_ns() // 1_000_000 << 12)
        ids.append(str(uuid.UUID(f"{ticks >> 12:012x}7{ticks & 0xFFF:03x}{uuid.uuid4().hex[16:]}")))
    while True:
        pipeline = client.pipeline(transaction=False)
        for at in range(100):
            pipeline.execute_command("ID", ids[at + 1], *(["AFTER", ids[at]] if after else []), "BOX.POST", key, sent + at)
        try:
            pipeline.execute(raise_on_error=False)
            break
        except (redis.ConnectionError, redis.TimeoutError):
            failed += 1
    sent += 100
print(json.dumps({"sent": sent, "ended": True, "failed": failed}))
