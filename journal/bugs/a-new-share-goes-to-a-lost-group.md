# New shares are placed in a group that is down

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester who checked the promises.

**How it showed.** One group of three had lost its majority. `create` of a new name then failed at its deadline, and the name belonged to that group.

**Cause.** The directory chose among all groups.

**Fix.** The gateway names the groups of which it has heard no leader for 2 s, and they get no new share, unless that is all of them. A share that is created within those 2 s is lost with its group like any other.

**Cost.** The command in the directory's log has one more list. Groups are less even after an outage, until later shares or the balancer make up for it.

**Test.** `LostGroupTest.newSharesGoToTheGroupsThatAreLeft`, which failed before the fix. `soTheyDoAtAGatewayThatHasNeverHeardOfTheLostOne` holds it after a restart.

**Review.** A tester repeated the first case on real servers, and the new shares were created. So were twelve beside a lost group of one replica, and twelve more at a gateway that had restarted since the loss.
