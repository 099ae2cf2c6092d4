package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Message;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.Vote;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Groups start from old disks and no witness remembers, but the directory knows of the moves that they have lost. */
class LostMoveTest {
    private static final String SHARE = "share1";

    /** The directory shares its server with group 1, so the stories keep to the other groups. */
    private final Scenario story = new Scenario(1, 5, 4);

    private final SimulatedClient writer = story.connect();
    private final List<SimulatedServer> stores =
            story.shares.stream().map(story::leaderOf).toList();
    private final Map<Integer, SimulatedDisk> oldDisks = new TreeMap<>();

    @BeforeEach
    void fill() {
        add(writer, 100);
    }

    @Test
    void aSourceThatHasLostAMoveStopsAndItsFormerShareIsNotServed() {
        saveDisksOf(2);
        moveTo(3);
        add(writer, 10);

        rollBack();

        assertHasStopped(2);
        assertIsNotServed();
    }

    @Test
    void aTargetThatHasLostAMoveStopsAndServesNoEmptyShare() {
        saveDisksOf(3);
        moveTo(3);

        rollBack();

        assertHasStopped(3);
        assertIsNotServed();
    }

    private void assertIsNotServed() {
        var opening = story.cluster.newClient(0).hawser().openAsync(List.of(SHARE));
        story.passMillis(3_000);
        assertThat(opening.isDone() && !opening.isCompletedExceptionally()).isFalse();
    }

    @Test
    void aSealedCopyIsNotFreedOnTheDirectorysWordAlone() {
        Runnable mend = loseSealedPieces();
        saveDisksOf(3);
        order(3);
        saveDisksOf(2);
        mend.run();
        moveTo(3);
        var asked = Wiretap.keep(story.cluster, (to, message) -> message instanceof ToGroup.AskHolding);

        rollBack();
        asked.clear();
        story.passMillis(1_000);

        assertHasStopped(3);
        assertThat(asked)
                .as("questions about the copy that the source still keeps")
                .isNotEmpty();
    }

    @Test
    void aSourceThatHasLostAMoveConfirmsNoAttemptThatReachesItAsItTakesOffice() {
        var late = Wiretap.keep(story.cluster, (to, message) -> message instanceof ToGroup.Validate);
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.Validate);
        var unused = writer.hawser()
                .runAsync(tx -> writer.share(SHARE).counter("boxes").add(tx, 10));
        saveDisksOf(2);
        writer.process().kill();
        story.passMillis(5_000);
        mend.run();
        moveTo(3);
        var confirmations = Wiretap.keep(
                story.cluster,
                (to, message) -> message instanceof ToLane.Voted voted && voted.vote() instanceof Vote.Committed);
        stores.get(1).kill();
        for (int millis = 0; millis < 5_000; millis++) {
            story.cluster.timeline().after(Micros.ofMillis(millis), late.get(0));
        }

        rollBack();

        assertHasStopped(2);
        assertThat(confirmations).isEmpty();
    }

    private void rollBack() {
        writer.process().kill();
        oldDisks.forEach((group, disk) -> stores.get(group - 1).swapDisk(disk));
        story.restartWithoutWitnesses();
        story.passMillis(6_000);
    }

    private void assertHasStopped(int group) {
        assertThat(problems(story.cluster.newOperatorsTool()))
                .anyMatch(problem ->
                        problem.startsWith("group " + group + " stays stopped") && problem.contains("hawser recover"));
    }

    private Runnable loseSealedPieces() {
        return Wiretap.lose(story.cluster, (to, message) -> isSealedPiece(message));
    }

    private static boolean isSealedPiece(Message message) {
        return message instanceof ToGroup.Piece piece && piece.piece().sealed();
    }

    private List<String> problems(SimulatedClient client) {
        return Json.read(story.await(client.hawser().adminAsync("status", "{}")), ClusterStatus.class)
                .problems();
    }

    private void saveDisksOf(int... groups) {
        story.passMillis(200);
        for (int group : groups) {
            oldDisks.put(group, stores.get(group - 1).disk().copy());
        }
    }

    private void add(SimulatedClient client, int boxes) {
        assertThat(story.await(client.hawser()
                        .runAsync(tx -> client.share(SHARE).counter("boxes").add(tx, boxes))))
                .isInstanceOf(Outcome.Committed.class);
    }

    private void moveTo(int group) {
        order(group);
        awaitArrivalIn(group);
    }

    private void awaitArrivalIn(int group) {
        story.cluster.await(
                () -> Objects.requireNonNull(story.gateway().catalog().share(SHARE))
                                .group()
                        == group,
                Micros.ofSeconds(15),
                () -> "it has moved: " + story.gateway().catalog().share(SHARE));
    }

    private void order(int group) {
        story.await(story.cluster.newClient(0).hawser().adminAsync("move", Json.write(Order.forMove(SHARE, group))));
        story.passMillis(1_500);
    }
}
