package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.checker.history.ListId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Message;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Order;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.ToServer;
import dev.hawser.server.recovery.Rebuild;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedRecovery;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.workload.Job;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The groups of a cluster are merged into one while it serves. */
class MergeTest {
    private static final TransactionOptions PATIENT = TransactionOptions.DEFAULT.withDeadline(Duration.ofMinutes(1));

    private Scenario story = new Scenario(3, 3, 3);

    @Test
    void twelveGroupsBecomeOneUnderWritersAndTheTimeRoundsEnd() {
        story = new Scenario(3, 6, 12);
        Writers writers = new Writers(story, 2).repeat("move", (writer, tx) -> {
            writer.rewrite(tx, story.shares.get(writer.commits % 12), "boxes");
            writer.rewrite(tx, "share7", "header");
        });

        merge();
        story.passMillis(6_000);
        List<Message> rounds = new ArrayList<>();
        story.cluster.meshes().tap((from, to, parcel) -> {
            Wiretap.unpackForServer(to, parcel).stream()
                    .filter(ToServer.AskTime.class::isInstance)
                    .forEach(rounds::add);
            return true;
        });
        story.passMillis(300);
        writers.finish();

        assertThat(rounds).isEmpty();
        assertThat(story.gateway().catalog().hasSoleDataGroup()).isTrue();
        assertThat(count("share7", "header")).isEqualTo(writers.commits());
        assertNothingIsLeftOfTheOthers();
        assertThat(order("merge")).contains("has one data group");
    }

