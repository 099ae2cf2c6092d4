# A continuous backup stops after a recovery has lost its consumer

Reports: none. Harm: broken promise. State: fixed.

**Found by** the author of the change that caused it. No release had it.

**How it showed.** After a rollback, or a recovery that lost the consumer, `backup --follow` ended until an operator had created the consumer. So did a folder that had been moved.

**Cause.** The rule that [opening a feed creates no consumer](a-lost-consumer-starts-anew.md) was applied to the backup too.

**Fix.** The backup creates its consumer whenever that is missing. The rule protects a program whose only position is the consumer's. The backup never reads from that: it reads from the position in its folder, which the cluster refuses after a loss, a rollback or an expiry. It then reports the gap, takes a new base, and refuses to restore the moments in between. Its consumer only holds the history back. So the refusal prevented no silent gap, and left a cluster without a backup just after a disaster.

**Cost.** An operator who removes the consumer for good must stop the backup too.

**Test.** `RecoverTest` and `ContinuousBackupTest.aRollbackBetweenTheBaseAndItsFirstLogLeavesAGap` again demand that the backup goes on by itself, with a new base. The second failed in that form while the refusal existed.
