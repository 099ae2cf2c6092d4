# An old file of a recovery takes a cluster back

Reports: a trial on real processes. Harm: lost data. State: fixed.

**Found by** fumbling the steps of a later recovery beside the files of an earlier one.

**How it showed.** `install` took the old file on all three sealed folders. The cluster went back by two recoveries, and `status` said that all was well. The later commits were left only in the sealed files.
The messages led there: `seal` said that its file exists and to go on, `build` said that nothing is lost, and `install` advised to seal the folder and try again.

**Cause.** A seal counted as consent to give a folder up, though every recovery begins with one. So a folder that had been sealed, but not given to a build that lost commits, was given up in silence too.

**Fix.** `install` takes a folder only if the file has all of its cluster, or was built from it, or if it is a gateway's folder of the recovered cluster. Any other must be moved away by hand.

**Test.** `RecoverTest` in `cli`.
