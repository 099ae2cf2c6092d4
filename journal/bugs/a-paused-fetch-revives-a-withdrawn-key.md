# A gateway that is paused during a fetch brings a withdrawn key back

Reports: none. Harm: security. State: fixed.

**Found by** a tester of the fixes to imports and keys.

**How it showed.** A gateway was stopped while its fetch was under way. A key was withdrawn, and the provider then failed. Once the gateway had woken, the key counted at all gateways.

**Cause.** An answer was dated when it had been read, and an own reading always won.

**Fix.** A reading lies between its request and its answer, and goes through [the same rule](a-clock-set-back-spreads-a-withdrawn-key-to-other-gateways.md) as another gateway's. If two overlap, withdrawals decide, and otherwise the later request.

**Cost.** A key that the provider publishes again may wait four seconds more at a gateway that has just had its keys from another.

**Test.** `JwtAuthenticatorTest.anAnswerThatWasLongOnItsWayRevivesNoKeyThatAnotherGatewaySawGoMeanwhile`, which failed before.
