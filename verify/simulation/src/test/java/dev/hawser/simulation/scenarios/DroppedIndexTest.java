package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.Json;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An index that has been dropped neither answers nor refuses, anywhere. {@code share1} is in group 2. */
class DroppedIndexTest {
    record Box(String number, String vessel) {}

    private final Scenario story = new Scenario(Shape.plain(1, 3, 2));
    private final SimulatedClient operator = story.connect();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReplacementDoesNotReturnWhileAGatewayAndAGroupMayGoByTheOldOne(boolean unique) {
        SimulatedServer far = story.cluster.addServer(false, true);
        far.start();
        story.cluster.awaitReady();
        SimulatedClient reader = story.cluster.newClient(0, List.of(far));
        story.cluster
                .network()
                .partition(reader.process().host()::equals, story.gateway().host()::equals);
        story.cluster.network().partition(operator.process().host()::equals, far.host()::equals);
        story.await(create("boxes", "number", unique));
        put("a", new Box("X", "Maud"));
        assertThat(story.await(reader.hawser().findAsync("boxes", "X"))).hasSize(1);
        int directory = story.cluster.status().groups().get(0).leader();
        Set<String> near =
                Set.of(story.cluster.server(directory).host(), story.gateway().host());

        Runnable heal = story.cluster
                .network()
                .partition(near::contains, host -> SimulatedServer.isServer(host) && !near.contains(host));
        var replaced = drop("boxes").thenCompose(dropped -> create("boxes", "vessel", unique));
        story.cluster.timeline().after(Micros.ofMillis(1_200), heal);
        story.await(replaced);

        assertThat(story.await(reader.hawser().findAsync("boxes", "Maud"))).hasSize(1);
    }

    @Test
    void aUniqueOneRefusesNothingOnceItsDropHasReturned() {
        enforceNumbers();

        story.await(drop("numbers"));

        assertThat(put("b", new Box("X", "Nora"))).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void norWhileAnotherWaitsForRoomToBeBuilt() {
        enforceNumbers();
        SimulatedServer store = story.leaderOf("share0");
        store.kill();
        store.setHeapBytes(32 << 20);
        store.start();
        story.cluster.awaitReady();
        var ballast = operator.share("share0").map("ballast", Integer.class, String.class);
        for (int key = 0; ; key++) {
            int next = key;
            if (story.await(operator.hawser().runAsync(tx -> ballast.put(tx, next, "x".repeat(100_000))))
                    instanceof Outcome.Refused) {
                break;
            }
        }
        story.passMillis(500);
        story.await(create("vessels", "vessel", true));

        story.await(drop("numbers"));
        story.passMillis(1_000);

        assertThat(put("b", new Box("X", "Nora"))).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aLostGroupHoldsUpNoOrderThatAllGatewaysHaveHeard() {
        enforceNumbers();
        story.leaderOf("share1").kill();
        story.passMillis(3_000);

        assertThat(story.await(drop("numbers"))).contains("dropped");
    }

    private void enforceNumbers() {
        put("a", new Box("X", "Maud"));
        put("b", new Box("Y", "Nora"));
        story.await(create("numbers", "number", true));
        story.await(operator.hawser().duplicatesAsync("numbers"));
        assertThat(put("b", new Box("X", "Nora"))).isInstanceOf(Outcome.Aborted.class);
    }

    private CompletableFuture<String> create(String name, String field, boolean unique) {
        return operator.hawser()
                .adminAsync("create-index", Json.write(new IndexDefinition(name, "share1", "slots", field, unique)));
    }

    private CompletableFuture<String> drop(String name) {
        return operator.hawser().adminAsync("drop-index", "{\"name\":\"" + name + "\"}");
    }

    private Outcome<?> put(String slot, Box box) {
        return story.await(operator.hawser()
                .runAsync(tx -> operator.share("share1").map("slots", Box.class).put(tx, slot, box)));
    }
}
