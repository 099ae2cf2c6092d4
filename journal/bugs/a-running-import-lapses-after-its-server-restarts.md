# A running import lapses after its server restarts

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester of the lapse of abandoned imports, before that was released.

**How it showed.** An import of one large share over a slow link lost its server, went on, and failed after 334 s because its share had been deleted.

**Cause.** A gateway vouched for an import only when its session opened a closed share by name. A later session gets its shares by its hello or a reopen, and has no closed one at all while the command writes to shares in use.

**Fix.** The gateway vouches however the session has got the share. The command keeps the notes of one closed share open to its end.

**Cost.** An import makes one or two more opens. A gateway looks once through the shares of each hello.

**Test.** `ClosedSharesTest.theSharesOfAnImportThatHasOutlivedItsServerDoNotLapse` in the simulation, and `ImporterTest.theNotesOfOneNewShareStayOpenToTheEnd`.
