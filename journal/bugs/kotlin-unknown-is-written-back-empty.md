# Kotlin's `Unknown` object is written back empty

Reports: C4. Harm: lost data. State: fixed.

**Found by** the reviewer of the Java client.

**How it showed.** An old program polled a job of a kind that it lacked, and appended it again. The job was gone.

**Cause.** Hidden fields are kept by instance, and an object has only one.

**Fix.** A `data object Unknown` is read as a new instance each time, which equals the others and carries its own value. A plain `object` throws if it is written anywhere but over a stored unknown.

**Cost.** `===` no longer holds for a `data object` named `Unknown` that was read.

**Test.** `UnknownChoiceTest`, which failed before the fix. It extends the first reproduction.

**Review.** A second person read the change and ran the first reproduction again, and found no fault.
