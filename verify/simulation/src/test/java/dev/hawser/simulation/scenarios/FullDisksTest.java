package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.TransactionOptions;
import dev.hawser.Update;
import dev.hawser.client.feed.FeedReader;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Stores go away and come back while their disks have no room for history. */
class FullDisksTest extends FeedStory {
    private static final long DISK_BYTES = 60 << 20;

    /** This leaves the history room for its last few commits. */
    private static final long TIGHT_DISK_BYTES = 130 << 20;

    record Plan(int step, String pad) {}

    @Test
    void aConsumerReadsTheLastCopy() {
        readTheLastCopyAfterACutOf(0, TIGHT_DISK_BYTES);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/a-paused-store-makes-full-disks-drop-unread-history.md",
            withExceptions = AssertionError.class)
    void aConsumerReadsTheLastCopyThoughItsStoreWasAway() {
        readTheLastCopyAfterACutOf(15_000, TIGHT_DISK_BYTES);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/disks-that-fill-in-turn-drop-unread-history.md",
            withExceptions = AssertionError.class)
    void aConsumerReadsTheLastCopyThoughTheOtherStoresKeepNothing() {
        readTheLastCopyAfterACutOf(0, DISK_BYTES);
    }

    private void readTheLastCopyAfterACutOf(int millis, long diskBytes) {
        SimulatedClient client = story.connect();
        FeedReader feed = open(client, "billing");
        List<SimulatedServer> stores = story.cluster.stores();
        write(client, 20, 100_000);
        for (SimulatedServer store : stores) {
            store.disk().setCapacity(diskBytes);
            story.passMillis(5_000);
        }

        Runnable mend = cutOff(stores.get(2));
        story.passMillis(millis);
        mend.run();
        story.passMillis(10_000);

        assertThatCode(() -> assertThat(pages(feed, 20)).hasSize(20)).doesNotThrowAnyException();
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/a-restart-fills-the-disks-with-history.md",
            withExceptions = AssertionError.class)
    void aReplayKeepsTheHistoryWithinTheDisk() {
        story = new Scenario(Shape.plain(1, 1, 1).with(ReplicationSettings.defaults()));
        SimulatedServer store = story.cluster.stores().get(0);
        store.disk().setCapacity(DISK_BYTES);
        SimulatedClient client = story.connect();
        SharedMap<String, Plan> plans = client.share("share0").map("plans", Plan.class);
        story.await(client.hawser()
                .runAsync(TransactionOptions.DEFAULT, tx -> plans.put(tx, "p", new Plan(0, "x".repeat(500_000)))));
        story.passMillis(3_000);
        for (int i = 0; i < 150; i++) {
            Update patch = Update.set("step", i);
            assertThat(story.await(
                            client.hawser().runAsync(TransactionOptions.DEFAULT, tx -> plans.update(tx, "p", patch))))
                    .isInstanceOf(Outcome.Committed.class);
        }
        assertThat(mostBytesSoonOn(store)).as("before the restart").isLessThan(DISK_BYTES);

        store.kill();
        store.start();

        assertThat(mostBytesSoonOn(store)).as("during the replay").isLessThan(DISK_BYTES);
    }

    private long mostBytesSoonOn(SimulatedServer store) {
        long most = 0;
        for (int millis = 0; millis < 5_000; millis++) {
            story.passMillis(1);
            most = Math.max(most, store.disk().bytesIn(""));
        }
        return most;
    }
}
