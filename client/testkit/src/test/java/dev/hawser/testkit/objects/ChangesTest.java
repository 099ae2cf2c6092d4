package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Changes;
import dev.hawser.EntryChange;
import dev.hawser.Share;
import dev.hawser.ShareNotOpenException;
import dev.hawser.SharedMap;
import dev.hawser.Update;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

/** What a watcher can learn from its two arguments alone. */
class ChangesTest extends TwoProcesses {
    record Box(String owner, int weight) {}

    private final BlockingQueue<Runnable> watcherThread = new LinkedBlockingQueue<>();
    private final BlockingQueue<Changes> told = new LinkedBlockingQueue<>();

    @Test
    void oldAndNewValuesAreGivenForEachCommitAndForTheWholeCall() throws Exception {
        SharedMap<String, Box> boxes = yard.map("boxes", Box.class);
        us.run(tx -> {
            boxes.put(tx, "a", new Box("Acme", 1));
            boxes.put(tx, "b", new Box("Bolt", 1));
        });
        us.watch(watcherThread::add, (snapshot, changes) -> told.add(changes));
        next(watcherThread).run();
        Changes first = next(told);
        assertThat(first.before().shares()).isEmpty();
        assertThat(boxes.changes(first))
                .containsExactly(
                        new EntryChange<>("a", null, new Box("Acme", 1)),
                        new EntryChange<>("b", null, new Box("Bolt", 1)));

        us.run(tx -> {
            boxes.update(tx, "a", Update.set("weight", 7));
            boxes.update(tx, "a", Update.set("weight", 2));
            boxes.put(tx, "c", new Box("Cord", 1));
        });
        us.run(tx -> {
            boxes.update(tx, "a", Update.set("weight", 3));
            boxes.delete(tx, "b");
            boxes.delete(tx, "c");
        });
        // The connection's thread has offered both commits to the watcher before it answers this.
        us.list("");
        next(watcherThread).run();

        Changes both = next(told);
        assertThat(both.commits().stream().map(boxes::changes))
                .containsExactly(
                        List.of(
                                new EntryChange<>("a", new Box("Acme", 1), new Box("Acme", 2)),
                                new EntryChange<>("c", null, new Box("Cord", 1))),
                        List.of(
                                new EntryChange<>("a", new Box("Acme", 2), new Box("Acme", 3)),
                                new EntryChange<>("b", new Box("Bolt", 1), null),
                                new EntryChange<>("c", new Box("Cord", 1), null)));
        assertThat(boxes.changes(both))
                .containsExactly(
                        new EntryChange<>("a", new Box("Acme", 1), new Box("Acme", 3)),
                        new EntryChange<>("b", new Box("Bolt", 1), null));
        assertThat(boxes.keys(both.before())).containsExactly("a", "b");
    }

    @Test
    void aWatcherFindsTheCollectionsOfAShareThatWasOpenedAfterIt() throws Exception {
        Share gate = them.create(yard.name() + "/gate");
        them.run(tx -> gate.counter("trucks").add(tx, 4));
        BlockingQueue<Long> trucks = new LinkedBlockingQueue<>();
        us.watch((snapshot, changes) -> changes.shares()
                .forEach(name ->
                        trucks.add(snapshot.share(name).counter("trucks").get(snapshot))));

        us.open(gate.name());

        assertThat(next(trucks)).isEqualTo(4);
    }

    @Test
    void aSnapshotsShareIsNoHandle() {
        us.snapshot().share(yard.name()).close();
        assertThat(us.snapshot().shares()).containsExactly(yard.name(), berth.name());

        yard.close();
        assertThatThrownBy(() -> us.snapshot().share(yard.name())).isInstanceOf(ShareNotOpenException.class);
    }

    @Test
    void aLiveQueryThatListsTheSharesFollowsThem() throws Exception {
        BlockingQueue<Integer> counts = new LinkedBlockingQueue<>();
        us.liveQuery(snapshot -> snapshot.shares().size(), counts::add);
        assertThat(next(counts)).isEqualTo(2);

        us.create(yard.name() + "/gate");

        assertThat(next(counts)).isEqualTo(3);
    }
}
