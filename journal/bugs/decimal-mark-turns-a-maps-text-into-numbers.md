# A decimal mark turns a map's text into numbers

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the fixes to the operator's tools.

**How it showed.** With `--decimal-mark ,` for a column of weights, the article `1.200` became the integer 1200 in a map whose articles were text.

**Cause.** [The comparison with a map's types](two-tables-give-one-field-two-types.md) had an exception, which guessed that such text came from an earlier run without the option.

**Fix.** The exception is gone. Only `--type` puts numbers into a field of text.

**Cost.** A second run that is to replace such text needs `--type` too, as the first run now says.

**Test.** `ImportExportTest.theDecimalMarkLeavesTheTextOfAMapAlone`, which failed before the fix.
