# With several groups, `find` fails while the directory is down

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of several groups.

**How it showed.** The directory lost its majority, and both data groups kept theirs. Commits and fetches passed, and every `find` on a plain index failed.

**Cause.** After each lookup the gateway read the directory afresh, to rule out a new share in a group that it had not asked. It also looked for a moving share only in the group that the directory named.

**Fix.** If the directory fails or takes over 0.3 s, the gateway asks every data group, through its log, for the highest id of any share that it has met. Group 1 also says how many groups there may be, as it does [for a `resolve`](resolve-needs-the-directory.md). If the gateway's copy has all of those, no share that the lookup left out had an object.
Asking all groups the lookup itself was the first plan. It would have missed a confirmed commit that is still only prepared in a share which that leader has not heard of.

A lookup that is turned back asks the sources of its moving shares whether they still serve them, and tries once more.

Two more requests had the same need. A search of the history asked for a list of shares that it never used, and now asks only for the groups' times. And `create` of an existing share failed after a move whose end the directory had missed. Its source and its target now [vouch](create-needs-the-directory.md) together, since a ticket to delete it would be noted in one of the two.

**Cost.** `AskExtent` and `Extent` between servers are new in version 9. Without the directory a lookup takes 0.3 s longer, and needs every data group. It still needs the directory in the cases in which a `resolve` does.

**Test.** `FindBesideAnOutageTest.itAnswersWhileTheDirectoryIsDown` failed before the fix. `theGroupsDoNotVouchForAGatewayThatLacksAShareOrAGroup` and `LateOrdersTest.norByItsNewGroupToAGatewayThatTakesItForStillMoving` hold the conditions. `RequestsInEveryStateTest` makes twelve kinds of request in five states, and found the failure of `create`.
