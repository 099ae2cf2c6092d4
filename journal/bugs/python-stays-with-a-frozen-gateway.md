# Python stays with a frozen gateway

Reports: none. Harm: broken promise. State: fixed.

**Found by** [the last check of the promises](../runs/0.6.0/checking-the-promises-14.md). Two calls ended as `Unavailable`, while their gateway was frozen for five seconds.

**Cause.** The package bore five seconds of silence.

**Fix.** When a request has been silent for half a second, or the watch for one and a half, the package asks that gateway for an id. If the answer is late, it asks another too, and moves if that is over twice as quick. See [a gateway's own answer](../decisions/host/pythons-verdicts.md).

**Cost.** A thread for each connection that has several addresses. With one address, five seconds remain.

**Test.** `test_faults.py`, `test_a_frozen_gateway_is_left_without_a_timeout`.
