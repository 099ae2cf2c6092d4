# A guard over HTTP on a reference was always false

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the fixes to values. 0.6.0 has it too.

**How it showed.** An update whose `onlyIf` had the very `$ref` that had been put was aborted as `GUARD_FAILED`. It passed only with the `generation` that a read adds.

**Cause.** A reference without a generation means the share that has its name now. Puts, patches and lookups resolved that, and conditions did not.

**Fix.** An update's conditions are resolved as its patch is. Those are all the places at which a request has a value.

**Cost.** Each run of an update copies its conditions twice more, which we did not time. A condition that refers to no share now gets a 404, as a put does.

**Test.** `test_a_guard_takes_a_reference_as_a_put_does` in `over_http.py` failed before.
