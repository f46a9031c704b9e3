"""Runs Recorder.java, and reads the record that it writes."""

import json
import os
import subprocess
import sys
import time
from collections import defaultdict, namedtuple
from pathlib import Path

HOME = Path(__file__).resolve().parents[2]
LAUNCHER = HOME / "bin" / "understudy"
SECOND = 10**9
READS = ("list", "unread")
KEEP = 1000

# A line of the record. Repeats of one request id share a number. Times are Unix nanoseconds, counted
# on one monotonic clock. Unless the outcome is "ok", the result is the reason. If a gateway answered,
# `piped` names the connection and the command's place on it.
Call = namedtuple("Call", "user number role method argument start end attempts outcome result piped", defaults=[None])


def diary(text):
    print(f"{time.time():.3f} {text}", file=sys.stderr, flush=True)


def _jdk(tool):
    return Path(os.environ["JAVA_HOME"], "bin", tool) if "JAVA_HOME" in os.environ else tool


def _jars(launcher):
    subprocess.run([launcher, "--help"], check=True, stdout=subprocess.DEVNULL)  # Builds if need be.
    home = launcher.resolve().parent.parent
    lib = home / "lib" if (home / "lib").is_dir() else home / "target/launcher/current/lib"
    return ":".join(map(str, sorted(lib.resolve().glob("*.jar"))))


def compile_classes(classes, launcher):
    """Those in subdirectories need more than earlier releases have."""
    sources = (HOME / "checks/audit").glob("**/*.java" if launcher == LAUNCHER else "*.java")
    javac = [_jdk("javac"), "-proc:none", "-parameters", "-cp", _jars(launcher)]
    subprocess.run([*javac, "-d", classes, *sources], check=True)
    (classes / "edition").write_text("0")
    if launcher != LAUNCHER:
        (classes / "steady").touch()


def service_options(classes, store, moody=False):
    """For `cluster up`. The heap needs Moody.java."""
    if store == "heap":
        return ["--service", "Moody$OnHeap", "--classpath", classes]
    return ["--store", store] + ["--service", "Moody$OnStore", "--classpath", classes] * moody


def start_recorder(classes, address, keys, file, options, seconds, gateway_ports=()):
    """Returns once the load runs. With 0 seconds, it runs until its standard input is closed."""
    arguments = [address, keys, file, options.seed, options.rate, seconds, options.full, *gateway_ports]
    return _start(classes, options.launcher, "Recorder", arguments)


def start_post_recorder(classes, address, keys, file, options):
    """Each of its requests makes about three writes."""
    arguments = [address, keys, file, options.seed, max(1, options.rate // 4)]
    return _start(classes, options.launcher, "PostRecorder", arguments)


def _start(classes, launcher, name, arguments):
    command = [_jdk("java"), f"@{HOME}/bin/common.options", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]
    command += ["-cp", f"{classes}:{_jars(launcher)}", name, *arguments]
    recorder = subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    if not recorder.stdout.readline():
        raise RuntimeError("the recorder did not start")
    return recorder


def tell(recorder, order):
    """Returns the hottest user's name, once the recorder has carried it out."""
    recorder.stdin.write(f"{order}\n".encode())
    recorder.stdin.flush()
    if not (answer := recorder.stdout.readline()):
        raise RuntimeError(f"the recorder stopped at the order to {order}")
    return answer.decode().strip()


def read_record(file):
    """Returns each user's calls. Fails unless every request that was sent has its line."""
    by_user = defaultdict(list)
    sent = None
    with open(file, encoding="utf-8") as lines:
        for line in lines:
            fields = json.loads(line)
            if fields[0] == "end":
                sent = fields[1]
            else:
                by_user[fields[0]].append(Call(*fields))
    written = sum(call.role != "REPEAT" for calls in by_user.values() for call in calls)
    if not sent or written != sent:
        raise RuntimeError(f"{file} is incomplete: it has {written} requests of {sent}")
    return by_user
