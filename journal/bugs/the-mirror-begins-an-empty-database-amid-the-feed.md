# The PostgreSQL mirror begins an empty database amid the feed

Reports: issue 78. Harm: wrong answer. State: open.

**Found by** the tester of the clients, by reading.

**How it showed.** With a new database and its old consumer, the mirror began at the acknowledged position, and said nothing of the earlier moves.

**Cause.** An empty database takes the consumer's position as its first.

**What is left.** The mirror cannot tell a consumer that has served another database from one that was created for this one, by an operator or by a run that was killed at once. A refusal would stop those too.

**For users.** The example mirror gives an empty database only the moves after its consumer's position. Remove the consumer `mirror` first, so that it begins at the oldest commit.

**Test.** `MirrorTest.anEmptyDatabaseGetsTheMovesThatTheConsumerHasAcknowledgedOrIsRefused` is expected to fail.
