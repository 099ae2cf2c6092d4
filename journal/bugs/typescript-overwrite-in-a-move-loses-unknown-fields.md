# In TypeScript, a moved record loses its unknown fields if `overwrite` fills its old key

Reports: 51. Harm: lost data. State: fixed.

**Found by** looking for the sibling of the same bug in Java.

**How it showed.** A transaction overwrote an entry of a map or a list, and put a rebuilt copy of the former one elsewhere. It committed without the field that the program did not know.

**Cause.** `overwrite` did not note what it removed. `poll` did, in either order, and two guards on one field both count, so Java's other two bugs have no sibling here.

**Fix.** Every write that takes an object or a field from its key now passes `Edits.remove`.

**Cost.** An `overwrite` reads its key if its transaction also puts a built object, as a `delete` does.

**Test.** "A rebuilt record is refused before and after the write that removes its original" in `write-paths.test.ts`.
