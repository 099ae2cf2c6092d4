# A withdrawn signing key counts again at a gateway that was down

Reports: issue 78. Harm: security. State: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A key left the `jwks-url` while one gateway was down. That restarted while the provider answered 503, and took a commit with a token of the key. The other gateways refused it.

**Cause.** A gateway goes on with its saved keys for an hour after their fetch, and gateways told each other nothing of keys.

**Fix.** A gateway that cannot fetch the keys asks the others, and takes and saves the newest set from the same address. Keys travel with their age, to which the round trip is added, so the gateways' clocks need not agree. One that is [set back](a-clock-set-back-spreads-a-withdrawn-key-to-other-gateways.md) is another matter. Saved keys count only once all other gateways have answered, or have had three seconds. One that is silent is asked until it answers. This also reaches a running gateway that alone is cut off from the provider, and one with an empty folder.

A withdrawal that only stopped gateways have seen is like one that none has seen: the last keys count until one of those or the provider is back, for at most the hour.

**Cost.** Two new messages, from version 12, which are sent only while fetches fail. A gateway that starts while both the provider and another gateway are down serves three seconds later.

**Test.** `WithdrawnKeyTest`, and `JwtAuthenticatorTest.aNewKeyAtTheAddressIsPickedUpAndOutlastsAnOutage`.
