# The bench reads only the first page of shares

Reports: none. Harm: crash. State: fixed.

**Found by** the author of f9281dcf, while working on other fixes.

**How it showed.** From reading. With over 50,000 shares, `hawser bench` would not find the groups of the rest, and would stop.

**Cause.** The admin command `shares` now answers in pages, and `Placement` asked once.

**Fix.** It asks until a page is empty.

**Cost.** One more request.

**Test.** `PlacementTest.everyPageOfTheSharesIsRead`.

**Review.** A tester made 51,000 shares on a real server, under the prefix of a run of `storm` and with names that sort before its own share. The first page ended at 50,000. `hawser bench` ran to its end, without a violation. The build before the fix was not run. Nothing was found.
