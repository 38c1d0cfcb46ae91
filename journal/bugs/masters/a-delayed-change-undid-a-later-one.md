# A change of members that had given up undid a later one

**Found by** a tester of launches.

**How it showed.** A `members remove` was cut off and exited with 1. The operator repeated it, and then added the worker back. Seconds later TCP sent the dead command's request again, and the master removed the worker.

**Cause.** A request named nothing that it was made against, so it held whenever it came.

**Fix.** The roster names the last change that an operator asked for, even one that changed nothing. A command asks for the status first, on the same link. Its request holds only while the roster still names the change that it did then.
Otherwise the master answers `Overtaken`, and a command that still runs asks again.

Three other forms were weighed:

- *The roster's version.* It misses an `add` that changes nothing, and an eviction would turn requests away.
- *A count in the master's memory.* It needs no stored field, but a request can wait at one master while another confirms the later change.
- *A count in the record.* A proposal that is lost gives its number to the next, so a status that showed the lost one would fit again. An id of the master and the link cannot come twice.

**Cost.** One optional field in the record, which earlier releases ignore. Of N commands at once, each may ask up to N times.

**Tests.** `tests/test_delayed_requests.py`, and the last three of `crates/master/tests/changes_of_members.rs`.
