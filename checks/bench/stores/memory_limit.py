"""Limits the memory of a benchmark's processes, page cache included, with cgroups of v1 or v2."""

import os
import sys
from contextlib import contextmanager
from pathlib import Path

from nodes import seconds_until

ROOT = Path("/sys/fs/cgroup")


class MemoryLimits:
    """Its groups lie below the one that this process began in, whose limits therefore still hold."""

    def __enter__(self):
        lines = Path("/proc/self/cgroup").read_text().splitlines()
        paths = dict(line.split(":", 2)[1:] for line in lines)
        self.is_v1 = "memory" in paths
        self.own = Path(f"{ROOT}/memory{paths['memory']}" if self.is_v1 else f"{ROOT}{paths['']}")
        self.made = []
        try:
            self.home = self.make()
            enter(self.home)
            if not self.is_v1:
                # It is refused while the group itself has a process.
                (self.own / "cgroup.subtree_control").write_text("+memory")
        except OSError as refusal:
            if self.made:
                self.__exit__()
            sys.exit(f"cannot make a memory cgroup in {self.own}: {refusal}")
        return self

    def __exit__(self, *_):
        if not self.is_v1:
            (self.own / "cgroup.subtree_control").write_text("-memory")
        enter(self.own)
        for group in self.made:
            # The threads of a killed process take a moment to end.
            threads = group / ("tasks" if self.is_v1 else "cgroup.threads")
            seconds_until(lambda: not threads.read_text(), 10)
            group.rmdir()

    def make(self):
        group = self.own / f"understudy-bench-{os.getpid()}-{len(self.made)}"
        group.mkdir()
        self.made.append(group)
        return group

    @contextmanager
    def holding_new_processes(self, limit_bytes):
        """The limit begins afterwards, when the launcher that started them has ended."""
        group = self.make()
        enter(group)
        try:
            yield
        finally:
            enter(self.home)
        limit = "memory.limit_in_bytes" if self.is_v1 else "memory.max"
        (group / limit).write_text(str(limit_bytes))


def enter(group):
    (group / "cgroup.procs").write_text(str(os.getpid()))


def drop_from_page_cache(directory):
    for name in filter(Path.is_file, directory.rglob("*")):
        with name.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
