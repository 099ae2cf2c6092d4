# A request that failed got the status 200 if it accepted events

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the fixes to HTTP and Python, before any release had them.

**How it showed.** A consumer set `Accept: text/event-stream` on its whole session. In an outage its commits, creations and acknowledgements got 200.

**Cause.** The rule that keeps [a browser's watch](a-browsers-watch-ends-for-good-in-an-outage.md) alive applied to every route.

**Fix.** It applies only to the two streams.

**Test.** `HttpTest.noOtherRequestIsToldOfAnOutageWithTheStatus200`.
