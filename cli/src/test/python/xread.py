"""Reads a key's events as a Redis stream with redis-py. Usage: xread.py PORT"""
import sys
import threading
import time

import redis

for protocol in (2, 3):
    reader = redis.Redis(port=int(sys.argv[1]), protocol=protocol, decode_responses=True)
    key = f"python{protocol}"

    def post(text):
        return reader.execute_command("ID", "NONE", "ROOM.POST", key, text)

    def entries(reply):
        return reply[0][1] if protocol == 2 else reply[key][0]

    assert not reader.xread({key: 0})
    began = time.monotonic()
    assert not reader.xread({key: "$"}, block=200)
    assert time.monotonic() - began >= 0.2

    post("one")
    post("two")
    (first, fields), = entries(reader.xread({key: "0-0", "nobody": "0"}, count=1))
    assert fields == {"number": "1", "text": "one", "words": '["one"]'}, fields
    assert abs(int(first.split("-")[0]) / 1000 - time.time()) < 600, first
    (second, fields), = entries(reader.xread({key: first}, block=0))
    assert fields["text"] == "two", fields
    assert not reader.xread({key: "$"})

    threading.Timer(0.2, post, ["three"]).start()
    idle = {f"idle{i}": "$" for i in range(2000)}
    (third, fields), = entries(reader.xread({**idle, key: second}, block=0))
    assert fields["text"] == "three", fields

    cursors = {"quiet": "$", f"{key}b": "$", key: third}
    for text in ("a", "b"):
        threading.Timer(0.2, reader.execute_command, ["ID", "NONE", "ROOM.POST", f"{key}b", text]).start()
        reply = reader.xread(cursors, block=0)
        (cursors[f"{key}b"], fields), = reply[0][1] if protocol == 2 else reply[f"{key}b"][0]
        assert fields["text"] == text and len(reply) == 1, reply

    batch = reader.pipeline(transaction=False)
    batch.execute_command("ID", "NONE", "ROOM.POST", key, "four").xread({key: third})
    batch.execute_command("ID", "NONE", "ROOM.POST", key, "five")
    _, between, _ = batch.execute()
    assert [fields["text"] for _, fields in entries(between)] == ["four"], between

    # The manual's loop.
    reader.execute_command("ID", "NONE", "ROOM.POST", f"{key}c", "before the cursor")
    [cursor], seen = reader.execute_command("NOW", f"{key}c"), []
    reader.execute_command("ID", "NONE", "ROOM.POST", f"{key}c", "before the read")
    threading.Timer(0.2, reader.execute_command, ["ID", "NONE", "ROOM.POST", f"{key}c", "during it"]).start()
    while "during it" not in seen:
        if reply := reader.xread({f"{key}c": cursor}, block=2000):
            for cursor, fields in reply[0][1] if protocol == 2 else reply[f"{key}c"][0]:
                seen.append(fields["text"])
    assert seen == ["before the read", "during it"], seen

    try:
        reader.xread({key: "5-5"}, block=0)
        raise AssertionError("a cursor that was made up was taken")
    except redis.ResponseError as error:
        assert str(error).startswith("LOST"), error
