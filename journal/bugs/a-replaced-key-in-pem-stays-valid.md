# A replaced token key in PEM stays valid

Reports: X18. Harm: security. State: fixed.

**Found by** the reviewer of security.

**How it showed.** After a file with a key in PEM had been replaced, the old key's tokens were accepted and the new key's refused.

**Cause.** A PEM was read only at the start.

**Fix.** `KeyFile` reads the file for each token, and parses it in either form when it has changed. While it cannot be read or parsed, the last keys serve for a day.

**Cost.** One read of a small file for each login and renewal.

**Test.** `JwtAuthenticatorTest.aKeyThatIsReplacedInItsFileStopsCountingWhateverItsForm`, which failed before the fix. On real processes it no longer shows.

**Review.** A second person reran the reproduction, which no longer shows. A replacement that cannot be parsed leaves the old key valid for a day, as documented, but nothing said so. The server now also logs a warning.
