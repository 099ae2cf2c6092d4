# An earlier read made TypeScript refuse a new record that had one of its values by chance

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the clients' fixes, before a release.

**How it showed.** A worker had taken the job `{ container: 'C3', to: 'A3', urgent: true }`. Later it appended `{ container: 'C99', to: 'A3' }`, and got a `MappingError` on every try. So did a chat message "ok" after a reply "ok", and an older worker with a shape beside a newer one.

**Cause.** [An attempt to catch copies of earlier reads](a-typescript-copy-lacks-unknown-fields.md) took an equal value for proof of a copy. `write-paths.test.ts` had shown such a refusal, and we had changed its data.

**Fix.** That memory of reads is gone. No threshold can be right, as a copy and a new record can have the very same values.

**Cost.** Copies of earlier reads are not checked, as in 0.4.0.

**Test.** "A new job may have a value of one that was taken earlier" in `edits.test.ts`. `write-paths.test.ts` has its first data again.
