# A delete that has given up strikes a share that HTTP has since created

Reports: none. Harm: lost data. State: fixed.

**Found by** the tester of public reports.

**How it showed.** A deleter's link stalled until its call had failed. `POST /v1/shares` and a commit then both got 200, and the late delete took the share with the commit.

**Cause.** HTTP only looked the share up, to spare the download. It so skipped the step of `create` that makes such deletions lapse. The commands all call `create` itself.

**Fix.** HTTP takes that step first.

**Cost.** One more round trip to the directory for each creation over HTTP.

**Test.** `HttpTest.aDeleteThatHasGivenUpSparesAShareThatHasBeenCreatedSince`.
