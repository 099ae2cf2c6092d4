# A table gives one map the types of another

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the fixes to the operator's tools.

**How it showed.** A table had rows for a map with decimals and for one with integers. The cell `4` became a decimal in the second.

**Cause.** [The comparison with a map's types](two-tables-give-one-field-two-types.md) let decimals into any map of integers, and a column has one type for all its maps.

**Fix.** A map of integers takes decimals only if one of its own rows has a fraction, and the column is decimal by its cells. Otherwise the import is refused.

**Cost.** Such a table needs `--type`, or one file for each map.

**Test.** `ImportExportTest.aMapOfIntegersGetsNoDecimalsForTheSakeOfAnother`, which failed before the fix.
