# Under light load a starved store kept its lead

Reports: T2. Harm: broken promise. State: fixed.

**Found by** a review of the tests that had been changed.

**How it showed.** `StarvedClusterTest.theClusterSettlesWhileAStoreRests` failed in its first form, whose lone writer has a round trip of 10 ms.

**Cause.** A lead moves only while some group is at work. To keep a commit now and then from counting, work had been raised from 48 to 256 bytes between two announcements. A slow but steady writer stays below that.

**Fix.** Work is again over 48 bytes, but in 20 of the last 32 announcements and not in 8. A commit now and then had reached 16.

**Cost.** Work that begins is noticed after 2 s, and not after 0.8 s.

**Test.** `StarvedClusterTest`, with its first latency and spells.
