# A server that starts while the source of its keys is down admits nobody

Reports: K42. Harm: hang. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** The documents said so, and a test expected it.

**Cause.** The key set from a `jwks-url` was kept only in memory.

**Fix.** `FetchedKeys` saves each set that it fetches, with its address and the time. A restarted server uses it while the source fails, until a day after that fetch. A server that has checked no token for a day has no keys to go on with, restarted or not.

**Cost.** A new file in the data folder, `fetched-token-keys`. It may be deleted at any time.

**Test.** `JwtAuthenticatorTest.aNewKeyAtTheAddressIsPickedUpAndOutlastsAnOutage` now restarts during the outage, and expects to be admitted. It used to demand the refusal at that very point, and still demands it of a server with an empty folder or another address.

**Review.** A second person saw the test fail at the restart when the saved keys are not loaded. The changed test is as strict: it keeps the old refusal for an empty folder, and adds those of a withdrawn key and of another address.
