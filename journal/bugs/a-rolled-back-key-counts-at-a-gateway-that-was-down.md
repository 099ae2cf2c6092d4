# After a rotation is rolled back, a gateway that was down accepts the withdrawn key

Reports: none. Harm: security. State: fixed.

**Found by** a tester of the fixes to imports and keys.

**How it showed.** The provider went to a new key and back, while one gateway was down for the second step. It then failed, and all gateways restarted. That gateway took tokens of the withdrawn key.

**Cause.** Each of two saved sets had a key that the other had seen withdrawn. [That proves neither newer](a-clock-set-back-spreads-a-withdrawn-key-to-other-gateways.md), so each gateway kept its own.

**Fix.** Neither of the disputed keys counts then. A set whose age a running gateway has measured still wins such a dispute.

**Cost.** In that case the right key is refused too, at all gateways, until the provider is back.

**Test.** `KeyReadingTest.ofTwoSavedSetsThatEachHaveAKeyWhichTheOtherSawGoNeitherKeyCounts`, which failed without the fix.
