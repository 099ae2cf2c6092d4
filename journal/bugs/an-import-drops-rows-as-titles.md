# An import drops rows of a table as titles

Reports: the eighth check. Harm: lost data. State: fixed.

**Found by** importing small tables whose header names only one column.

**How it showed.** With the header `,weight`, the first container became the header, and was not imported. A table of one column lost all rows down to the first with a comma. The command said that no line was bad, and succeeded.

**Cause.** Every row with one filled cell above the first row with two counted as a title.

**Fix.** A title must be in the first cell, and needs an empty row below it, or a header with the key's name. The command names each title that it leaves out.

**Review.** Four such tables are now refused, each with its line.
