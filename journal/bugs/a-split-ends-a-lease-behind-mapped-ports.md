# An uneven split ends the lease of a holder behind mapped ports

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the record.

**How it shows.** Two of five stores were cut off for 22 s. Of 16 Java holders that reached every gateway under a mapped port, five lost a lease of 10 s, and were fenced.

**Cause.** A gateway names those that it does not hear by their advertised addresses. Both clients [repeat their words](a-split-of-the-servers-ends-a-live-holders-lease.md) only to those of their own addresses that are named, and so to none.

**Fix.** An address that the cluster does not advertise may lead to any gateway. So while a gateway is named whose address they were not given, both clients also repeat their words to all such addresses that they have.

**Cost.** Such a holder has a session with each of its addresses while its gateway misses another and it lacks something, and not only with the far ones.

**Test.** The last case of `routes.test.ts`, which was expected to fail, and `AddressesBehindMappedPortsTest` for Java. The run on real servers has not been repeated.
