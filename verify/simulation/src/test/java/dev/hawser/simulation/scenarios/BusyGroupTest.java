package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Colocation;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.placement.Placer;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A group that is near its limit splits by itself, but only if that helps. */
class BusyGroupTest {
    private static final int SHARES = 24;
    private static final int PATIENCE_MILLIS = 5_000;

    private Scenario story = new Scenario(3, 3, 1);

    @Test
    void itSplitsBetweenSharesThatDoNotCommitTogetherAndFailsNoCall() {
        Operator operator = begin();
        Writers writers = writePairs(share -> (share + 2) % SHARES);
        setBusy(100);

        ClusterStatus status = operator.awaitStatus(now -> !now.splits().isEmpty() && now.settled());
        writers.finish();

        assertThat(status.splits()).singleElement().satisfies(split -> {
            assertThat(List.of(split.from(), split.to(), split.shares(), split.sharesLeft()))
                    .containsExactly(1, 2, SHARES / 2, 0);
            assertThat(split.reason()).contains("over 90% busy", "0.0% of its load crossed");
        });
        assertThat(IntStream.range(0, SHARES)).allMatch(share -> groupOf(share) == groupOf(share % 2));
        assertThat(boxes()).isEqualTo(writers.commits());
    }

    @Test
    void aSplitThatHasBegunEndsAfterABlackout() {
        Operator operator = begin();
        Writers writers = writePairs(share -> share);
        setBusy(100);
        operator.awaitStatus(now -> !now.splits().isEmpty());
        writers.finish();
        assertThat(operator.status().splits().get(0).sharesLeft()).isGreaterThan(8);

        restartStores();

        ClusterStatus status = new Operator(story).awaitStatus(ClusterStatus::settled);
        assertThat(status.groups().get(2).shares())
                .isEqualTo(status.splits().get(0).shares());
        assertThat(boxes()).isEqualTo(writers.commits());
    }

    @Test
    void aMergeEndsASplitAndIsNotUndoneUntilAnOperatorGrowsTheCluster() {
        Operator operator = begin();
        Writers writers = writePairs(share -> share);
        setBusy(100);
        operator.awaitStatus(now -> !now.movingShares().isEmpty());

        operator.order("merge", Order.forGroups(1));

        assertThat(awaitObstacle(operator)).contains("an operator has merged the groups");
        operator.order("grow", Order.forGroups(2));
        ClusterStatus status = operator.awaitStatus(now -> !now.splits().isEmpty());
        writers.finish();
        assertThat(status.groups()).as("the empty group is used").hasSize(3);
    }

    @Test
    void aUniqueIndexThatIsCreatedDuringASplitKeepsItsShare() {
        Operator operator = begin();
        Writers writers = writePairs(share -> share);
        setBusy(100);
        operator.awaitStatus(now -> !now.splits().isEmpty());

        var index = new IndexDefinition("numbers", "share23", "containers", "number", true);
        story.await(operator.client().hawser().adminAsync("create-index", Json.write(index)));

        writers.finish();
        operator.awaitStatus(ClusterStatus::settled);
        assertThat(List.of(groupOf(22), groupOf(23))).containsExactly(2, 1);
    }

    @Test
    void aColocationLeavesWholeAndItsNewSharesFollow() {
        Operator operator = begin();
        var odd = new Colocation("odd", List.of("share*1", "share*3", "share*5", "share*7", "share*9"), 0);
        var even = new Colocation("even", List.of("share*0", "share*2", "share*4", "share*6", "share*8"), 0);
        List.of(even, odd)
                .forEach(each -> story.await(operator.client().hawser().adminAsync("colocate", Json.write(each))));
        Writers writers = writePairs(share -> share);
        setBusy(100);

        operator.awaitStatus(now -> !now.splits().isEmpty() && now.settled());
        writers.finish();
        story.await(operator.client().open(List.of("share" + SHARES, "share" + (SHARES + 1))));

        assertThat(IntStream.range(0, SHARES + 2)).allMatch(share -> groupOf(share) == 1 + share % 2);
    }

    @Test
    void sharesThatAreOpenedTogetherStayTogetherThoughNoCommitJoinsThem() {
        Operator operator = begin();
        for (int share = 0; share < SHARES / 2; share++) {
            story.connect("share" + share, "share" + (share + SHARES / 2));
        }
        Writers writers = writePairs(share -> share);
        setBusy(100);

        operator.awaitStatus(now -> !now.splits().isEmpty() && now.settled());
        writers.finish();

        assertThat(IntStream.range(0, SHARES / 2)).allMatch(share -> groupOf(share) == groupOf(share + SHARES / 2));
    }

