# Each gateway fetches the key set every second, even when told to wait

Reports: issue 61. Harm: broken promise. State: fixed.

**Found by** a review of what Hawser relies on.

**How it showed.** An idle gateway made 20 requests in 20 s, though each answer was 429 with `Retry-After: 60`.

**Cause.** The library's fetcher showed no status or header.

**Fix.** A gateway rests for as long as it is told, up to five minutes, and for 10 s after a 429 that names no time. A provider that sets no limit is still asked each second. Obeying its `Cache-Control` would let a withdrawn key work for hours, where the manual promises two seconds.

**Cost.** During a rest, a new or withdrawn key goes unnoticed, and `status` says so.

**Test.** `JwtAuthenticatorTest.aProviderThatLimitsItsRateIsLeftAlone`.
