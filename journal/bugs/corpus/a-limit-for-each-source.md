# A sender had a limit on requests for each source

**Found by:** a tester of stores. With eight sources a sender had 1,010 requests in flight, of 256 allowed, and ran out of descriptors.

**Cause.** Each source had a limiter and a pool of idle connections of its own.

**Fix.** The process has one limit, and clients with equal settings share one pool. The case now shows 256. A request gives its place up while it waits out an outage, or one store that is down would hold all places. What counts as late is still learnt for each source.
A pool keeps idle connections for each host, so sources on several web servers can still keep more idle sockets than the limit.

**Test.** `test_a_sender_of_several_sources_keeps_to_one_limit_on_requests`.
