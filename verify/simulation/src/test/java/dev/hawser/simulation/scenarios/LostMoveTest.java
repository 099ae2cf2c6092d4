package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.peers.ToGroup;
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

/** Groups go on without the ends of their logs, while the directory knows of the moves that those held. */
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
    void aShareWhoseMoveBothGroupsHaveLostKeepsWhatItsSourceHas() {
        saveDisksOf(2, 3);
        moveTo(3);

        assertThat(countAfterTheLoss()).isEqualTo(100);
    }

    @Test
    void aSealedCopyIsNotFreedOnTheDirectorysWordAlone() {
        Runnable mend = Wiretap.lose(
                story.cluster,
                (to, message) ->
                        message instanceof ToGroup.Piece piece && piece.piece().sealed());
        saveDisksOf(3);
        order(3);
        saveDisksOf(2);
        mend.run();
        moveTo(3);

        assertThat(countAfterTheLoss()).isEqualTo(100);
    }

    @Test
    void ofSeveralCopiesThatHaveSurvivedTheNewestIsTaken() {
        saveDisksOf(2, 4);
        moveTo(3);
        add(writer, 10);
        saveDisksOf(3);
        moveTo(4);
        moveTo(2);

        assertThat(countAfterTheLoss()).isEqualTo(110);
    }

    @Test
    void aShareThatHasBeenAwayKeepsWhatItsOwnGroupHas() {
        saveDisksOf(2, 3);
        moveTo(3);
        moveTo(2);

        assertThat(countAfterTheLoss()).isEqualTo(100);
    }

    @Test
    void anOldCopyInTheSourceDoesNotReplaceWhatTheTargetHas() {
        saveDisksOf(2);
        moveTo(3);
        add(writer, 10);

        assertThat(countAfterTheLoss()).isEqualTo(110);
    }

    private void saveDisksOf(int... groups) {
        story.passMillis(200);
        for (int group : groups) {
            oldDisks.put(group, stores.get(group - 1).disk().copy());
        }
    }

    /** Also checks that the share takes commits again, and can move on. */
    private long countAfterTheLoss() {
        writer.process().kill();
        oldDisks.forEach((group, disk) -> stores.get(group - 1).swapDisk(disk));
        stores.forEach(SimulatedServer::start);
        story.passMillis(3_000);
        var forcing = story.cluster.newClient(0).hawser().adminAsync("force-rejoin", Json.write(Order.forGroup(null)));
        // It is refused if the groups have gone on by themselves.
        story.cluster.await(forcing::isDone, Micros.ofSeconds(15), () -> "the force is answered");
        story.gateway().kill();
        story.gateway().start();
        story.cluster.awaitReady();

        SimulatedClient restarted = story.connect(SHARE);
        add(restarted, 1);
        moveTo(1);
        return restarted.share(SHARE).counter("boxes").get(restarted.hawser().snapshot()) - 1;
    }

    private void add(SimulatedClient client, int boxes) {
        assertThat(story.await(client.hawser()
                        .runAsync(tx -> client.share(SHARE).counter("boxes").add(tx, boxes))))
                .isInstanceOf(Outcome.Committed.class);
    }

    private void moveTo(int group) {
        order(group);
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
