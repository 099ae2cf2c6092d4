# A key's constructor made Java list an entry under another's key

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the clients.

**How it showed.** With a constructor that capitalises the block, `(a, 1)` was listed as `(A, 1)`, and hid that entry in a scan.

**Cause.** A stored key was built into a record, and nothing checked that the record had the same parts.

**Fix.** Listing such a key throws. So does a scan or a local lookup in which two keys are equal by their own `equals`.

**Cost.** One comparison for each part of a listed key.

**Test.** The last two tests of `OwnClassesTest`.
