# A browser's watch and feed end for good in an outage

Reports: issue 77. Harm: broken promise. State: fixed.

**Found by** the tester of public reports. Chromium closed both streams, and no later commit arrived.

**Cause.** An `EventSource` gives up at any status but 200, and the gateway answered 503.

**Fix.** A request that accepts only `text/event-stream` gets 200 and an `error` event for a 429 or a 5xx.

**Cost.** None. A proxy's own 502 still ends an `EventSource`.

**Test.** `HttpTest.anEventSourceIsToldOfAnOutageInAStreamThatItWillBeginAgain`.
