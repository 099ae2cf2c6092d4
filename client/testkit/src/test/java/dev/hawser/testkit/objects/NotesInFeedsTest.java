package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Feed;
import dev.hawser.FeedBatch;
import dev.hawser.FeedChange;
import dev.hawser.FeedCommit;
import dev.hawser.Hawser;
import dev.hawser.HistoryQuery;
import dev.hawser.MappingException;
import dev.hawser.Share;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** See journal/bugs/a-note-stops-a-feeds-consumer.md. */
class NotesInFeedsTest extends TwoProcesses {
    record Box(String number, int weightKg) {}

    record Slot(String block, int row, int tier) {}

    record Reordered(String block, int tier, int row) {}

    private static final Slot SLOT = new Slot("A", 1, 2);

    @Test
    void aConsumerGetsOnlyWhatApplicationsHaveStored() throws Exception {
        var box = new Box("MSKU1", 9_000);
        us.run(tx -> {
            yard.map("slots", Slot.class, Box.class).put(tx, new Slot("A", 1, 2), box);
            yard.map("$imports", String.class).put(tx, "a file", "finished");
            yard.map("$own", Box.class).put(tx, "a", box);
        });
        assertThat(yard.map("$keys", String.class).size(us.snapshot())).isOne();

        assertThat(changesIn(us.createFeed("billing", yard.name())))
                .extracting(change -> change.after(Box.class))
                .containsExactly(box, box);
    }

