# Tests that the leader's term changed

| Test | Change | Second reading |
|---|---|---|
| `PledgesTest.anUndecidedAttemptStillHoldsItsShare` | It prepared an attempt behind its leader's back, which [an invariant](../decisions/store/leaders-term.md) now forbids. It starts a new leader on that state instead | As strict. Both assertions are unchanged, and it fails if a pledge ignores undecided attempts |
| `LargeAnswersTest` | It passes the shipped sizes to the constructor | Not needed: no assertion changed |
