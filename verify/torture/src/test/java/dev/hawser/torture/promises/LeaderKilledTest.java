package dev.hawser.torture.promises;

import dev.hawser.torture.rig.Rig;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Promises 1, 3 and 4: a commit over five groups is applied whole and once, at whichever step a leader dies. */
class LeaderKilledTest {
    @RegisterExtension
    static final Rig RIG = HeldCommit.newRig();

    @ParameterizedTest
    @EnumSource
    void commitOutlivesALeader(Step step) {
        var commit = new HeldCommit(RIG, step);

        RIG.server(commit.leader).kill();
        RIG.wiretap().heal();

        commit.assertSenderHearsOfOneWholeCommit();
    }
}
