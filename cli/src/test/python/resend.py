"""Appends with redis-py, and checks that each append applied once. For each line on standard input
it waits until every writer has been answered again. Usage: python3 resend.py PORT"""

import os
import sys
import threading
import time
import traceback
import uuid

import redis


def uuid7():
    """Python has its own from 3.14 on."""
    return str(uuid.UUID(f"{time.time_ns() // 1_000_000:012x}7{uuid.uuid4().hex[13:]}"))


def refused(attempt, advice):
    try:
        attempt()
    except redis.ResponseError as error:
        return advice in str(error)
    return False


def write(user, client):
    while running:
        command = ("INBOX.APPEND", f"redis-py{user}", "m", "ID", uuid7(), "AFTER", "NONE")
        answer = None
        while answer is None:
            try:
                answer = client.execute_command(*command)
            except redis.ConnectionError:
                pass  # Its own three retries can be over before the gateway is back.
        counts[user] += 1
        assert answer == counts[user], f"append {counts[user]} got the id {answer}"


def fail(thread):
    traceback.print_exception(thread.exc_value)
    os._exit(1)


threading.excepthook = fail
port = int(sys.argv[1])
default, impatient = redis.Redis(port=port), redis.Redis(port=port, socket_timeout=5)
assert refused(lambda: default.execute_command("INBOX.APPEND", "redis-py0", "m"), "UUIDv7")
transaction = default.pipeline().execute_command("INBOX.APPEND", "redis-py0", "m", "ID", uuid7(), "AFTER", "NONE")
assert refused(transaction.execute, "transaction=False")

running = True
counts = [0] * 4
writers = [threading.Thread(target=write, args=each) for each in enumerate([default, impatient] * 2)]
for writer in writers:
    writer.start()
for line in sys.stdin:
    before = list(counts)
    while any(count < earlier + 2 for count, earlier in zip(counts, before)):
        time.sleep(0.01)
    print(line, end="", flush=True)
running = False
