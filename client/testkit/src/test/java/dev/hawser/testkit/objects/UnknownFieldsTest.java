package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Share;
import dev.hawser.SharedMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An old program moves and edits what a new one has stored. Only container "X" is hazardous, wherever it goes. */
class UnknownFieldsTest extends TwoProcesses {
    record NewBox(String number, int weight, @Nullable String hazmat) {}

    record OldBox(String number, int weight) {}

    record NewSlot(@Nullable NewBox box) {}

    record OldSlot(@Nullable OldBox box) {}

    private static final NewBox X = new NewBox("X", 1, "class 3");
    private static final NewBox Y = new NewBox("Y", 2, null);

    @BeforeEach
    void stock() throws Exception {
        us.run(tx -> {
            newer(yard).put(tx, "a", X);
            newer(yard).put(tx, "b", Y);
        });
    }

    @Test
    void aSwapTakesEachContainersFieldsAlong() throws Exception {
        us.run(tx -> {
            OldBox first = older(yard).require(tx, "a");
            older(yard).put(tx, "a", older(yard).require(tx, "b"));
            older(yard).put(tx, "b", first);
        });
        assertThat(newer(yard).values(us.snapshot())).containsExactly(Y, X);
    }

    @Test
    void soDoesASwapOfValuesFromAnEarlierSnapshot() throws Exception {
        List<OldBox> shown = older(yard).values(us.snapshot());
        System.gc();
        us.run(tx -> {
            older(yard).put(tx, "a", shown.get(1));
            older(yard).put(tx, "b", shown.get(0));
        });
        assertThat(newer(yard).values(us.snapshot())).containsExactly(Y, X);
    }

    @Test
    void soDoesASwapOfNestedRecords() throws Exception {
        SharedMap<String, NewSlot> newer = berth.map("bays", NewSlot.class);
        SharedMap<String, OldSlot> older = berth.map("bays", OldSlot.class);
        us.run(tx -> {
            newer.put(tx, "a", new NewSlot(X));
            newer.put(tx, "b", new NewSlot(Y));
        });
        us.run(tx -> {
            OldBox first = older.require(tx, "a").box();
            older.put(tx, "a", new OldSlot(older.require(tx, "b").box()));
            older.put(tx, "b", new OldSlot(first));
        });
        assertThat(newer.values(us.snapshot())).containsExactly(new NewSlot(Y), new NewSlot(X));
    }

    @Test
    void aContainerKeepsItsFieldsThroughAQueueAListAndAnotherShare() throws Exception {
        us.run(tx -> yard.queue("gate", OldBox.class).append(tx, older(yard).require(tx, "a")));
        OldBox taken = us.transact(tx -> yard.queue("gate", OldBox.class).take(tx));
        us.run(tx -> berth.list("jobs", OldBox.class).append(tx, "1", taken));
        us.run(tx -> older(berth)
                .put(tx, "bay", berth.list("jobs", OldBox.class).values(tx).get(0)));

        assertThat(newer(berth).get(us.snapshot(), "bay")).isEqualTo(X);
    }

    @Test
    void aBuiltRecordIsAnEditUnlessItOverwrites() throws Exception {
        us.run(tx -> older(yard).put(tx, "a", new OldBox("X", 5)));
        us.run(tx -> older(yard)
                .put(tx, "a", new OldBox("X", older(yard).require(tx, "a").weight() + 1)));
        assertThat(newer(yard).get(us.snapshot(), "a")).isEqualTo(new NewBox("X", 6, "class 3"));

        us.run(tx -> older(yard).overwrite(tx, "a", new OldBox("Z", 7)));
        assertThat(newer(yard).get(us.snapshot(), "a")).isEqualTo(new NewBox("Z", 7, null));
    }

    @Test
    void aMoveToAnotherKeyCanBeFollowedByAnEdit() throws Exception {
        us.run(tx -> {
            older(yard).delete(tx, "b");
            older(yard).moveTo(tx, "a", older(yard), "b");
            older(yard).put(tx, "b", new OldBox("X", 9));
        });
        assertThat(newer(yard).entries(us.snapshot())).containsOnly(Map.entry("b", new NewBox("X", 9, "class 3")));
    }

    private static SharedMap<String, NewBox> newer(Share share) {
        return share.map("slots", NewBox.class);
    }

    private static SharedMap<String, OldBox> older(Share share) {
        return share.map("slots", OldBox.class);
    }
}
