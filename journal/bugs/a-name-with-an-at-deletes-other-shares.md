# `hawser delete` deletes other shares if the name starts with an @

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** `hawser delete @@x` deleted the share `@x`. `hawser delete @berths` deleted the shares that a file `berths` named.

**Cause.** The library that parses the command line takes such an argument for a file of further arguments.

**Fix.** That is turned off for all commands. No document had offered it.

**Cost.** None.

**Test.** The story of the commands in `CommandsTest` deletes such a share, and failed before.

**Review.** A tester ran the first case again with a real server. `@@x`, `@berths` beside a file of that name, `-- @@y` and `x@` each deleted just the share that was named. Other commands were not run with such names.
