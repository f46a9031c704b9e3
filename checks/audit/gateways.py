"""Gateways in front of a local cluster, which are killed and started again on the same ports."""

import socket
import subprocess

from cluster import listens, wait_until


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
            with open(self.cluster.root / "logs" / f"gateway-{port}.log", "a") as log:
                self.processes[port] = subprocess.Popen([*command, f"--port={port}"], stdout=log, stderr=log)
            wait_until(lambda: listens(port), f"the gateway on port {port} listened", 90, 0.2)

    def stopped(self):
        return [f"gateway:{port}" for port, process in self.processes.items() if process.poll() is not None]

    def kill(self, ports):
        for process in [self.processes.pop(port) for port in ports if port in self.processes]:
            process.kill()
            process.wait()
