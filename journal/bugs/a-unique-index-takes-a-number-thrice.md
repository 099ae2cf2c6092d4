# A unique index takes 5, the decimal 5 and 5.00 as three values

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a review of the documented limits.

**Cause.** Indexes compared the stored bytes.

**Fix.** `NormalForm` gives each number one form. A decimal equals the double that is printed as it, so 0.1 from TypeScript finds 0.10 from Java. Local indexes follow the same rule.

**Upgrade.** Indexes are built in memory, so nothing stored changes. The rule does not wait for the cluster's version: only the leader judges a value, and replicas apply its logged verdict. A switch would have made every replica build its indexes again under load. What an old leader lets in is an older duplicate, which stays, and which `status` names after the upgrade.

**Test.** `SoughtValuesTest.aNumberIsOneValueWhateverItsTypeAndScale`.
