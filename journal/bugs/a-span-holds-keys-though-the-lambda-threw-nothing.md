# A span held keys though the lambda had thrown nothing

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of a customer's service.

**How it showed.** An old program deleted an entry with a newer field, which the library rejected after the lambda had returned. The span's exception named the key, its outcome was `threw`, and it had no id.

**Cause.** Whatever ended a call was taken for the lambda's own exception.

**Fix.** Only the very exception that the last run threw is recorded. Any other gives the outcome `failed` and its class. Both have the id once the body has run.

**Test.** `HawserTracingTest.whatTheLibraryThrowsAfterTheBodyHasReturnedNamesNoKey`.
