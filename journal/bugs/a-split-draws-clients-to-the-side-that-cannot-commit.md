# An uneven split draws clients to the side that cannot commit

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of the record.

**How it shows.** Two of five stores, with the majorities of two of three groups, were cut off. Java and TypeScript clients had a share of each group open, and reached every gateway. All their writes to the healthy group were refused, while a client that was pinned to the large side committed.

**Cause.** `RouteChooser` compares gateways only by how many of the open shares they lack. A pulse does not say that its gateway lacks the majority of the stores, and so can commit nothing. A client therefore moves to the small side if that has more of its shares, and stays there if it has as many.

**A second bug follows the move.** Running holders that changed sides lost their leases on the large side, and were fenced. Those that began on the small side kept them. We have not traced why, and no test shows it yet. With three stores and two groups, `LeasesInASplitTest.aHolderThatChangesSidesKeepsItsLeaseOnTheSideThatItLeft` passes.

**Fix.** A leader that lacks its keepers says so, and a pulse counts the shares that take no commits for that reason. Both clients prefer the gateway at which more of their shares take commits, and among equals the one at which more can be watched.
So a process that reaches both sides goes to the large one, if any of its shares is there, and no holder is drawn to the small one. The price is the views that only the small side can serve, also for a process that only watches. Clients of 0.5.0 choose as before.
The lost leases were not traced, as the move that led to them no longer happens.

**Test.** `LeasesInASplitTest.aProcessThatReachesBothSidesCommitsOnTheLargeOne`. The TypeScript client has the same rule, and no test of it.