    @Test
    void aConsumerGetsTheCollectionsThatItNamesAndNotesOnlyThen() throws Exception {
        var lease = us.lease(yard.map("cranes", String.class), "QC1", Duration.ofMinutes(1));
        us.run(tx -> lease.acquire(tx, "mine"));
        us.run(tx -> yard.counter("moves").add(tx, 1));
        Feed feed = us.createFeed("naming", yard.name());

        assertThat(changesIn(feed)).map(FeedChange::collection).containsExactly("cranes", "moves");
        assertThat(changesIn(us.feed("naming", yard.name()).only("*", "$leases")))
                .map(FeedChange::collection)
                .containsExactlyInAnyOrder("cranes", "$leases", "moves");
        assertThat(us.feed("naming", yard.name()).only("moves").next().commits())
                .hasSize(1);
        assertThat(us.history(HistoryQuery.of(yard.name())).flatMap(commit -> commit.changes().stream()))
                .hasSize(2);
        assertThat(us.history(HistoryQuery.of(yard.name()).collection("$leases")))
                .hasSize(1);
        assertThatThrownBy(() -> feed.only("yard/slots")).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void aReorderedKeyIsRefusedWhetherTheNoteIsOlderThanTheFeedOrComesWithIt() throws Exception {
        us.run(tx -> yard.map("slots", Slot.class, String.class).put(tx, SLOT, "X"));
        try (Hawser stranger = cluster.connect()) {
            Feed feed = stranger.createFeed("late", yard.name(), Feed.Start.NOW);
            us.run(tx -> yard.map("slots", Slot.class, String.class).put(tx, SLOT, "Y"));
            FeedChange ofOldNote = nextChangeIn(feed);
            us.run(tx -> yard.set("taken", Slot.class).add(tx, SLOT));
            FeedChange ofNewNote = nextChangeIn(feed);

            stranger.run(tx -> List.of(ofOldNote, ofNewNote).forEach(NotesInFeedsTest::assertOnlyASlot));
        }
    }

    @Test
    void alsoInTheHistoryAndInItsQueries() throws Exception {
        us.run(tx -> yard.map("slots", Slot.class, String.class).put(tx, SLOT, "X"));
        var query = HistoryQuery.of(yard.name());

        assertOnlyASlot(us.history(query.key(SLOT)).toList().get(0).changes().get(0));
        assertThatThrownBy(() -> us.history(query.key(new Reordered("A", 2, 1))).toList())
                .isInstanceOf(MappingException.class);
    }

    @Test
    void aFeedFollowsANoteThatIsReplacedAndOutlivesItsShare() throws Exception {
        Feed feed = us.createFeed("whole", yard.name());
        var reordered = new Reordered("A", 3, 4);
        us.run(tx -> yard.set("taken", Slot.class).add(tx, SLOT));
        us.run(tx -> {
            yard.set("taken", Slot.class).remove(tx, SLOT);
            yard.map("$keys", String.class).discard(tx, "taken/set/SII");
        });
        us.run(tx -> yard.set("taken", Reordered.class).add(tx, reordered));
        us.delete(yard.name(), us.locate(yard.name()).id());

        List<FeedChange> changes = new ArrayList<>();
        while (changes.size() < 3) {
            changes.addAll(changesIn(feed));
        }
        assertOnlyASlot(changes.get(0));
        assertOnlyASlot(changes.get(1));
        assertThat(changes.get(2).key(Reordered.class)).isEqualTo(reordered);
    }

    @Test
    void alsoIfTheShareIsDeletedAndTheNoteIsOlderThanTheFeed() throws Exception {
        us.run(tx -> yard.map("slots", Slot.class, String.class).put(tx, SLOT, "X"));
        Feed feed = us.createFeed("behind", yard.name(), Feed.Start.NOW);
        us.run(tx -> yard.map("slots", Slot.class, String.class).put(tx, SLOT, "Y"));
        us.delete(yard.name(), us.locate(yard.name()).id());

        assertOnlyASlot(nextChangeIn(feed));
    }

    @Test
    void andIfManySuchDeletionsLieFarAheadAmongOthers() throws Exception {
        var random = new Random(1);
        String prefix = yard.name() + "/";
        List<Share> shares = new ArrayList<>(
                us.create(IntStream.range(0, 12).mapToObj(i -> prefix + i).toList()));
        us.run(tx -> shares.forEach(
                share -> share.map("slots", Slot.class, String.class).put(tx, SLOT, "X")));
        Feed feed = us.createFeed("far-behind", prefix + "*", Feed.Start.NOW).only("slots");
        int puts = 0;
        while (shares.size() > 1) {
            Share share = shares.get(random.nextInt(shares.size()));
            if (random.nextInt(4) == 0) {
                us.delete(share.name(), us.locate(share.name()).id());
                shares.remove(share);
            } else {
                String filling = puts++ + "Y".repeat(random.nextInt(100_000));
                us.run(tx -> share.map("slots", Slot.class, String.class).put(tx, SLOT, filling));
            }
        }

        List<FeedChange> changes = new ArrayList<>();
        while (changes.size() < puts) {
            changes.addAll(changesIn(feed));
        }
        assertThat(changes).hasSize(puts).allSatisfy(NotesInFeedsTest::assertOnlyASlot);
    }

    @Test
    void andIfItsNotesFillSeveralPagesOrOneWentEarlier() throws Exception {
        us.run(tx -> yard.map("slots", Slot.class, String.class).put(tx, SLOT, "X"));
        us.run(tx -> yard.set("taken", Slot.class).add(tx, SLOT));
        Feed feed = us.createFeed("unnoted", yard.name(), Feed.Start.NOW);
        us.run(tx -> yard.set("taken", Slot.class).remove(tx, SLOT));
        us.run(tx -> yard.map("$keys", String.class).discard(tx, "taken/set/SII"));
        for (int i = 0; i < 20; i++) {
            String name = "other" + i;
            us.run(tx -> yard.map("$keys", String.class).put(tx, name, "n".repeat(100_000)));
        }
        us.run(tx -> yard.map("slots", Slot.class, String.class).put(tx, SLOT, "Y"));
        us.delete(yard.name(), us.locate(yard.name()).id());

        List<FeedCommit> commits = new ArrayList<>();
        while (commits.stream().allMatch(commit -> commit.deletedShares().isEmpty())) {
            commits.addAll(feed.next().commits());
        }
        assertThat(commits.get(commits.size() - 1).changes()).isEmpty();
        assertThat(commits).flatMap(FeedCommit::changes).hasSize(2).allSatisfy(NotesInFeedsTest::assertOnlyASlot);
    }

    @Test
    @ExpectedToFail("journal/bugs/a-reordered-key-passes-where-no-note-is-left.md")
    void alsoIfNoWriterHasLeftANote() throws Exception {
        var slots = yard.map("slots", Slot.class, String.class);
        us.run(tx -> slots.put(tx, SLOT, "X"));
        us.run(tx -> yard.map("$keys", String.class).discard(tx, "slots/map/SII"));

        assertThatThrownBy(() ->
                        yard.map("slots", Reordered.class, String.class).get(us.snapshot(), new Reordered("A", 1, 2)))
                .isInstanceOf(MappingException.class);
    }

    private static void assertOnlyASlot(FeedChange change) {
        assertThat(change.key(Slot.class)).isEqualTo(SLOT);
        assertThatThrownBy(() -> change.key(Reordered.class))
                .isInstanceOf(MappingException.class)
                .hasMessageContainingAll("[block, row, tier]", "[block, tier, row]");
    }

    private static FeedChange nextChangeIn(Feed feed) {
        List<FeedChange> changes;
        do {
            changes = changesIn(feed);
        } while (changes.isEmpty());
        return changes.get(0);
    }

    private static List<FeedChange> changesIn(Feed feed) {
        List<FeedChange> changes = new ArrayList<>();
        FeedBatch batch;
        do {
            batch = feed.next();
            batch.commits().forEach(commit -> changes.addAll(commit.changes()));
        } while (!batch.isCaughtUp());
        return changes;
    }
}
