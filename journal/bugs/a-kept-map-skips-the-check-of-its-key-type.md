# A map object that had been used once never checked its type of key again

Reports: a tester. Harm: wrong answer. State: fixed.

**Found by** the tester of the TypeScript client and HTTP.

**How it showed.** A map was emptied and refilled with integer keys. A program that had kept its map of strings read it as empty, and its put was confirmed. Java and HTTP did the same.

**Cause.** The map object, and for unopened shares the connection, remembered for good that the check had passed.

**Fix.** No verdict outlives the copy that proved it.

**Cost.** Each transaction that writes blindly to a map or set of an unopened share fetches a sample. In TypeScript its body then starts again.

**Test.** `KeyTypesTest.aMapThatWasRightBecomesWrongWhenItIsRefilledWithAnotherType`, and `key-types.test.ts`.
