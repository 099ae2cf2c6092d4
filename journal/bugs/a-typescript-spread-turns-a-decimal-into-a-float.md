# A spread in TypeScript turns a decimal into a float

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the TypeScript client.

**How it showed.** A page read a record from a snapshot, and put a spread of it under a new key. Its decimal 12.50 was stored as a float, on which Java threw, and a stored null was dropped.

**Cause.** The stored forms lay in the record's mark, which a spread took along only once the shape was outdated.

**Fix.** The forms have a symbol of their own, which a spread always takes along if the record was read with a shape. We kept it apart from the mark, so that the rules on unknown fields judge a spread as before.

**Cost.** A record with a stored null, or with a decimal that is read as a number, is no longer deeply equal to a plain object. Other records have no such symbol.

**Test.** "A spread of a snapshot's record" and "generated numbers" in `stored-forms.test.ts`.
