package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An id resolves as nothing written, and the directory alone is then forced to go on from a replica that has missed the fence. */
class LostFenceTest {
    private static final String SHARE = "share1";

    private final Scenario story = new Scenario(3, 3, 2);
    private final SimulatedClient minter;
    private final TransactionId id;

    LostFenceTest() {
        for (int i = 0; i < 3; i++) {
            story.cluster.addServer(true, false).start();
        }
        story.passMillis(40_000);
        admin("stop-balancing", Order.forGroup(null));
        List<Integer> voters = votersOf(0);
        List<Integer> lost = List.of(
                voters.stream().filter(votersOf(1)::contains).findFirst().orElseThrow(),
                voters.stream().filter(votersOf(2)::contains).findFirst().orElseThrow());
        SimulatedServer behind = story.cluster.server(voters.stream()
                .filter(voter -> !lost.contains(voter))
                .findFirst()
                .orElseThrow());
        behind.cutPower();
        story.passMillis(2_000);

        minter = story.connect();
        id = minter.hawser().newTransactionId();
        assertThat(resolve()).isInstanceOf(Resolution.NothingWritten.class);

        for (int server : lost) {
            story.cluster.server(server).cutPower();
            story.cluster.server(server).swapDisk(new SimulatedDisk(new Dice(server)));
        }
        story.cluster.servers().forEach(SimulatedServer::start);
        story.passMillis(7_000);
        admin("force-rejoin", Order.forGroup(0));
        story.passMillis(10_000);
    }

    @Test
    void theIdDoesNotCommitInAGroupThatIsAddedLater() {
        admin("grow", Order.forGroups(3));
        story.passMillis(3_000);
        admin("move", Order.forMove(SHARE, 3));
        story.passMillis(3_000);
        assertThat(story.gateway().catalog().share(SHARE)).hasFieldOrPropertyWithValue("group", 3);

        assertThat(add(id)).isNotInstanceOf(Outcome.Committed.class);

        assertThat(resolve()).isInstanceOf(Resolution.NothingWritten.class);
        TransactionId fresh = minter.hawser().newTransactionId();
        assertThat(story.gateway().catalog().groupCount()).isEqualTo(3);
        assertThat(add(fresh)).isInstanceOf(Outcome.Committed.class);
    }

    /** The clock of the directory's leader is no proof, as it may be behind the id's birth. */
    @Test
    void noGroupIsAddedUntilGroupOneHasToldOfItsFences() {
        Runnable mend = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.AskFenced);
        var growing = minter.hawser().adminAsync("grow", Json.write(Order.forGroups(3)));
        story.passMillis(2_000);
        assertThat(story.gateway().catalog().groupCount()).isEqualTo(2);

        mend.run();

        story.await(growing);
        assertThat(story.gateway().catalog().groupCount()).isEqualTo(3);
    }

    private Resolution resolve() {
        return story.await(story.connect().hawser().resolveAsync(id));
    }

    private Outcome<?> add(TransactionId under) {
        return story.await(minter.hawser()
                .runAsync(
                        TransactionOptions.DEFAULT.withId(under),
                        tx -> minter.share(SHARE).counter("boxes").add(tx, 1)));
    }

    private List<Integer> votersOf(int group) {
        return Json.read(admin("status", Order.forGroup(null)), ClusterStatus.class)
                .groups()
                .get(group)
                .wanted();
    }

    private String admin(String command, Order order) {
        SimulatedClient console = story.cluster.newOperatorsTool();
        String answer = story.cluster.await(
                console.hawser().adminAsync(command, Json.write(order)), Micros.ofSeconds(20), command);
        console.process().kill();
        return answer;
    }
}
