# Two tables give one field of a map two types

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a reading of the code.

**How it showed.** A file with the price `12.50` stored decimals, and the next, with only `9.75`, stored floats in the same map. A `BigDecimal` cannot read those, and an index takes the two for different values. Postal codes likewise became text or numbers, by whether the file had one with a leading zero.

**Cause.** A column's type came from the cells of one file alone.

**Fix.** The import compares each column that has no `--type` with the entries of the maps that it goes into. The column takes their type where that keeps every cell, which is so for decimals and text. Otherwise the import is refused before it writes, and names the option. Integers go with either floats or decimals. Two imports that fill an empty map at the same time do not see each other's types.

**What we did not choose.** Decimals for all fractions would break the programs that update such fields as a `double`. Dropping the zero of `1.10` for a map with floats would [change versions](an-import-misreads-numbers-in-csv.md).

**Cost.** A CSV import opens the existing shares once more, and reads the file again if a type changes. Prices with a last zero need `--type` for a map with floats.

**Test.** `ImportExportTest.aColumnTakesTheTypeThatItsMapHolds` and `aColumnThatItsMapsTypeWouldChangeIsRefused`, which failed before the fix.
