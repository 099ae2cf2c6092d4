# A key with a line break forges lines in `hawser watch` and `hawser get`

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of access.

**How it showed.** One entry printed as a well-formed change to a share that its writer could not touch.

**Cause.** Only `hawser history` quoted such keys. `index find` had the same fault.

**Fix.** `Cells` quotes for all these commands, for tables and for the problems in `status`. It also quotes Unicode's separators of lines, and a text that begins with a quotation mark, which could else pass for another.

**Test.** `UsersTextTest.anObjectTakesOneLineOfTheStatedCells`.
