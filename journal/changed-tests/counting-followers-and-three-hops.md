# Tests changed for the followers' count and for three hops

These are the verdicts of a second reader, who wrote none of the changes.

| Test | Change | As strict? |
|---|---|---|
| `FollowersFeedTest.aFollowerFeedsNothingThatIsNotKnownToBeCommitted` | It now loses the leader's words first, as a follower with a word may rightly be ahead | Yes. `CountingFollowersTest` has the rule with words |
| `FollowersFeedTest`, the count of rewinds | One change of source, where it allowed two | Stricter |
| `TurnsTest`: `aYoungerTurnInOneGroupRunsItsCourse`, `repeatingARequestWinsNoSecondLease`, `aHolderWhoseGatewayHasStalled…` | One turn is used first, since a new leader's first lease is a tick longer | Yes from the second turn on. Nothing bounded the first any more, so `aNewLeadersFirstHolderDelaysTheNextOnlyByItsLeaseAndATick` was added |
| `TurnsTest.turnsComeOldestFirst…`, `BatcherTest`, `RaftTest`, `ShortcutTest` | They follow changed signatures | Yes, no assertion changed |
| `Storm` | Half of its proposals have words. The two older kinds of notice get a quarter each, and had a half | Yes, it covers one kind more |
| `LoopLoadTest` | It has the new thresholds | Yes |
| `NettyMeshTest.aStuckMailboxDropsWhatDoesNotFit` | The loop is blocked by a task that goes first, which the messages could otherwise pass | Yes |
| `Scenario` | It also takes `FedBy` as a sign that a feed's sender need not lead | Yes, it judges nothing |
| `HostileMessages` | It also draws `KeepUp` | Stricter |
