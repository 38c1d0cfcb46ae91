"""Torchrun's agents on the workers of a cluster, each of which stands for one machine."""

import signal
from collections.abc import Sequence
from pathlib import Path

from .pids import await_end, is_running
from .ports import free_port
from .processes import Process, run_reshuffle
from .ranks import TORCH_VARIABLES, TORCHRUN
from .up import Cluster


class Agents:
    """At first there is one for each member. All write to one log.

    `flags` are torchrun's, with `{port}`, `{node}` and `{is_host}` filled in.
    """

    def __init__(self, cluster: Cluster, log: Path, flags: str, script: Sequence[object]) -> None:
        self.log, self.port = log, free_port()
        self.agents: list[Process] = []
        self._cluster, self._flags, self._script = cluster, flags, script
        for worker in cluster.status()["members"]:
            self.start(worker)

    def start(self, worker: str) -> None:
        node = self._cluster.workers.index(worker)
        flags = self._flags.format(port=self.port, node=node, is_host=int(node == 0)).split()
        variables = TORCH_VARIABLES | {
            "RESHUFFLE_SOCKET": self._cluster.socket(worker),
            "PYTHONFAULTHANDLER": "1",
        }
        self.agents.append(Process([*TORCHRUN, *flags, *self._script], variables=variables, log=self.log))

    def wait_for(self, line: str) -> None:
        self.agents[0].await_line(line)

    def kill(self, agent: Process) -> None:
        agent.kill_family()
        self.agents.remove(agent)

    def describe(self) -> None:
        """Prints what the job and the agents believe, after a failure."""
        print("exit codes of the agents:", {agent.pid: agent.poll() for agent in self.agents})
        print(run_reshuffle("status", self._cluster.run).stdout)

    def __enter__(self) -> "Agents":
        return self

    def __exit__(self, failure: object, *_: object) -> None:
        try:
            if failure:
                self.describe()
                self._log_stacks()
        finally:
            for agent in list(self.agents):
                self.kill(agent)
            print(self.log.read_text())

    def _log_stacks(self) -> None:
        """Aborts each process. All are stopped first, so that none sees another end."""
        processes = [(it.pid, pid) for it in self.agents for pid in it.signal_family(signal.SIGSTOP)]
        for agent, pid in reversed(processes):
            if is_running(pid):
                with self.log.open("a") as log:
                    print(f"--- process {pid} of agent {agent}", file=log)
                pid.send_signal(signal.SIGABRT)
                pid.send_signal(signal.SIGCONT)
                await_end([pid])
