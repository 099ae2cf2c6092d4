# A stall of a second let a page's delete overtake its put

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the clients' fixes. No release had it.

**How it showed.** A page added a row to an empty range and removed it without waiting, while its uplink hung for a second. Both committed, and the row stayed.

**Cause.** A call gave up [its place among the writers of a key](a-later-typescript-write-overtakes-a-put.md) whenever its glimpse was late. That was meant for [a lost group](an-append-to-a-lost-group-blocks-writes-to-healthy-shares.md) or a doubt.

**Fix.** Beside a late glimpse, the client asks the same leader for nothing. While that gets no reply either, the call keeps its place. It gives the place up at a refusal, or if the glimpse is still missing 250 ms and four round trips after the answer.

An add held no place at all, so a later `set` of its counter overtook it. Now only other adds do.

**Cost.** Up to four small requests a second for each share with a late glimpse. A doubt holds later calls up twice as long, and a group that has just failed until the gateway has noticed that.

**Test.** "But calls keep their order while all answers stall" in `lost-group.test.ts`, and the tests around it.
