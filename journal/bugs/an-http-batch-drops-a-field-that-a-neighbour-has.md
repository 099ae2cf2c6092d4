# An HTTP commit drops a field that another of its entries also has

Reports: none. Harm: lost data. State: fixed.

**Found by** the tester of the clients.

**How it shows.** Two boxes both store `hazard: 3`. One commit puts the first without it and the second with it. The answer is 200 and not 400, and the first has lost its hazard. Release 0.4.0 has no check at all, so this is a gap in [an earlier fix](an-http-put-drops-unknown-fields.md).

**Cause.** `LostFields.firstOf` balances equal fields only within one object. Any equal field elsewhere in the request passes for a move, and excuses any number of losses.

**The same kind.** A field was also dropped by a plain move, by a swap, when a commit put one key twice, and when a `$map` of records came back as a plain object. Deletes were never checked.

**Fix.** Fields are no longer traced through a commit. A removal needs their names, or an equal copy of the whole record, and each value excuses one removal. [The design](../decisions/host/http-resends.md#unknown-fields) has the rule and its costs.

**Test.** The table of removals in `over-http.test.ts`, with conditions and without, and its races.
