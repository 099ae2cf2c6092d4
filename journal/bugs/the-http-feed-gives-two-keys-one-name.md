# The HTTP feed gives two different keys the same text

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of public reports.

**How it showed.** The tuples `["a, b","c"]` and `["a","b, c"]` were both `"[a, b, c]"`, so a copy that followed the feed lost an entry.

**Cause.** Typed lines had the key's text for people. `FeedChange.key()`, `hawser get` and the mirror had the same text.

**Fix.** Typed lines have the typed key, as an export does. The text quotes a part that could pass for several.

**Cost.** A reader of typed lines whose keys are no strings must change.

**Test.** `ChangesTest.everyKeyHasATextOfItsOwnAndATypedLineHasItAsItWasStored` draws 2,000 keys.
