package dev.hawser.torture.promises;

import dev.hawser.torture.rig.Rig;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Promises 1, 3 and 4: at whichever step its gateway or sender dies, a commit is applied whole and once, or not. */
class GatewayOrSenderKilledTest {
    @RegisterExtension
    static final Rig RIG = HeldCommit.newRig();

    @ParameterizedTest
    @EnumSource
    void commitOutlivesItsGateway(Step step) {
        var commit = new HeldCommit(RIG, step);

        RIG.server(commit.gateway).kill();
        RIG.wiretap().heal();

        commit.assertSenderHearsOfOneWholeCommit();
    }

    @ParameterizedTest
    @EnumSource
    void commitOfADeadSenderHasOneOutcome(Step step) {
        var commit = new HeldCommit(RIG, step);

        commit.sender.kill();
        RIG.wiretap().heal();

        commit.assertWholeOrAbsent();
    }
}
