# The drivers with a reader of all shares failed calls on fair hosts

Reports: none. Harm: broken promise. State: open, without a test.

**Found by** [runs of the full port](../runs/0.7.0/faults-at-full-size.md#the-calm-runs).

**For users.** At the port's full load, a JVM with many busy connections can have thousands of calls fail for some seconds, with no fault and on a host that withholds nothing.

**How it showed.** Two runs of `115eb3c23` failed 4,818 and 10,397 calls. All but two were the first and the last driver's, which we take for those with a reader of all shares. A run of `66b4e98b2` on the same machines failed none, so a change between the two may be the cause.

**Cause.** It is not traced. The suspects are [bridges](../decisions/gateway/bridges.md), the [later cut of queues](a-slow-spell-has-calls-cut-that-had-time.md), and the hosts. 0.6.0 had [one such stall](five-stalls-were-never-traced.md).

**What would trace it.** Both builds in turn on one set of machines, with the drivers' threads and collections logged, and then a build without bridges.
