# A request on a kept HTTP connection hangs when its token has ended

Reports: none. Harm: hang. State: fixed.

**Found by** a tester, as a lead.

**How it showed.** For two seconds after a token had expired or been revoked, a request on a kept connection waited 10 s and got 503 in place of 401.

**Cause.** The connection's inner client was used again while it called itself connected, which it does for two seconds after losing its session. It then took the refusals of its token for a passing fault.

**Fix.** Before each request, the gateway's end of that session checks its token. If the session has ended, the request gets a new client, whose refusal is 401. A token that ends during a request still gives 503 at the deadline, as a commit may be on its way.

**Cost.** One more check of the token for each request, on the same thread. A session makes it for every packet anyway.

**Test.** `AccessChangesTest.aKeptConnectionOfHttpIsRefusedAsSoonAsItsTokenHasEnded`. Both its cases failed without the fix.
