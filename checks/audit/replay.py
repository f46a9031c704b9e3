"""Checks P5 by comparing the bytes of traces, not the hash that the emulator reports."""

import hashlib
import os
import subprocess

from promises import Violation
from record import HOME, LAUNCHER

ELSEWHERE = {
    "TZ": "Asia/Kathmandu",
    "UNDERSTUDY_OPTS": "-XX:ActiveProcessorCount=1 -XX:+UseSerialGC -Duser.language=tr"
    " -XX:+UnlockExperimentalVMOptions -XX:hashCode=3",
}


def _trace(directory, seed, environment):
    file = directory / "trace.txt"
    command = [LAUNCHER, "sim", HOME / "checks/audit/replay.toml", "--seed", str(seed), "--trace", file]
    subprocess.run(command, env=os.environ | environment, check=True, capture_output=True, text=True)
    return hashlib.sha256(file.read_bytes()).hexdigest()


def check_replay(directory, seeds):
    """Each seed runs twice, with another time zone, locale, core count, collector and identity hashes."""
    seen = set()
    for seed in seeds:
        try:
            first, second = _trace(directory, seed, {}), _trace(directory, seed, ELSEWHERE)
        except subprocess.CalledProcessError as failed:
            yield Violation("emulator", "the scenario failed", f"seed {seed}: {failed.stdout} {failed.stderr}")
            continue
        if first != second:
            yield Violation("P5", "traces differ", f"seed {seed}")
        if first in seen:
            yield Violation("P5", "the trace ignores the seed", f"seed {seed}")
        seen.add(first)
