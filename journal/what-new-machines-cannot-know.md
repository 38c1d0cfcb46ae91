# What new machines and a cut-off worker cannot know

Each of these has an expected failure in `tests/test_limits.py`. In each, two histories give a node the very same inputs, and ask different answers of it.

## The scheme of a job that changes its transport

Blank machines get `--job a --transport peers`, with no `--scheme`, no etcd and no `--manifest`. In one history the job ran under `relay` before, with `ring`. In the other it ran under `peers`, with `lookahead`. Neither wrote anything outside its own disks.
One default for all transports would serve jobs that begin from now on. But jobs of both histories exist, so it would change the slices of one of them on a requeue with an unchanged line, which is the commoner event. A checkpoint names its job, so a resume raises `StateMismatch`.

## A record of which every copy is lost

Blank nodes get the job's first flags. In one history a worker was removed before all disks were lost, and in the other it was not. No bit that they can read differs. More copies, as in etcd, only make it rarer that every one is lost.
To wait for an operator instead would stop every first launch too, which has the same inputs again. A named job that is started by hand does wait, for `init`.

## A process that asks again while no master answers

A worker hears from no master. In one history the master is down, and a trainer that runs is promised to read on. In the other the worker is cut off, and the rest have confirmed a drop, which must pass while a worker is down.
To wait breaks the first promise, and to answer gives the dropped samples. [We answer](bugs/security/a-cut-off-worker-served-dropped-samples.md) only a process that holds that very slice, and so can read them anyway.
