# An uneven split draws clients to the side that cannot commit

Reports: none. Harm: broken promise. State: open.

**Found by** the tester of the record.

**How it shows.** Two of five stores, with the majorities of two of three groups, were cut off. Java and TypeScript clients had a share of each group open, and reached every gateway. All their writes to the healthy group were refused, while a client that was pinned to the large side committed.

**Cause.** `RouteChooser` compares gateways only by how many of the open shares they lack. A pulse does not say that its gateway lacks the majority of the stores, and so can commit nothing. A client therefore moves to the small side if that has more of its shares, and stays there if it has as many.

**A second bug follows the move.** Running holders that changed sides lost their leases on the large side, and were fenced. Those that began on the small side kept them. We have not traced why, and no test shows it yet. With three stores and two groups, `LeasesInASplitTest.aHolderThatChangesSidesKeepsItsLeaseOnTheSideThatItLeft` passes.

**Fix.** None has been tried. To tell the client would change the protocol. To send it away would cost it the views that only the small side can serve.

**Test.** `LeasesInASplitTest.aProcessThatReachesBothSidesCommitsOnTheLargeOne` is expected to fail. It shows the client that stays.

**For users.** While the servers are split unevenly, a client that reaches both sides may use a gateway on the smaller one, which refuses its commits even to shares whose group is well, and a holder that moves there can lose its leases on the larger side.
