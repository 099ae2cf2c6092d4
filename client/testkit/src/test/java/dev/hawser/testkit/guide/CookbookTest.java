package dev.hawser.testkit.guide;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.AbortReason;
import dev.hawser.Feed;
import dev.hawser.FeedBatch;
import dev.hawser.FeedChange;
import dev.hawser.FeedCommit;
import dev.hawser.Hawser;
import dev.hawser.Lease;
import dev.hawser.Match;
import dev.hawser.Outcome;
import dev.hawser.OutcomeUnknownException;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.SharedQueue;
import dev.hawser.testkit.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The recipes that need a cluster of their own. */
@Timeout(120)
class CookbookTest {
    private static final Container BOX = new Container("MSKU1", Container.Status.IN_YARD, 21_000);

    private final TestCluster cluster = TestCluster.start();
    private final Hawser hawser = cluster.connect();
    private final Share share = hawser.create("yard/001");
    private final SharedMap<String, Container> yard = share.map("slots", Container.class);
    private final List<String> shown = new ArrayList<>();

    @BeforeEach
    void fillYard() throws OutcomeUnknownException {
        hawser.run(tx -> yard.put(tx, "A-12", BOX));
    }

    @AfterEach
    void stop() {
        hawser.close();
        cluster.close();
    }

    @Test
    void uniqueness() {
        hawser.admin("create-index", """
                {"name": "number", "pattern": "yard/*", "map": "slots", "field": "number", "unique": true}""");

        for (Match match : hawser.find("number", "MSKU1")) {
            shown.add(match.share() + " " + match.key());
        }

        assertThat(shown).containsExactly("yard/001 A-12");
        SharedMap<String, Container> next = hawser.create("yard/002").map("slots", Container.class);
        assertThat(hawser.runAsync(tx -> next.put(tx, "B-1", BOX)).join())
                .isInstanceOfSatisfying(
                        Outcome.Aborted.class,
                        aborted -> assertThat(aborted.reason()).isEqualTo(AbortReason.DUPLICATE));
    }

    @Test
    void feed() throws OutcomeUnknownException {
        hawser.run(tx -> yard.delete(tx, "A-12"));
        try (Lease<String> lease = hawser.lease(share.map("controllers", String.class), "QC1", Duration.ofSeconds(5))) {
            hawser.run(tx -> lease.acquire(tx, "controller-7"));
        }

        hawser.createFeed("billing", "yard/*");

        Feed feed = hawser.feed("billing", "yard/*").only("slots");
        FeedBatch batch;
        do {
            batch = feed.next();
            for (FeedCommit commit : batch.commits()) {
                for (FeedChange change : commit.changes()) {
                    bill(change.key(), change.before(Container.class), change.after(Container.class));
                }
            }
            feed.acknowledge(batch.position());
        } while (!batch.isCaughtUp());

        assertThat(shown).containsExactly("A-12 null " + BOX, "A-12 " + BOX + " null");
    }

    private void bill(@Nullable Object key, @Nullable Container before, @Nullable Container after) {
        shown.add(key + " " + before + " " + after);
    }

    @Test
    void lease() throws OutcomeUnknownException {
        SharedMap<String, String> controllers = share.map("controllers", String.class);
        SharedQueue<String> orders = share.queue("orders", String.class);
        try (Lease<String> crane = hawser.lease(controllers, "QC1", Duration.ofSeconds(5))) {
            hawser.run(tx -> crane.acquire(tx, "controller-7"));
            hawser.run(tx -> {
                crane.require(tx);
                orders.append(tx, "lift MSKU1");
            });
        }

        String order = hawser.transact(tx -> controllers.containsKey(tx, "QC1") ? tx.awaitChange() : orders.take(tx));
        assertThat(order).isEqualTo("lift MSKU1");
    }
}
