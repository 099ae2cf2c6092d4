# The chart lets an upgrade stop a cluster that has one cut path

Reports: issue 78. Harm: broken promise. State: fixed.

**Found by** the tester of public reports.

**How it showed.** The path between servers 1 and 3 was cut. All pods were ready, so server 2 was replaced, and nothing committed meanwhile.

**Cause.** The readiness probe asked `/serving`, which a server passes while it goes round a cut. The check, the rollout and the disruption budget took that to mean that any one server can be spared.

**Fix.** The probe asks `/serving?paths=whole`, which both ends of a cut path fail. So no upgrade and no drain stops the server between them. `/ready` would not do: both ends pass it while the third server leads, and all fail it while one group is lost, which would empty the Service.

**Cost.** While a path is cut, the Service `hawser` leads only to the servers at neither end.

**Test.** `PartialCutTest.serversAtBothEndsOfACutPathSayThatTheyServe` and `ChartTest.serversStartTogetherAndRestartOneAtATime`.
