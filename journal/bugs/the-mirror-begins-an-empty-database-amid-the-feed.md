# The PostgreSQL mirror begins an empty database amid the feed

Reports: issue 78. Harm: wrong answer. State: fixed.

**Found by** the tester of the clients, by reading.

**How it showed.** With a new database and its old consumer, the mirror began at the acknowledged position, and said nothing of the earlier moves.

**Cause.** An empty database took the consumer's position as its first.

**Fix.** A mirror whose database has no tables removes a consumer that it finds, and creates it anew, at the oldest commit. So it need not know whom that consumer has served. A mirror of another database that shares the consumer loses nothing, as it goes by its own position.

**Cost.** One query at each start.

**Test.** `MirrorTest.anEmptyDatabaseGetsTheMovesThatTheConsumerHasAcknowledged`.
