package dev.hawser.testkit.guide;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.OutcomeUnknownException;
import dev.hawser.SharedMap;
import dev.hawser.testkit.TestCluster;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The README's sample, with what it takes to run it. */
@Timeout(120)
@SuppressWarnings("SameNameButDifferent") // The sample declares a Container of its own.
class ReadmeTest {
    private final Executor uiThread = Runnable::run;
    private final List<String> drawn = new CopyOnWriteArrayList<>();

    @Test
    void containerEndsOnTheShipAndIsNeverDrawnTwice() throws Exception {
        try (TestCluster cluster = TestCluster.start();
                Hawser auditor = cluster.connect()) {
            sample(cluster.addresses());

            SharedMap<String, Container> yard = auditor.open("yard/A").map("slots", Container.class);
            SharedMap<String, Container> ship = auditor.open("berth/1").map("slots", Container.class);
            assertThat(yard.keys(auditor.snapshot())).isEmpty();
            assertThat(ship.keys(auditor.snapshot())).containsExactly("bay-3");
            assertThat(drawn).isSubsetOf("[] []", "[A-12] []", "[] [bay-3]");
        }
    }

    private void sample(String addresses) throws OutcomeUnknownException {
        record Container(String number, int weightKg) {}

        try (Hawser hawser = Hawser.connect(addresses)) {
            SharedMap<String, Container> yard = hawser.create("yard/A").map("slots", Container.class);
            SharedMap<String, Container> ship = hawser.create("berth/1").map("slots", Container.class);
            hawser.watch(uiThread, (snapshot, changes) -> draw(yard.keys(snapshot), ship.keys(snapshot)));

            hawser.run(tx -> yard.put(tx, "A-12", new Container("MSKU1", 21_000)));

            // Runs again if it loses a race. Returns once the move is on a majority of disks, and in our own copy.
            boolean moved = hawser.transact(tx -> {
                if (!yard.containsKey(tx, "A-12") || ship.containsKey(tx, "bay-3")) {
                    return false;
                }
                ship.put(tx, "bay-3", yard.require(tx, "A-12"));
                yard.delete(tx, "A-12");
                return true;
            });
            System.out.println(moved ? "Moved." : "Somebody was faster.");
        }
    }

    private void draw(Collection<String> yard, Collection<String> ship) {
        drawn.add(yard + " " + ship);
    }
}
