# An old Java program rewrites a decimal of 5.00 as 5

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of the clients, by reading.

**How it showed.** A new program had widened an `int` to `BigDecimal`, and stored 5.00. An old one edited another field, or moved the record, and the new one then read 5, which is not equal to it. A second tester saw a `float` turn a stored 0.1 into 0.10000000149, and 1e300 into infinity.

**Cause.** [A decimal that fits is read as a narrower number](widened-number-cannot-be-read.md), and that number was written back in its own form.

**Fix.** The scale is a hidden part, like an unknown field, and so is whatever a `float` or `double` rounds away. It travels with a record that was read, and an edit keeps it where the number is the same. A guard still compares the numbers alone.
A number that is put alone, or is copied to another place, is the program's own value and has no scale. TypeScript reads such a value as a `Decimal`, which keeps it.

**Cost.** A blind write reads its key if its snapshot shows a scale to keep. If the scale is stored after the snapshot, the blind write sets the number, as it would over any other.
Rebuilding an element of a nested list or set that has such a number is refused, [as with an unknown field](rebuilt-element-loses-its-fields.md). Reading a nested collection of numbers walks it once more, and reading a `float` or a whole `double` encodes it once. Neither was timed.

**Test.** `VersionsTest.aWidenedNumberKeepsItsScaleUntilItIsChanged`, `alsoInAMoveABlindPutAndAnUpdateOfItsList` and `aNumberThatIsReadRoundedIsKeptUntilItIsChanged`, which failed before the fix. `aGuardHoldsForAWidenedNumberWhateverItsScale` holds what must not change.

**Review.** A tester ran 12,000 random edits and guards with one version of the types on real servers, with floats, doubles and decimals in lists, sets and maps. None was refused or changed. The keeping of a scale was only read.
The fix had brought a new fault: once TypeScript had stored 12.3 in a `float` of a list's element, a Java program with the current types could not rebuild or replace that element. With 12.5, or before the fix, it could.
The first repair let such elements be rebuilt with rounded numbers, and a tester showed that this changed a newer program's doubles. Now the new element takes the digits of the dropped one, and is refused if several dropped ones would give it different digits (`aRebuiltElementKeepsTheDigitsOfItsFloats` and `rebuiltElementsMayShareTheValueOfAFloat`, which failed before). That takes time for each pair of an added and a dropped element.

**Review.** A tester ran the second repair on a real server. Five doubles kept their digits in a rebuilt element, an unknown field was still refused, and 6,000 random edits with one version of the types were right. At that commit it refused too much: two elements with different weights and the same height of 2.6 could not be rebuilt in one put. Sets with such digits were only read.

**Review.** A tester ran the third repair on a real server. Two elements with the same height were rebuilt with their digits, in a list and in a set. Of 3,000 random edits by an old program with floats, 2,759 were right and the rest were refused for unknown fields. At that commit an element whose double was exactly a float, 51.5, took the 51.500001 of another that was rebuilt with it. The second repair had done so only if the element had no hidden digits at all. An edit that gave one element the height of another, and rebuilt both, was still refused.
