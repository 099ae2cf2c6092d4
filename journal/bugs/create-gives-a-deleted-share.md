# `create` returns a share that the process knows to be deleted

Reports: K11. Harm: wrong answer. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** A transaction threw `ShareDeletedException`, and the `create` that followed gave the dead share.

**Cause.** The denial came before the gateway's notice, and the view heard only the notice.

**Fix.** The call ends once the notice has closed the share. At its deadline it closes the share itself.

**Cost.** The exception comes up to a frame later.

**Test.** `DeletedShareAnswersTest.aCreateAfterATransactionHasMetTheDeletionGivesANewShare`, the first reproduction, which failed before the fix. The audit's pilots now demand that a share is deleted once a visit has met its deletion.

**Review.** A second person found that a `create` could still give the dead share if the process had not yet had the notice. It now [waits for a fresh view](a-second-open-is-stale-in-java.md).
