# The Spring example answers `If-Match: *` with 412 for a slot that is taken

Reports: issue 78. Harm: broken promise. State: fixed.

**Found by** a comparison with RFC 9110.

**How it showed.** The example took the star for a version.

**Fix.** A star demands only that the slot is taken. The other mismatches of that comparison in tokens and Spring had been mended in 0.6.0. Several issuers, a second certificate for browsers and SSL bundles would be features.

**Test.** `YardServiceTest.aStarMatchesAnySlotThatIsTaken`.
