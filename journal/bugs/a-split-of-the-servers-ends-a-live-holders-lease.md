# A split of the servers ends the lease of a holder that reaches every gateway

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the record.

**How it showed.** Six stores with two groups were split in half, so that nothing could commit. A connected holder had a lease in each group, and lost the one on the other side from its gateway.

**Cause.** A holder spoke only to its own gateway, and had no reason to move, as each side lacked one of its shares. The other side counted silence, since a gateway there let processes in.

**Fix.** A gateway that lacks the majority of the stores no longer counts as listening. That mends the first case, for old clients too.

It does not mend an uneven split. The side that commits must end a dead holder's lease, and can tell a live one only by hearing it. So a gateway that cannot pass a word on names the gateways that it does not hear, and both clients repeat their words to those. No message is new.

**What we did not do.** The gateway could send the holder away. But it does not know whether any other is better off, so holders would dial in circles and lose their views.

**Cost.** While no gateway has a majority, a dead holder's lease lasts, as in any outage. Nobody could take it meanwhile. While a lease's group is out of reach, its holder keeps a session with each gateway that is out of touch, and dials a dead one with each word, at most four times a second.

**Test.** `LeasesInASplitTest`, all of which failed before the fix, and `routes.test.ts`. One case has the holder die during the split.
