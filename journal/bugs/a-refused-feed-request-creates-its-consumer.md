# A feed request that is refused still creates its consumer

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of access.

**How it showed.** A malformed `after` got 400, and `hawser consumers` listed the consumer.

**Cause.** The feed was opened before the position was parsed. `POST /v1/acknowledge` and `hawser changes --after` did the same.

**Fix.** All three check the position first.

**Cost.** One more round trip for each request with a position.

**Test.** `ChangesTest.aPositionThatIsRefusedCreatesNoConsumer`.
