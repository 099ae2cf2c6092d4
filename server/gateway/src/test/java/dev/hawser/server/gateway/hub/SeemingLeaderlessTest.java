package dev.hawser.server.gateway.hub;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.gateway.GatewaySettings;
import dev.hawser.server.gateway.lane.Routes;
import dev.hawser.server.meters.Meters;
import dev.hawser.server.peers.ClusterClock;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.Leaders;
import dev.hawser.server.store.LoneServer;
import org.junit.jupiter.api.Test;

/** How {@link Routes#seemsLeaderless} weighs a leader's announcements against its answers to the hub. */
class SeemingLeaderlessTest {
    private static final int GROUP = 1;

    private final ManualLoop loop = new ManualLoop();
    private final LoneServer server = new LoneServer();
    private final ClusterClock clock = new ClusterClock(loop::nowMicros);
    private final Leaders leaders = new Leaders(loop::nowMicros);
    private final Hub hub = new Hub(GatewaySettings.DEFAULT, loop, server, clock, leaders, server);
    private final Routes routes =
            new Routes(0, loop, new Courier(server, loop, clock), clock, leaders, hub, Meters.NONE);

    @Test
    void aGroupIsLeaderlessUntilItsLeaderIsHeardOf() {
        assertThat(routes.seemsLeaderless(GROUP)).isTrue();

        announce();

        assertThat(routes.seemsLeaderless(GROUP)).isFalse();
    }

    @Test
    void aLeaderThatNeitherAnnouncesNorAnswersIsDoubtedWithinHalfASecond() {
        announce();

        passUnanswered(300, () -> {});
        assertThat(routes.seemsLeaderless(GROUP)).isFalse();
        passUnanswered(200, () -> {});
        assertThat(routes.seemsLeaderless(GROUP)).isTrue();
    }

    @Test
    void afterAPartitionAnAnswerIsAsGoodAsAnAnnouncement() {
        announce();
        passUnanswered(5_000, () -> {});

        hub.progress(GROUP).heard();

        assertThat(routes.seemsLeaderless(GROUP)).isFalse();
    }

    @Test
    void aLeaderThatAnnouncesButCannotHearTheGatewayIsDoubtedAfterASecond() {
        passUnanswered(900, this::announce);
        assertThat(routes.seemsLeaderless(GROUP)).isFalse();
        passUnanswered(200, this::announce);
        assertThat(routes.seemsLeaderless(GROUP)).isTrue();
    }

    @Test
    void aGatewayThatWasItselfPausedDoubtsNobody() {
        announce();

        loop.freezeMillis(30_000);

        assertThat(routes.seemsLeaderless(GROUP)).isFalse();
    }

    private void announce() {
        leaders.heard(GROUP, 1, 1, 0);
    }

    private void passUnanswered(long millis, Runnable eachTick) {
        for (long micros = 0; micros < Micros.ofMillis(millis); micros += Hub.TICK_MICROS) {
            loop.passMillis(Hub.TICK_MICROS / 1_000);
            hub.progress(GROUP).tick();
            eachTick.run();
        }
    }
}
