# An import that is killed after its commit during a rolling upgrade loses its new shares

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the fixes to imports and keys.

**How it showed.** The command was killed while one server still had 0.6.0. Five minutes after the upgrade had ended, its new shares lapsed, and its changes to a share in use stayed.

**Cause.** No share can be pinned before version 12.

**Fix.** Until then the command creates its shares with the pinned number, if it has shares in use. After the upgrade a gateway [opens or discards them](an-import-killed-at-its-commit-leaves-its-shares-closed.md).

**Cost.** The command of 0.6.0 cannot go on with such an import, and its own imports are still not pinned. One that is killed before its first note stays closed until it is run again or discarded.

**Test.** `ImporterTest.duringAnUpgradeTheSharesArePinnedFromTheStartIfOthersAreInUse`, which failed without the fix.
