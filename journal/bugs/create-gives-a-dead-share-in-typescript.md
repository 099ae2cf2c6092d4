# `create` returns a share that is known to be deleted, in TypeScript

Reports: K11. Harm: wrong answer. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** A caller that got `ShareDeletedError` and called `create` was given the dead share.

**Cause.** The denial comes before the gateway's notice, and the view still had the share.

**Fix.** Such a call ends only when the notice has closed the share, or closes it at its deadline. An open also waits for a fresh view now, and starts again if the notice follows the frame that ended it.

**Cost.** The error comes up to a frame later.

**Test.** `deleted-share.test.ts`, "a caller that is told of a deletion gets a new share" and "creating a share that is open here, but has been deleted", which failed before the fix. The report had no reproduction for TypeScript.

**Review.** A second person read the change beside Java's, and found no fault.