    @Test
    void notThroughAColocation() {
        Operator operator = begin();
        story.await(
                operator.client().hawser().adminAsync("colocate", Json.write(new Colocation("port", List.of("*"), 0))));
        writePairs(share -> share);
        setBusy(100);

        assertThat(awaitObstacle(operator)).contains("are colocated");
    }

    @Test
    void notIfEveryCommitReadsOneShare() {
        Operator operator = begin();
        writePairs(share -> 0);
        setBusy(100);

        assertThat(awaitObstacle(operator)).contains("no boundary would relieve it");
    }

    @Test
    void notWithoutAnotherStoreToLead() {
        story = new Scenario(1, 1, 1);
        Operator operator = begin();
        writePairs(share -> share);
        setBusy(100);

        assertThat(awaitObstacle(operator)).contains("add stores");
    }

    @Test
    void notForBursts() {
        Operator operator = begin();
        writePairs(share -> share);

        for (int burst = 0; burst < 3; burst++) {
            setBusy(100);
            story.passMillis(PATIENCE_MILLIS - 1_500);
            setBusy(60);
            story.passMillis(1_500);
        }

        assertThat(operator.status().groups()).hasSize(2);
    }

    @Test
    void fillingHeapsAreRelievedOnceThereAreStoresWithRoom() {
        Operator operator = begin();
        story.shares.subList(0, 6).forEach(share -> operator.fill(share, 300));
        story.passMillis(1_500);
        long heapBytes = operator.status().servers().get(0).dataBytes() * 100 / 42;
        story.cluster.stores().forEach(store -> store.setHeapBytes(heapBytes));
        restartStores();
        assertThat(awaitObstacle(operator)).contains("40% of the heaps", "no room for the other half");

        for (int added = 0; added < 3; added++) {
            SimulatedServer store = story.cluster.addServer(true, false);
            store.setHeapBytes(heapBytes);
            store.start();
        }

        ClusterStatus status = operator.awaitStatus(now ->
                !now.splits().isEmpty() && now.settled() && now.problems().isEmpty());
        assertThat(status.servers()).allMatch(server -> server.dataBytes() < server.heapBytes() / 3);
        assertThat(IntStream.range(0, 6).filter(share -> groupOf(share) == 2)).hasSize(3);
    }

    private Operator begin() {
        story.stage.planShares(SHARES - 1);
        story.cluster.stores().forEach(store -> store.setSplitAfterMicros(Micros.ofMillis(PATIENCE_MILLIS)));
        restartStores();
        return new Operator(story);
    }

    private void restartStores() {
        story.cluster.stores().forEach(SimulatedServer::cutPower);
        story.cluster.stores().forEach(SimulatedServer::start);
        story.cluster.awaitReady();
    }

    private void setBusy(int percent) {
        story.cluster.stores().forEach(store -> store.setBusyPercent(percent));
    }

    /** Each commit writes the next share, and only reads its partner. */
    private Writers writePairs(IntUnaryOperator partner) {
        return new Writers(story, 1).repeat("move", (writer, tx) -> {
            int share = writer.commits % SHARES;
            writer.share("share" + partner.applyAsInt(share)).counter("limit").get(tx);
            writer.rewrite(tx, "share" + share, "boxes");
        });
    }

    private String awaitObstacle(Operator operator) {
        ClusterStatus status = operator.awaitStatus(now -> !obstacles(now).isEmpty());
        assertThat(status.groups()).hasSize(2);
        return obstacles(status).get(0);
    }

    private static List<String> obstacles(ClusterStatus status) {
        return status.steps().stream()
                .map(Placer.PastStep::description)
                .filter(step -> step.startsWith("Not splitting") && !step.contains("only just started"))
                .toList();
    }

    private int groupOf(int share) {
        return Objects.requireNonNull(story.gateway().catalog().share("share" + share))
                .group();
    }

    private long boxes() {
        SimulatedClient reader = story.connect();
        return story.shares.stream()
                .mapToLong(share ->
                        reader.share(share).counter("boxes").get(reader.hawser().snapshot()))
                .sum();
    }
}
