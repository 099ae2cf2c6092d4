# A copy that set the only field with a hidden scale was refused

Reports: none. Harm: broken promise. State: fixed.

**Found by** the generated test of types.

**How it showed.** A program read 5.000 as an `int`, and put the `Records.with` copy that set it to 2. The put threw, and advised `Records.with`.

**Cause.** A stored record excused a removal only if it still hid something, and this copy no longer did.

**Fix.** Such a copy is counted too.

**Cost.** One more pass over a record that was read with hidden parts.

**Test.** `RandomTypesTest`.
