# A put over HTTP drops the fields that its program does not know

Reports: none. Harm: lost data. State: open.

**Found by** a review of [the limits in the manual](../limits-of-the-promises.md).

**For users.** A `put` over HTTP deletes the stored fields that its value lacks, with no error, so send back those that you do not know.

**How it shows.** A newer program stores a container with a hazard class. A script builds the container from the two fields that it knows, and puts it. The answer is 200, and the hazard class is gone. A condition on the version does not help, as the script has read the latest one. The manual says that a `put` replaces the whole object, but it also promises that HTTP keeps the same promises, among them that such a write throws.

**Cause.** `CommitRequest` makes a plain `Change.Put`, as `overwrite` does in the libraries.

**Why it is open.** That very request is the documented way to remove a field over HTTP, so no rule can tell the two apart. A fix must refuse both with 409, and add an `overwrite`. The leader already has the guard for that. But every script that leaves out an optional field would stop at the upgrade of the servers, which is not in its author's hands. No fix has been tried, as it belongs in a second version of the HTTP interface.

**Test.** "A put that lacks a stored field keeps it, or is refused" in `over-http.test.ts` is expected to fail.
