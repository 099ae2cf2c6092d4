# One cut path makes two servers say that they do not serve

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester, as a lead.

**How it showed.** With the path between two of three servers cut, `/serving` answered 503 on both, though their gateways served every share by way of the third.

**Cause.** Each had a replica that was cut off from its leader, and so was not ready. `/serving` made an exception only for a lost group.

**Fix.** It also answers 200 while the gateway is ready and goes round a cut path. `/ready` is as before.

**Cost.** None.

**Test.** `PartialCutTest.serversAtBothEndsOfACutPathSayThatTheyServe`.
