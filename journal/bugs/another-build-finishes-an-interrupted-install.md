# Another build can finish an interrupted `recover install`

Reports: issue 78. Harm: lost data. State: fixed.

**Found by** the tester of the operator's tools, by reading.

**How it showed.** After an interruption, `recover install` took any file, for any server. The folder kept the history that the first file had chosen and written, which the second one's logs need not continue. The test shows the takeover, and not a wrong feed.

**Cause.** The file `installing` switched off all checks of whose folder it was, and nothing said which build had begun.

**Fix.** The new cluster's label is made before any file moves, and no longer last. A run that finds another label is refused, and a sealed label that is still there is checked as at first. No format changes. An installation that 0.6.0 began has no early label, and gets only the second check.

**Cost.** One more sync of the folder. An operator who has lost the first file must give the folder up, as after a finished installation.

**Test.** `InterruptedInstallTest`. `RecoverTest` cuts the power at random steps of an installation.
