# Two identities can share the short owner of ids from 0.3.0

Reports: K37. Harm: security. State: fixed.

**Found by** a review of the journal.

**How it showed.** Two identities whose hashes agree in 31 bits can use and resolve each other's ids from before 0.4.0. In any cluster and at any time, a client of one's own making could use both its numbers, and so take two of a leader's rations.

**Cause.** `Identity.owns` accepted the first 31 bits of the number, [which is all that 0.3.0 put into an id](../decisions/host/owners-of-ids.md).

**What we tried first.** Release 0.5.0 kept the short form, so that ids stored under 0.3.0 would go on working. It counted only in an id that was born before a time in the directory, an hour after the switch to version 9. A second reader found that a forged client chooses its ids' births, which took a further rule: no attempt under such an id that is over a day old. Both harms then still lasted for a day after an upgrade.

**Fix.** Nothing in such an id tells two identities apart, so it can be given to both or to neither. It now belongs to neither: nobody can run it, and only `admin:*` can resolve it. That deleted the second branch of `Identity.owns`, the rule of a day, two methods of every session, and the giving of the order that noted the time. The directory still reads and writes the number, and still applies that order, as logs and servers of 0.5.0 have both.

**Cost.** Whoever comes straight from 0.3.0 with security resolves unknown outcomes first, or has an operator do it. Ids from 0.4.0 and 0.5.0 have whole owners.

**Test.** `AccessTest.onlyAnOperatorResolvesAnIdWithAShortOwner` and `nobodyRunsAnIdWithAShortOwner`. `DataFolderTest.theEndOfShortOwnersThatAnEarlierReleaseNotedOrLeftOutStaysReadable` starts on both stored forms.
