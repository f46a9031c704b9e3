"""Gateways in front of a local cluster, which are killed and started again on the same ports."""

import socket
import ssl
import subprocess
import sys
import time
from pathlib import Path

from cluster import listens, wait_until
from record import KEEP, Call

sys.path.append(str(Path(__file__).resolve().parent.parent / "bugs"))
from launchers import unordered_writes


def _free_port():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return probe.getsockname()[1]


class Gateways:
    def __init__(self, cluster, count, first_port):
        self.cluster = cluster
        self.ports = [first_port + n if first_port else _free_port() for n in range(count)]
        self.processes = {}

    def start(self):
        """Starts those that were killed, or never ran."""
        for port in set(self.ports) - set(self.processes):
            command = [self.cluster.launcher, "gateway", "--cluster", self.cluster.address, "--tls", self.cluster.keys]
            command += unordered_writes(self.cluster.launcher)  # The same programs also write to releases without AFTER.
            with open(self.cluster.root / "logs" / f"gateway-{port}.log", "a") as log:
                self.processes[port] = subprocess.Popen([*command, f"--port={port}"], stdout=log, stderr=log)
            wait_until(lambda: listens(port), f"the gateway on port {port} listened", 90, 0.2)

    def stopped(self):
        return [f"gateway:{port}" for port, process in self.processes.items() if process.poll() is not None]

    def kill(self, ports):
        for process in [self.processes.pop(port) for port in ports if port in self.processes]:
            process.kill()
            process.wait()


class Caller:
    """Sends one command at a time through a cluster's gateway."""

    def __init__(self, gateways):
        keys = gateways.cluster.keys
        tls = ssl.create_default_context(cafile=keys / "ca.pem")
        tls.check_hostname = False
        tls.load_cert_chain(keys / "client.pem", keys / "client.key")
        self.socket = tls.wrap_socket(socket.create_connection(("127.0.0.1", gateways.ports[0])))
        self.replies = self.socket.makefile("rb")

    def call(self, command):
        self.socket.sendall(f"{command}\r\n".encode())
        return self._read()

    def _read(self):
        line = self.replies.readline().decode().strip()
        if line.startswith(":"):
            return int(line[1:])
        if line.startswith("$"):
            return self.replies.readline().decode().strip()
        if line.startswith("*"):
            return [self._read() for _ in range(int(line[1:]))]
        raise ConnectionError(line)


def write_with_ids(caller, answered):
    """Until the cluster is gone."""
    try:
        while True:
            command = f"INBOX.APPEND retried-{len(answered) % 50} hi ID {caller.call('NEWID')}"
            answered.append((command, caller.call(command), time.time_ns()))
            time.sleep(0.02)
    except OSError:
        return


def read_back(caller, by_user):
    """Ends a record with each inbox as it is now, and returns that time."""
    now = time.time_ns()
    for user, calls in by_user.items():
        held = [[each[1], each[3], bool(each[5])] for each in caller.call(f"INBOX.LIST {user} {KEEP}")]
        calls.append(Call(user, -1, "FINAL", "list", KEEP, now, now, 1, "ok", held))
    return now
