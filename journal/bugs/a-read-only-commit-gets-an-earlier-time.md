# A commit that only reads gets an earlier time than one that returned before it began

Reports: a tester. Harm: broken promise. State: open.

**For users.** A transaction that only reads returns current values, but its commit's time can be earlier than that of a commit before it.

**Found by** the tester of a Java service.

**How it showed.** One connection committed a write. Another then read a different share, and got the earlier time in 99 of 100 pairs.

**Cause.** `Voter.onReadOnly` answers with the time of the attempt's snapshot.

**What a fix takes.** It has not been built.

- The gateway must learn a time round before it sends the check, and pass that time on in a new form of `Check`. Each group must reach that time before it validates, and vote with it. A sole group can vote with its last time.
- Groups cannot simply vote with their own last times. The gateway takes the highest, and at that time the reads in another group may no longer hold.
- The gateway must hurry a frame for the new time, as the client waits until its view holds the commit. A read would then wait for the groups of all its process's open shares.

**Test.** `TimeOfAReadTest` is expected to fail.
