# An HTTP commit drops a field that another of its entries also has

Reports: none. Harm: lost data. State: open.

**Found by** the tester of the clients.

**For users.** An HTTP `put` that lacks a stored field drops it with no error, if another value of the same commit has that field with the same value.

**How it shows.** Two boxes both store `hazard: 3`. One commit puts the first without it and the second with it. The answer is 200 and not 400, and the first has lost its hazard. Release 0.4.0 has no check at all, so this is a gap in [an earlier fix](an-http-put-drops-unknown-fields.md).

**Cause.** `LostFields.firstOf` balances equal fields only within one object. Any equal field elsewhere in the request passes for a move, and excuses any number of losses.

**Fix.** None has been tried. The balance must be taken over all objects that the commit replaces or deletes, without keeping them all in memory.

**Not confirmed.** The tester also saw, once each and without a control, a field dropped when a commit put one key twice, when a `$map` of records came back as a plain object, when a plain value replaced a record, and in a swap whose other record had a field of the same name.

**Test.** The last test of `over-http.test.ts` is expected to fail.
