# A clock that was set back spreads a withdrawn key to other gateways

Reports: none. Harm: security. State: partly fixed.

**Found by** a tester of the first fixes of 0.7.0.

**For users.** If a gateway was down while a key was withdrawn, and starts during an outage of the `jwks-url` with a clock that was set back by less than the age of its saved keys, the key can count again at all gateways until the provider is back. Delete `fetched-token-keys` from its folder before such a start.

**How it showed.** A gateway was down while a key was withdrawn. It started while the provider failed, with its clock two minutes back. A token of that key then committed at all gateways.

**Cause.** [Keys travel with their age](a-withdrawn-key-counts-at-a-gateway-that-was-down.md), but each gateway took that from its wall clock. Keys that seemed saved in the future had the age 0, and beat all others.

**Fix.** A running gateway measures ages on the monotonic clock. Saved keys with a time in the future do not count, so the gateway waits for the provider or another gateway.

**What is left.** Only the wall clock tells how long a gateway was down, and a smaller step back cannot be seen. Letting saved keys lose to those of any running gateway would bring a key back with right clocks, if the running one was cut off and the restarted one had seen the withdrawal. Counting only the keys that both sets have would refuse the new key. A whole fix has gateways save and exchange the keys that they have seen withdrawn.

**Cost.** A lone gateway that starts with its clock set back serves no token until the provider answers.

**Test.** `JwtAuthenticatorTest.keysThatSeemSavedInTheFutureAreNotPassedOnAndLoseToAnyOthers`. `soDoThoseThatOnlySeemYoungerThanTheyAre` is expected to fail. No test sets the clock of a running gateway.