    @Test
    void idsResolveAsBeforeAlsoAfterAColdStartAndInGroupsThatAreAddedLater() {
        SimulatedClient client = story.connect();
        TransactionId used = client.hawser().newTransactionId();
        TransactionId fenced = client.hawser().newTransactionId();
        TransactionId spare = client.hawser().newTransactionId();
        story.await(add(client, PATIENT.withId(used)));
        Resolution committed = resolve(used);
        assertThat(resolve(fenced)).isInstanceOf(Resolution.NothingWritten.class);

        merge();
        story.restartWithoutWitnesses();
        story.cluster.awaitReady();
        var operator = new Operator(story);
        operator.order("grow", Order.forGroups(2));
        assertThatThrownBy(() -> operator.order("move", Order.forMove("share1", 2)))
                .hasMessageContaining("[1, 4]");
        operator.order("move", Order.forMove("share1", 4));
        operator.awaitStatus(status -> status.groups().get(2).shares() == 1);

        assertThat(resolve(used)).isInstanceOf(Resolution.Committed.class).isEqualTo(committed);
        assertThat(story.await(add(story.connect(), PATIENT.withId(used)))).isNotInstanceOf(Outcome.Committed.class);
        assertThat(story.await(add(client, PATIENT.withId(fenced)))).isNotInstanceOf(Outcome.Committed.class);
        assertThat(story.await(add(story.connect(), PATIENT.withId(spare)))).isInstanceOf(Outcome.Committed.class);
        assertThat(count("share1", "boxes")).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAttemptThatIsSentAgainToARetiredGroupCommitsOnce(boolean hadArrived) {
        SimulatedClient client = story.connect();
        Runnable mend = Wiretap.lose(
                story.cluster,
                (to, message) -> hadArrived ? message instanceof ToLane.Voted : message instanceof ToGroup.Validate);
        var call = add(client, PATIENT);
        story.passMillis(50);
        client.process().pause(Micros.ofSeconds(20));
        story.cluster.gateways().forEach(gateway -> {
            gateway.kill();
            gateway.start();
        });
        mend.run();
        story.passMillis(2_000);

        merge();
        assertThat(call).isNotDone();

        assertThat(story.cluster.await(call, Micros.ofSeconds(25), "the call ends"))
                .isInstanceOf(Outcome.Committed.class);
        assertThat(count("share1", "boxes")).isOne();
    }

    @Test
    void theSurvivorDecidesItsPreparedHalfByTheVoteOfARetiredGroup() {
        SimulatedClient client = story.connect();
        Runnable mend = story.loseBallotsTo("share0");
        List<ListId> lists = story.newLists(List.of("share0", "share1"));
        story.startAppending(client, lists);
        story.passMillis(100);

        merge();
        assertThat(story.cluster.status().inDoubt()).isNotEmpty();
        mend.run();

        story.passMillis(2_000);
        assertThat(lists).allMatch(list -> story.length(client, list) == 1);
        story.recoverAndJudge(client);
    }

    @Test
    void aGroupStaysUntilItsPreparedAttemptHasEnded() {
        SimulatedClient client = story.connect();
        Runnable mend = story.loseBallotsTo("share2");
        story.startAppending(client, story.newLists(story.shares));
        story.passMillis(100);

        order("merge");
        story.passMillis(5_000);
        assertThat(story.cluster.status().merge()).isEqualTo(new ClusterStatus.Merge(1, List.of(2, 3)));
        assertThatThrownBy(() -> console().order("grow", Order.forGroups(4))).hasMessageContaining("being merged");
        mend.run();

        awaitMerge();
        story.recoverAndJudge(client);
    }

    @Test
    void aStoreThatWasDownAllAlongGivesUpItsReplicas() {
        story = new Scenario(3, 4, 3);
        story.cluster.server(4).cutPower();
        merge();

        story.recoverAndJudge();

        assertNothingIsLeftOfTheOthers();
    }

    @Test
    void theOutcomesOfRetiredGroupsExpireLikeAllOthers() {
        story = new Scenario(Shapes.of(
                Shape.plain(3, 3, 3), 2, 200, Shapes.forgettingAfter(Micros.ofSeconds(20), Micros.ofSeconds(20))));
        SimulatedClient client = story.connect();
        TransactionId id = client.hawser().newTransactionId();
        story.await(add(client, PATIENT.withId(id)));
        merge();
        assertThat(resolve(id)).isInstanceOf(Resolution.Committed.class);

        story.passMillis(40_000);

        assertThat(resolve(id)).isInstanceOf(Resolution.Expired.class);
    }

    @Test
    void aSurvivorWithoutRoomRefusesAndSaysHowMuchItNeeds() {
        story = new Scenario(1, 2, 2);
        restartWithHeap(4 << 20);
        new Operator(story).fill("share1", 1_000);
        story.passMillis(500);

        String refusal =
                Objects.requireNonNull(catchThrowable(() -> order("merge")).getMessage());
        assertThat(refusal).contains("server 1 has no room");
        assertThat(story.cluster.status().merge()).isNull();

        restartWithHeap((Long.parseLong(refusal.replaceAll(".*of over (\\d+)m.*", "$1")) + 1) << 20);
        merge();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommitThatAGroupLostBeforeItWasRetiredStopsTheSurvivor(boolean isWitnessAServer) {
        story = new Scenario(1, 3, 2);
        SimulatedClient client = story.connect();
        SimulatedServer store = story.leaderOf("share1");
        SimulatedServer witness = story.cluster.addServer(false, true);
        witness.start();
        story.passMillis(2_000);
        SimulatedDisk old = store.disk().copy();
        story.await(add(client, PATIENT));
        story.passMillis(2_000);
        SimulatedDisk knowing = witness.disk().copy();
        client.process().pause(Micros.ofSeconds(isWitnessAServer ? 600 : 20));
        store.swapDisk(old);
        story.restartWithoutWitnesses();
        story.cluster.awaitReady();
        merge();

        if (isWitnessAServer) {
            witness.swapDisk(knowing);
            witness.start();
        }
        story.passMillis(25_000);

        assertThat(story.cluster.status().problems()).anyMatch(problem -> problem.startsWith("group 1 stays stopped"));
    }

    @Test
    void aSurvivorThatHasLostAFinalStateIsRecoveredWithALoss() {
        story = new Scenario(1, 3, 2);
        story.await(add(story.connect(), PATIENT));
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.FinalState);
        order("merge");
        story.passMillis(3_000);
        SimulatedDisk old = story.cluster.server(1).disk().copy();
        mend.run();
        awaitMerge();
        story.cluster.server(1).swapDisk(old);

        assertThat(recover().losses().groupNumbers()).contains(1);

        story.cluster.awaitReady();
        awaitMerge();
        order("reopen");
        assertThat(count("share1", "boxes")).isOne();
    }

    /** The first moments are among the moves, the next among the retirements, and the last is after the merge. */
    @ParameterizedTest
    @ValueSource(ints = {200, 500, 700, 800, 900, 1_000, 1_100, 1_200, 1_400, 3_000})
    void aRecoveryLosesNothingAndTheMergeGoesOn(int afterMillis) {
        SimulatedClient client = story.connect();
        Job job = story.append(client, story.newLists(List.of("share1", "share2")));
        order("merge");
        story.passMillis(afterMillis);

        assertThat(recover().losses().isEmpty()).isTrue();

        story.cluster.awaitReady();
        awaitMerge();
        assertThat(resolve(job.id())).isEqualTo(new Resolution.Committed(job.time()));
        story.recoverAndJudge(client);
        assertNothingIsLeftOfTheOthers();
    }

    private Rebuild recover() {
        List<SimulatedServer> servers = story.cluster.servers();
        var recovery = new SimulatedRecovery(story.cluster, new Dice(1));
        servers.forEach(recovery::seal);
        Rebuild rebuild = Objects.requireNonNull(recovery.build());
        recovery.install(rebuild, servers);
        return rebuild;
    }

    private void restartWithHeap(long bytes) {
        SimulatedServer store = story.cluster.server(1);
        store.setHeapBytes(bytes);
        store.kill();
        store.start();
        story.cluster.awaitReady();
    }

    private void assertNothingIsLeftOfTheOthers() {
        assertThat(console().awaitStatus(ClusterStatus::settled).problems()).isEmpty();
        for (SimulatedServer store : story.cluster.stores()) {
            assertThat(story.await(store.report()).replicas()).allMatch(replica -> replica.group() <= 1);
        }
    }

    private void merge() {
        order("merge");
        awaitMerge();
    }

    private void awaitMerge() {
        assertThat(console().awaitStatus(status -> status.groups().size() == 2).merge())
                .isNull();
    }

    private String order(String command) {
        return console().order(command, Order.forGroups(1));
    }

    private Operator console() {
        return new Operator(story, story.cluster.newOperatorsTool());
    }

    private Resolution resolve(TransactionId id) {
        return story.await(story.cluster.newClient(0).hawser().resolveAsync(id));
    }

    private static CompletableFuture<? extends Outcome<?>> add(SimulatedClient client, TransactionOptions options) {
        return client.hawser()
                .runAsync(options, tx -> client.share("share1").counter("boxes").add(tx, 1));
    }

    private long count(String share, String counter) {
        SimulatedClient reader = story.connect(share);
        return reader.share(share).counter(counter).get(reader.hawser().snapshot());
    }
}
