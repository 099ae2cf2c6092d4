package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.simulation.cluster.SimulatedClient;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One share takes 60% of the heap of a server that is only a gateway. */
class CopiesForABackupTest {
    private final Scenario story = new Scenario(3, 3, 2);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyTheCopiesOfApplicationsMakeTheClusterFull(boolean forAnOperator) {
        load();
        SimulatedClient reader = forAnOperator ? story.cluster.newOperatorsTool() : story.cluster.newClient(0);
        story.await(reader.open(List.of("share0")));

        assertThat(addData()).isInstanceOf(forAnOperator ? Outcome.Committed.class : Outcome.Refused.class);
    }

    @Test
    void aCopyThatAnApplicationHasClosedAgainIsTheBackupsAlone() {
        load();
        story.await(story.cluster.newOperatorsTool().open(List.of("share0")));

        story.connect("share0").close("share0");

        assertThat(addData()).isInstanceOf(Outcome.Committed.class);
    }

    private void load() {
        SimulatedClient loader = story.connect("share0");
        SharedMap<Integer, String> files = loader.share("share0").map("files", Integer.class, String.class);
        for (int file = 0; file < 24; file++) {
            int key = file;
            story.await(loader.hawser().runAsync(tx -> files.put(tx, key, "x".repeat(100_000))));
        }
        loader.process().kill();
        story.gateway().setHeapBytes(4 << 20);
        story.gateway().kill();
        story.gateway().start();
        story.cluster.awaitReady();
    }

    private Outcome<?> addData() {
        SimulatedClient writer = story.connect("share1");
        story.passMillis(2_000);

        return story.await(writer.hawser()
                .runAsync(
                        tx -> writer.share("share1").map("slots", String.class).put(tx, "A-12", "MSKU1")));
    }
}
