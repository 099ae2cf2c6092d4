# Half a surrogate pair is changed in silence, in TypeScript

Reports: T13. Harm: lost data. State: fixed.

**Found by** the reviewer of the TypeScript client.

**How it showed.** A value was read back with a replacement character, two fields became one, and opening one share threw another out of the view.

**Cause.** Only keys were checked. `TextEncoder` replaces half a pair without a word.

**Fix.** The one function that encodes text throws a `TypeError`. Requests are encoded before they are kept, and `open` and tokens are checked first, so nothing that cannot be encoded waits for a later session. A label only loses the half pair.

**Cost.** Programs that stored such text now get an error. An index leaves out an entry whose attribute is such a text, and lists it as unreadable.

**Test.** `transactions.test.ts`, "half a surrogate pair is refused", which failed before the fix. Its first reproduction is gone.

**Review.** A second person read the change and ran the first reproduction again, and found no fault.
