package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.RevokeOrder;
import dev.hawser.server.directory.Revocation;
import dev.hawser.server.directory.Revocations;
import dev.hawser.server.gateway.access.Credential;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedRecovery;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Dice;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Everybody who calls one gateway is Ann, and she is revoked while that gateway does not hear of it. */
class RevocationsTest {
    private static final String SHARE = "share1";
    private static final Problem REVOKED = new Problem(Problem.Code.UNAUTHENTICATED, "revoked");
    private static final long GIVEN_AT = 1_000;
    private static final long ISSUED_AT = 2_000;
    private static final Revocation FOR_GOOD =
            new Revocation(Revocation.Kind.SUBJECT, "ann", Revocation.FOREVER, Revocation.FOREVER);

    /** It is given after {@link #FOR_GOOD}, and before Ann's token is issued. */
    private static final Revocation LETTING_BACK_IN =
            new Revocation(Revocation.Kind.SUBJECT, "ann", GIVEN_AT + 1, Revocation.FOREVER);

    private static final Identity ANN =
            new Identity("ann", 0, Identity.FOREVER, Identity.UNRESTRICTED.grants(), new Credential() {
                @Override
                public @Nullable Problem withdrawal(Revocations revocations) {
                    return revokedBy(revocations).isEmpty() ? null : REVOKED;
                }

                @Override
                public List<Revocation> revokedBy(Revocations revocations) {
                    return Stream.ofNullable(revocations.covering(Revocation.Kind.SUBJECT, "ann", ISSUED_AT))
                            .toList();
                }
            });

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

    @Test
    void aGatewayThatNoOperatorReachesIsNamedAndServesTheTokenNoMoreOnceItIsBack() {
        Runnable heal = cutOffWithItsGroup();

        assertThat(answerTo(revoke())).contains("the order is recorded, but gateways [" + gateway.id() + "]");

        heal.run();
        story.cluster.awaitReady();
        story.await(revoke());
        assertThat(count(ann)).isNotInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aRevocationSaysHowManySessionsItHasEnded() {
        var misspelt = new Revocation(Revocation.Kind.SUBJECT, "anne", Revocation.FOREVER, Revocation.FOREVER);

        assertThat(done(give(operator, misspelt)).sessions()).isZero();
        RevokeOrder.Done done = done(revoke());

        assertThat(done.sessions()).isEqualTo(1);
        assertThat(done.identities()).containsExactly("ann");
    }

    @Test
    void withoutTheDirectoryTheGatewaysEnforceARevocationAndRecordItLater() {
        SimulatedServer directory = directory();
        directory.kill();
        story.passMillis(4_000);
        assertThat(count(ann)).isInstanceOf(Outcome.Committed.class);

        assertThat(answerTo(revoke()))
                .contains("not recorded yet", gateway.id() + "] enforce it", "Sessions ended: 1")
                .doesNotContain("have not confirmed");
        assertThat(count(ann)).isNotInstanceOf(Outcome.Committed.class);
        assertThat(count(operator)).isInstanceOf(Outcome.Committed.class);

        directory.start();
        story.cluster.awaitReady();
        story.passMillis(10_000);
        assertThat(recorded()).containsExactly(FOR_GOOD);
    }

    @Test
    void aHeldRevocationOutlastsTheRestartOfEveryServer() {
        SimulatedServer directory = directory();
        directory.kill();
        var unused = answerTo(revoke());

        List<SimulatedServer> others = story.cluster.servers().stream()
                .filter(server -> server.id() != directory.id())
                .toList();
        others.forEach(SimulatedServer::kill);
        others.forEach(SimulatedServer::start);
        story.passMillis(10_000);
        assertThat(count(ann)).isNotInstanceOf(Outcome.Committed.class);

        directory.start();
        story.passMillis(15_000);
        assertThat(recorded()).containsExactly(FOR_GOOD);
    }

    @Test
    void aRecoveryRecordsWhatWasRevokedWhileTheDirectoryWasLost() {
        directory().kill();
        var unused = answerTo(revoke());

        var recovery = new SimulatedRecovery(story.cluster, new Dice(1));
        List<SimulatedServer> servers = List.copyOf(story.cluster.servers());
        servers.forEach(SimulatedServer::kill);
        servers.forEach(recovery::seal);
        recovery.install(Objects.requireNonNull(recovery.build()), servers);
        servers.stream().filter(server -> !server.isUp()).forEach(SimulatedServer::start);
        story.cluster.awaitReady();

        assertThat(recorded()).containsExactly(FOR_GOOD);
        assertThat(count(ann)).isNotInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aGatewayThatWasDownLearnsOfAHeldRevocation() {
        directory().kill();
        gateway.kill();
        assertThat(answerTo(revoke())).contains("Gateways [" + gateway.id() + "] have not confirmed");

        gateway.start();
        story.passMillis(3_000);

        assertThat(count(ann)).isNotInstanceOf(Outcome.Committed.class);
        assertThat(count(operator)).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void onlyTheDirectoryLetsASubjectBackIn() {
        story.await(revoke());
        directory().kill();

        assertThat(answerTo(give(operator, LETTING_BACK_IN))).contains("has no leader");

        assertThat(gateway.catalog().revocations().all()).containsExactly(FOR_GOOD);
    }

    @Test
    void aServerThatComesBackWithAHeldRevocationShutsNobodyOutWhoHasBeenLetBackIn() {
        SimulatedServer directory = directory();
        directory.kill();
        var unused = answerTo(revoke());
        gateway.kill();
        directory.start();
        story.passMillis(15_000);
        assertThat(recorded()).containsExactly(FOR_GOOD);
        story.await(give(operator, LETTING_BACK_IN));

        gateway.start();
        story.cluster.awaitReady();
        story.passMillis(10_000);

        assertThat(recorded()).containsExactly(LETTING_BACK_IN);
        assertThat(gateway.catalog().revocations().all()).containsExactly(LETTING_BACK_IN);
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
    private Runnable cutOffWithItsGroup() {
        int directory = story.cluster.status().groups().get(0).leader();
        Set<String> side =
                Set.of(story.cluster.server(directory).host(), story.gateway().host());
        return story.cluster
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
        return give(operator, FOR_GOOD);
    }

    private static CompletableFuture<String> give(SimulatedClient operator, Revocation revocation) {
        return operator.hawser().adminAsync("revoke", Json.write(RevokeOrder.of(revocation, GIVEN_AT)));
    }

    private String answerTo(CompletableFuture<String> order) {
        return story.cluster.await(order.exceptionally(Throwable::getMessage), Micros.ofSeconds(15), "the order ends");
    }

    private RevokeOrder.Done done(CompletableFuture<String> order) {
        return Json.read(story.await(order), RevokeOrder.Done.class);
    }

    private List<Revocation> recorded() {
        return Json.read(story.await(operator.hawser().adminAsync("revocations", "{}")), Revocations.class)
                .all();
    }

    private SimulatedServer directory() {
        return story.cluster.server(story.cluster.status().groups().get(0).leader());
    }

    private Outcome<?> count(SimulatedClient client) {
        return story.cluster.await(
                client.hawser().runAsync(tx -> client.share(SHARE).counter("n").add(tx, 1)),
                Micros.ofSeconds(15),
                "the call ends by its deadline");
    }
}
