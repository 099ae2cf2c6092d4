# `hawser delete` deletes other shares if the name starts with an @

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** `hawser delete @@x` deleted the share `@x`. `hawser delete @berths` deleted the shares that a file `berths` named.

**Cause.** The library that parses the command line takes such an argument for a file of further arguments.

**Fix.** That is turned off for all commands. No document had offered it.

**Cost.** None.

**Test.** The story of the commands in `CommandsTest` deletes such a share, and failed before.
