# A gateway waits for ever for a share in a group that has lost all trace of it

Reports: none. Harm: hang. State: fixed.

**Found by** the simulation.

**How it showed.** In the harsh seeds' act `ForcedMoves`, a group was forced and lost a share's arrival, while the share had already moved on. The directory then heard of that move. A gateway that had asked the forced group for a copy never opened the share, and `status` said nothing.

**Cause.** A group is silent about a move that it has not seen, and this one never would. The hub went by the directory only if a group's whole feed stood still.

**Fix.** It also does so once a request for a copy has had no answer for two seconds.

**Cost.** None.

**Test.** `LostMoveTest.aGatewayFindsAShareThatHasLeftAGroupWhichHasLostAllTraceOfIt`, which failed before the fix.

**Review.** A second person replayed the seed 1047002349 on the code that it had failed on. It fails there, and passes with this fix alone.

**Since then** the force [has been deleted](../decisions/replication/deleting-the-force.md), and with it this cause, its fix and [its tests](../changed-tests/force.md).
