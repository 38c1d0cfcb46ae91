"""The rig: real jobs for tests and benchmarks, driven from outside as a user would.

It has a class for each way in which a user starts a job: `Cluster` for `reshuffle up`, `Site` for
`reshuffle run`, and `Nodes` for nodes that are started by hand. All are made of `Process`.
"""

from .agents import Agents
from .by_hand import Nodes
from .corpora import assert_whole, write_corpus
from .errors import GaveUp, RigError
from .flags import describe_copy, drop_flags, flag, set_flag
from .machines import Machine, Site
from .network import Network
from .patience import PATIENCE_S
from .pids import (
    Pid,
    await_end,
    command_line,
    family,
    is_running,
    longest_wait_for_a_core_s,
    peak_memory_bytes,
)
from .ports import free_port, launch_port
from .processes import Process, Processes, output_of, run_reshuffle, status_at, wait_and_kill_group
from .ranks import TORCH_VARIABLES, TORCHRUN, gloo_threads, let_gloo_finish, run_group, start_ranks, torchrun
from .up import Cluster
from .waiting import in_parallel, wait_until

__all__ = [
    "PATIENCE_S",
    "TORCHRUN",
    "TORCH_VARIABLES",
    "Agents",
    "Cluster",
    "GaveUp",
    "Machine",
    "Network",
    "Nodes",
    "Pid",
    "Process",
    "Processes",
    "RigError",
    "Site",
    "assert_whole",
    "await_end",
    "command_line",
    "describe_copy",
    "drop_flags",
    "family",
    "flag",
    "free_port",
    "gloo_threads",
    "in_parallel",
    "is_running",
    "launch_port",
    "let_gloo_finish",
    "longest_wait_for_a_core_s",
    "output_of",
    "peak_memory_bytes",
    "run_group",
    "run_reshuffle",
    "set_flag",
    "start_ranks",
    "status_at",
    "torchrun",
    "wait_and_kill_group",
    "wait_until",
    "write_corpus",
]
