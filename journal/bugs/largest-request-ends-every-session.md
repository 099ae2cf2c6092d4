# A request of the largest size ends every session that repeats it

Reports: C14 T12. Harm: hang. State: fixed.

**Found by** the reviewer of the Java client, and by the reviewer of the TypeScript client.

**How it showed.** An open of 250,001 names, or a commit of 249,999 writes on a share that had moved, made the connection useless.

**Cause.** The gateway counts every list item, and the clients did not.

**Fix.** A commit counts two items for each share. In both clients, a call with too many or too long names fails before it is sent.

**Cost.** The largest commit is smaller by one item for each share.

**Test.** `OutcomesTest.theListOfGroupsCountsAmongWhatAGatewayDecodes` and `ViewsTest.namesThatCannotBeSentAsTheyAreFailTheirCallAlone`, which failed before the fix. The first reproduction no longer shows it.

**Review.** A second person found that TypeScript had no limit on the bytes of names, and none on their number in `create`, which asks the directory before it counts shares. A `create` of 250,001 names ran until its deadline. Such calls are now refused as `tooLarge`.
"names that no gateway would take fail their call alone" in `transactions.test.ts` failed before.
