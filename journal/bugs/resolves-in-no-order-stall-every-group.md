# A token without rights stalls every group with resolves

Reports: X5. Harm: security. State: fixed.

**Found by** the reviewer of security.

**How it showed.** 61,000 resolves of one origin, with births in no order that all passed the blocks' filters, gave writers in all groups gaps of 2.2 s, and growing.

**Cause.** Each search decoded every block of the origin.

**Fix.** Once sixteen neighbouring blocks have been decoded in vain for as long as sorting takes, a `Shelf` sorts their births, and rules all of them out with one binary search. That rests on no secret, and refuses nobody. A search still costs one binary search for every 5,000 or so verdicts of its origin.

**Cost.** 8 bytes for each verdict of an origin that is searched so, until the group next forgets.

**Test.** `OriginLogTest.birthsInNoOrderDoNotMakeEachSearchDecodeMoreAndMoreBlocks`, which fails if the shelves never sort. On a real server, 355,000 such resolves now left gaps of 0.2 s.

**Review.** A second person read the shelves, and found no search that skips a verdict. The reproduction left gaps of 0.2 s, but only 256 of its resolves were carried out, so it no longer reaches the shelves. Only `OriginLogTest` covers those.
