package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.directory.Revocation;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Everybody who calls one gateway is Ann, and she is revoked while that gateway does not hear of it. */
class RevocationsTest {
    private static final String SHARE = "share1";
    private static final Problem REVOKED = new Problem(Problem.Code.UNAUTHENTICATED, "revoked");
    private static final Identity ANN = new Identity(
            "ann",
            0,
            Identity.FOREVER,
            Identity.UNRESTRICTED.grants(),
            revocations -> revocations.cover(Revocation.Kind.SUBJECT, "ann", 0) ? REVOKED : null);

    private final Scenario story = new Scenario(Shape.plain(1, 3, 2));
    private final SimulatedServer gateway = story.cluster.addServer(false, true);
    private final SimulatedClient operator = story.cluster.newClient(0, List.of(story.gateway()));
    private final SimulatedClient ann;

    enum Absence {
        RESTART,
        CUT,
        PAUSE,
        SLOW_DIRECTORY
    }

    RevocationsTest() {
        gateway.kill();
        gateway.secure((token, answer) -> answer.accept(ANN));
        gateway.start();
        story.cluster.awaitReady();
        ann = story.cluster.newClient(0, List.of(gateway));
        part(Set.of(ann.process().host()), Set.of(story.gateway().host()));
        part(Set.of(operator.process().host()), Set.of(gateway.host()));
        story.cluster.connect(ann, List.of(SHARE));
        story.cluster.connect(operator, List.of(SHARE));
        assertThat(count(ann)).isInstanceOf(Outcome.Committed.class);
    }

    @ParameterizedTest
    @EnumSource
    void aGatewayServesNoTokenUntilItHasCaughtUp(Absence absence) {
        Runnable feed = Wiretap.starveOfDirectory(story.cluster, gateway.id());
        Runnable comeBack = leave(absence);
        story.passMillis(2_000);
        story.await(revoke());
        story.passMillis(2_000);
        assertThat(count(operator)).isInstanceOf(Outcome.Committed.class);

        comeBack.run();
        for (int tries = 0; tries < 10; tries++) {
            assertThat(count(ann)).isNotInstanceOf(Outcome.Committed.class);
            story.passMillis(300);
        }
        assertThat(ann.share(SHARE).counter("n").get(ann.hawser().lastWholeSnapshot()))
                .isEqualTo(1);
        assertThat(gateway.isReady()).isFalse();

        feed.run();
        story.cluster.awaitReady();
        assertThat(count(ann)).isNotInstanceOf(Outcome.Committed.class);
        assertThat(operator.share(SHARE).counter("n").get(operator.hawser().snapshot()))
                .isEqualTo(2);
    }

    @Test
    void aRevocationIsNotReportedAsDoneWhileAGatewayMayBeCutOffWithAGroup() {
        cutOffWithItsGroup();

        CompletableFuture<String> revoked = revoke().exceptionally(Throwable::getMessage);

        assertThat(story.cluster.await(revoked, Micros.ofSeconds(15), "the order ends"))
                .contains("gateways [" + gateway.id() + "]");
    }

    @Test
    void norOnTheWordOfALeaderThatHasJustLostItsMajority() {
        var large = new Scenario(3, 6, 2);
        SimulatedServer far = large.cluster.addServer(false, true);
        far.start();
        large.cluster.awaitReady();
        SimulatedClient admin = large.cluster.newClient(0, List.of(large.gateway()));
        large.cluster.network().partition(admin.process().host()::equals, far.host()::equals);
        large.cluster.connect(admin, List.of(SHARE));
        ClusterStatus.GroupStatus group = large.cluster.status().groups().get(2);
        Set<String> side = Stream.concat(
                        Stream.of(far.id()), group.wanted().stream().filter(id -> id != group.leader()))
                .map(id -> large.cluster.server(id).host())
                .collect(Collectors.toSet());

        large.cluster.network().partition(side::contains, host -> !side.contains(host));
        CompletableFuture<String> revoked = revokeBy(admin).exceptionally(Throwable::getMessage);

        assertThat(large.cluster.await(revoked, Micros.ofSeconds(15), "the order ends"))
                .contains("gateways [" + far.id() + "] and groups [2]");
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/a-cut-off-gateway-serves-a-revoked-token.md",
            withExceptions = AssertionError.class)
    void aGatewayThatIsCutOffWithAGroupServesNoRevokedToken() {
        cutOffWithItsGroup();
        var unused = revoke();
        story.passMillis(5_000);

        assertThat(count(ann)).isNotInstanceOf(Outcome.Committed.class);
    }

    private Runnable leave(Absence absence) {
        return switch (absence) {
            case RESTART -> {
                gateway.kill();
                yield gateway::start;
            }
            case CUT -> story.cluster.network().partition(gateway.host()::equals, this::isOtherServer);
            case PAUSE -> {
                gateway.process().pause(Micros.ofSeconds(6));
                yield () -> {};
            }
            case SLOW_DIRECTORY -> () -> {};
        };
    }

    private boolean isOtherServer(String host) {
        return SimulatedServer.isServer(host) && !host.equals(gateway.host());
    }

    /** Leaves the directory and the operator's gateway on one side, and all other servers on the other. */
    private void cutOffWithItsGroup() {
        int directory = story.cluster.status().groups().get(0).leader();
        Set<String> side =
                Set.of(story.cluster.server(directory).host(), story.gateway().host());
        story.cluster
                .network()
                .partition(side::contains, host -> SimulatedServer.isServer(host) && !side.contains(host));
    }

    private void part(Set<String> hosts, Set<String> others) {
        story.cluster.network().partition(hosts::contains, others::contains);
    }

    private CompletableFuture<String> revoke() {
        return revokeBy(operator);
    }

    private static CompletableFuture<String> revokeBy(SimulatedClient operator) {
        var revocation = new Revocation(Revocation.Kind.SUBJECT, "ann", Revocation.FOREVER, Revocation.FOREVER);
        return operator.hawser().adminAsync("revoke", Json.write(revocation));
    }

    private Outcome<?> count(SimulatedClient client) {
        return story.cluster.await(
                client.hawser().runAsync(tx -> client.share(SHARE).counter("n").add(tx, 1)),
                Micros.ofSeconds(15),
                "the call ends by its deadline");
    }
}
