# A group's return makes a gateway copy shares for nobody

Reports: none. Harm: broken promise. State: fixed.

**Found by** running [the stories with other seeds](../runs/0.4.0/stories-on-their-limits.md), once [the story's own mistake](../changed-tests/core.md) was out of the way.

**How it showed.** With one of 24 seeds, a gateway held two more shares after a group's outage than before.

**Cause.** Gateways hear of a group's return up to a tick apart. A process whose own gateway had yet to hear asked one that had, which then copied its shares.

**Fix.** A gateway turns such questions down for 400 ms longer.

**Cost.** A process whose gateway really stays cut off, and that asks in those 400 ms, must ask again.

**Test.** `ShortcutSessionTest.aGatewayCopiesNothingForAProcessThatAsksJustAsALostGroupReturns`, which failed before.
