package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.RevokeOrder;
import dev.hawser.server.directory.Revocation;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** What the command says, and what the gateways do, while the directory is down. */
class UnrecordedRevocationsTest {
    private final Scenario story = new Scenario(Shape.plain(1, 3, 2));
    private final SimulatedClient operator = story.cluster.newClient(0, List.of(story.gateway()));

    @Test
    void aLiftByAFastClockKeepsNoLaterRevocationFromBeingHeld() {
        long now = TimeUnit.MICROSECONDS.toSeconds(
                story.gateway().process().newLoop("clock", 1).wallMicros());
        assertThat(revokeAnn(now + 90, now + 90)).contains("revoked");
        killTheDirectory();

        assertThat(revokeAnn(Revocation.FOREVER, now + 1))
                .contains("[" + story.gateway().id() + "] enforce it");

        assertThat(story.gateway().catalog().revocations().cover(Revocation.Kind.SUBJECT, "ann", now + 1_000))
                .isTrue();
    }

    @Test
    void aGatewayThatCannotSaveARevocationIsNotSaidToKeepIt() {
        killTheDirectory();
        story.gateway().disk().setAilment(SimulatedDisk.Ailment.FULL);

        assertThat(revokeAnn(Revocation.FOREVER, 1_000))
                .doesNotContain("enforce it")
                .contains("Gateways [" + story.gateway().id() + "] have not confirmed");
    }

    private void killTheDirectory() {
        SimulatedServer directory =
                story.cluster.server(story.cluster.status().groups().get(0).leader());
        directory.kill();
        story.passMillis(4_000);
    }

    private String revokeAnn(long issuedThrough, long givenAt) {
        var order = RevokeOrder.of(
                new Revocation(Revocation.Kind.SUBJECT, "ann", issuedThrough, Revocation.FOREVER), givenAt);
        return story.cluster.await(
                operator.hawser().adminAsync("revoke", Json.write(order)).exceptionally(Throwable::getMessage),
                Micros.ofSeconds(15),
                "the order ends");
    }
}
