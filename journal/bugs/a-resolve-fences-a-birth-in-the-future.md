# Resolving a forged id can move cluster time forward

Reports: none. Harm: security. State: fixed.

**Found by** the simulation, in seeds 6500640, 1100000879, 1100003084 and 1100003958.

**How it showed.** Cluster time leapt by 2 s and by 23 s when groups were added. No client may move a clock. No data was wrong.

**Cause.** A faulty client had committed under an id that claimed a later birth, which groups allow by up to a minute, and had then resolved it. Such an id is not fenced until its birth has passed, but the groups are [asked for a commit](resolve-needs-the-directory.md) meanwhile.
Once that was found, the answer waited for a time round, and the inquiry went on asking the other groups for their fences. So group 1 had a fence in the future. The directory takes over group 1's highest fence when it adds groups, and takes that for a time which some clock has reached.

**Fix.** An inquiry that has its outcome asks no group any more.

**Cost.** None.

**Test.** `IdsBesideALostGroupTest.resolvingACommitWhoseIdClaimsALaterBirthMovesNoClock` failed before the fix, with a leap of 46 s. The seeds pass.

**Review.** A tester ran the case on real servers, once. A raw client committed under an id that was born 50 s ahead, a restarted gateway resolved it while three of five stores were paused, and a group was added. With the old `Resolver` cluster time leapt by 27 s, and with the fix it did not. Nor did it without the pause, or for an unused id of that kind, which resolved as unknown. By reading, every other fence that a resolve or an adoption asks for comes after a check of the birth.
