# A column of large or tiny floats was imported as text

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of imports, as a lead.

**How it showed.** PostgreSQL's `9.999999999999999e+22` made a whole column text, and in JSON it became a decimal among floats. So did 16,535 of 300,000 floats of all sizes as Python prints them.

**Cause.** A number was a float only if Java printed that float with the same digits. Programs choose different digits for some floats, and Java 17 often prints one too many from 10^16 on.

**Fix.** A number of up to 17 digits that needs an exponent is also a float if that float rounds to it. `99999999999999.99` and `9007199254740993` are still none.

**Cost.** An export may print such a float with other digits than the file had. Floats of ordinary size that `%.17g` has padded, such as `0.10000000000000001`, still keep their digits, as text or as a decimal.

**Test.** The generated `CsvTest.aColumnOfFloatsOfAnySizeIsNoText`.
