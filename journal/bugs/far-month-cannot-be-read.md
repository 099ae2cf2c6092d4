# A `YearMonth` after the year 9999 is stored, and can never be read

Reports: C18. Harm: lost data. State: fixed.

**Found by** the reviewer of the Java client.

**How it showed.** The commit succeeded, and each read of the record threw.

**Cause.** `toString` leaves out the plus that `parse` demands.

**Fix.** It is read with or without the sign, so stored values come back too.

**Cost.** None.

**Test.** `MappingTest.datesOfEveryYearComeBack`, which failed before the fix. The first reproduction no longer shows it.

**Review.** A second person sent years from the least to the greatest through the parsers of the other dates, with odd zones and offsets. All came back.
