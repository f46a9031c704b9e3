"""Runs the recipe of docs/consumers.md with redis-py, and prints what it gets.

Usage: consume.py PORT COUNT
"""
import re
import sys

from redis import Redis, ResponseError

seen = set()


def push(id, fields):
    seen.add(id)
    print(id, fields["key"], fields["text"])


def running():
    return len(seen) < int(sys.argv[2])


redis = Redis(port=int(sys.argv[1]), protocol=2, decode_responses=True)
with open("../docs/consumers.md") as page:
    exec(re.search("```python\n(.*?)```", page.read(), re.DOTALL).group(1))

newer = Redis(port=int(sys.argv[1]), protocol=3, decode_responses=True)
assert newer.xgroup_create("feed", "newer", id="0", mkstream=True)
[[(first, fields)]] = newer.xreadgroup("newer", "one", {"feed": ">"}, count=1)["feed"]
assert first in seen and fields["value.key"] == "own", (first, fields)
assert newer.xreadgroup("newer", "one", {"feed": "0"}) == {"feed": [[]]}
assert [newer.xack("feed", "newer", first) for _ in range(2)] == [1, 0]
assert [newer.xgroup_destroy("feed", "newer") for _ in range(2)] == [True, False]
