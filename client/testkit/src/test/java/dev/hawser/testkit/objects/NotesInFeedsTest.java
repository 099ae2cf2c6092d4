package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Feed;
import dev.hawser.FeedBatch;
import dev.hawser.FeedChange;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** See journal/bugs/a-note-stops-a-feeds-consumer.md. */
class NotesInFeedsTest extends TwoProcesses {
    record Box(String number, int weightKg) {}

    record Slot(String block, int row, int tier) {}

    @Test
    void aConsumerGetsOnlyWhatApplicationsHaveStored() throws Exception {
        var box = new Box("MSKU1", 9_000);
        us.run(tx -> {
            yard.map("slots", Slot.class, Box.class).put(tx, new Slot("A", 1, 2), box);
            yard.map("$imports", String.class).put(tx, "a file", "finished");
            yard.map("$own", Box.class).put(tx, "a", box);
        });
        assertThat(yard.map("$keys", String.class).size(us.snapshot())).isOne();

        Feed feed = us.createFeed("billing", yard.name());
        List<FeedChange> changes = new ArrayList<>();
        FeedBatch batch;
        do {
            batch = feed.next();
            batch.commits().forEach(commit -> changes.addAll(commit.changes()));
        } while (!batch.isCaughtUp());

        assertThat(changes).extracting(change -> change.after(Box.class)).containsExactly(box, box);
    }
}
