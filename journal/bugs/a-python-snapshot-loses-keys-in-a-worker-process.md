# A Python snapshot that is sent to a worker process says that its keys are absent

Reports: issue 77. Harm: wrong answer. State: fixed.

**Found by** the tester of public reports. `get` returned `None` for all 100 entries of an unpickled snapshot.

**Cause.** A key's bucket follows from its hash, which Python salts anew in each process.

**Fix.** Unpickling sorts the entries into buckets again.

**Cost.** One pass over the entries.

**Test.** `test_faults.py`, `test_a_pickled_snapshot_keeps_its_keys`.
