# A write over HTTP drops a stored null that its program does not know

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester who removed one record through each interface.

**How it showed.** Java and TypeScript refused to remove a record with the unknown field `"owner": null`, and HTTP did it. Kotlin stores a null where a missing property would get its default, and Java where a missing list would be empty. So an old script's put turned such a null back into the default.

**Cause.** `LostFields` held that a null has nothing to lose.

**Fix.** A stored null counts as a field, as in both libraries and the leader's guard.

**Cost.** A script that sends a null and later leaves that field out must name it in `knows`.

**Test.** "A null is dropped" in `over-http.test.ts`.
