# A clock that was set back spreads a withdrawn key to other gateways

Reports: none. Harm: security. State: fixed.

**Found by** a tester of the first fixes of 0.7.0.

**How it showed.** A gateway was down while a key was withdrawn. It started while the provider failed, with its clock two minutes back. A token of that key then committed at all gateways.

**Cause.** [Keys travel with their age](a-withdrawn-key-counts-at-a-gateway-that-was-down.md), and only the wall clock tells how long a gateway was down. A first fix refused keys that seemed saved in the future, which missed every smaller step back.

**Fix.** The age of saved keys no longer says which of two sets is newer. `KeyReading` decides in this order:

1. Ages that were measured on monotonic clocks.
2. Withdrawals. Each set is saved and sent with the digests of the keys that earlier sets had and it lacks. A set that has such a key is the older one.
3. If neither proves anything, saved keys replace only those whose hour is over.

The wall clock still ends the hour of saved keys, as nothing else can.

| Option | Verdict |
|---|---|
| Saved keys always lose | It revives a key if the running gateway was cut off, and the restarted one had seen the withdrawal |
| Only the keys that both sets have | One stale gateway would make all refuse the new key |
| A list of earlier sets, which also orders additions | A set can return, when a key is added and withdrawn. The list would then revive that key |
| **Withdrawn keys** | Chosen. At worst, a key that the provider has published again waits until that is back |

A gateway can tell only of a withdrawal if it, or one that it has asked, once had the key. If all those are down, and the others have restarted since their last fetch, a stale gateway keeps its own saved keys. It passes them to no gateway that has keys in use.

**Cost.** The saved key set has one more member, with at most 256 digests, which 0.6.0 passes over. A gateway hashes its keys once a second, off the way of requests. If all gateways restart during an outage, one that has missed a mere addition does not learn it from the others. A lone gateway that starts with its clock before its last fetch serves no token until the provider answers.

**Test.** `JwtAuthenticatorTest.soDoThoseThatOnlySeemYoungerThanTheyAre` and `aWithdrawalOutlastsARestartAndBeatsKeysThatSeemYounger`, and the generated `KeyReadingTest`. All three failed when sets were compared by their ages alone.
