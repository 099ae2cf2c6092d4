# `hawser colocate set` says that the shares are together while one is leaving

Reports: issue 78. Harm: broken promise. State: fixed.

**Found by** the tester of several groups.

**How it showed.** A large share was moving away when the operator colocated it with its present group. The command said that the shares were together, and the share then left.

**Cause.** The listing counted a share as elsewhere only by its present group.

**Fix.** A share that is moving, or that waits in a split, counts too. So the command waits until it is back. It also fails if the colocation is dropped meanwhile.

**Cost.** The command takes as long as the move and the way back.

**Test.** `ColocationTest.aShareThatIsLeavingIsNotYetTogetherWithTheOthers`.
