package dev.hawser.torture.promises;

import static dev.hawser.torture.rig.Patience.eventually;

import dev.hawser.torture.rig.Rig;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Promises 1, 3 and 4: a commit has one outcome even if a leader, its gateway and its sender die together. */
class AllKilledTest {
    @RegisterExtension
    static final Rig RIG = HeldCommit.newRig();

    @ParameterizedTest
    @EnumSource
    void groupsFinishACommitWhoseLeaderGatewayAndSenderAreAllDead(Step step) {
        var commit = new HeldCommit(RIG, step);

        commit.sender.kill();
        RIG.server(commit.gateway).kill();
        RIG.server(commit.leader).kill();
        RIG.wiretap().heal();

        eventually("nothing is left in doubt, though nobody has asked", commit::isOutOfDoubt);
        commit.assertWholeOrAbsent();
    }
}
