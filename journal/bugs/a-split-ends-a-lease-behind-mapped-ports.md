# An uneven split ends the lease of a holder behind mapped ports

Reports: none. Harm: broken promise. State: open.

**Found by** the tester of the record.

**How it shows.** Two of five stores were cut off for 22 s. Of 16 Java holders that reached every gateway under a mapped port, five lost a lease of 10 s, and were fenced.

**Cause.** A gateway names those that it does not hear by their advertised addresses. Both clients [repeat their words](a-split-of-the-servers-ends-a-live-holders-lease.md) only to those of their own addresses that are named, and so to none.

**Fix.** None has been tried. A client could also repeat its words to each given address that the cluster does not advertise.

**Test.** The last case of `routes.test.ts` is expected to fail. The Java client has no such test.

**For users.** If the servers split unevenly, a running holder that reaches the gateways only under other addresses than they advertise can lose its leases on the larger side.
