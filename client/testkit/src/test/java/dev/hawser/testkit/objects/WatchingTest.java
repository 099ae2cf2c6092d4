package dev.hawser.testkit.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.AbortReason;
import dev.hawser.Changes;
import dev.hawser.Commit;
import dev.hawser.Index;
import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.Share;
import dev.hawser.ShareInspector;
import dev.hawser.ShareInspector.Item;
import dev.hawser.ShareNotOpenException;
import dev.hawser.SharedCounter;
import dev.hawser.SharedList;
import dev.hawser.SharedMap;
import dev.hawser.SharedSet;
import dev.hawser.Snapshot;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class WatchingTest extends TwoProcesses {
    record Crane(String name, List<Integer> bays) {}

    @Test
    void watcherGetsAWholeCommitWithItsIdAndKeys() throws Exception {
        SharedMap<String, Long> weights = yard.map("weights", Long.class);
        SharedSet<Integer> bays = berth.set("bays", Integer.class);
        BlockingQueue<Commit> commits = watchCommits();

        TransactionId id = them.transact(tx -> {
            weights.put(tx, "b", 2L);
            weights.put(tx, "a", 1L);
            bays.add(tx, 4);
            return tx.id();
        });

        Commit commit = next(commits);
        assertThat(commit.id()).isEqualTo(id);
        assertThat(us.resolve(id)).isEqualTo(new Resolution.Committed(commit.time()));
        assertThat(commit.shares()).containsOnly(yard.name(), berth.name());
        assertThat(weights.changedKeys(commit)).containsExactly("a", "b");
        assertThat(bays.changedElements(commit)).containsExactly(4);
        assertThat(yard.counter("weights").changedIn(commit)).isFalse();
    }

    @Test
    void firstCallCoversEverythingThatIsThere() throws Exception {
        SharedMap<String, Long> weights = yard.map("weights", Long.class);
        us.run(tx -> weights.put(tx, "a", 1L));
        BlockingQueue<Changes> calls = new LinkedBlockingQueue<>();
        us.watch(Runnable::run, (snapshot, changes) -> calls.add(changes));

        Changes first = next(calls);
        assertThat(first.isCatchUp()).isTrue();
        assertThat(weights.changedKeys(first)).containsExactly("a");
    }

    @Test
    void liveQueryRunsAgainOnlyForWhatItLastRead() throws Exception {
        SharedMap<String, String> next = yard.map("next", String.class);
        us.run(tx -> Map.of("start", "a", "a", "1", "b", "2").forEach((key, value) -> next.put(tx, key, value)));
        BlockingQueue<String> results = new LinkedBlockingQueue<>();
        us.liveQuery(Runnable::run, snapshot -> next.require(snapshot, next.require(snapshot, "start")), results::add);
        assertThat(next(results)).isEqualTo("1");

        us.run(tx -> next.put(tx, "b", "3"));
        us.run(tx -> next.put(tx, "start", "b"));
        assertThat(next(results)).isEqualTo("3");

        us.run(tx -> next.put(tx, "a", "4"));
        them.run(tx -> next.put(tx, "b", "5"));
        assertThat(next(results)).isEqualTo("5");
    }

    @Test
    void liveQueryFollowsAnIndexAndTheOpeningOfAShare() throws Exception {
        Share late = them.create(yard.name() + "/late");
        SharedMap<String, String> owners = late.map("owners", String.class);
        Index<String, String, String> byOwner = owners.index(owner -> owner);
        BlockingQueue<Integer> counts = new LinkedBlockingQueue<>();
        us.liveQuery(
                Runnable::run,
                snapshot -> snapshot.holds(late.name())
                        ? byOwner.find(snapshot, "Harborline").size()
                        : -1,
                counts::add);
        assertThat(next(counts)).isEqualTo(-1);

        us.open(late.name());
        assertThat(next(counts)).isZero();
        them.run(tx -> owners.put(tx, "MSKU1", "Harborline"));
        assertThat(next(counts)).isEqualTo(1);
    }

    @Test
    void waitingTransactionGivesUpAtItsDeadlineAndLeavesNothing() throws Exception {
        SharedCounter gate = yard.counter("gate");
        Outcome<?> outcome = us.tryTransact(TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(2)), tx -> {
            berth.counter("tries").add(tx, 1);
            return gate.get(tx) > 0 ? "open" : tx.<String>awaitChange();
        });

        assertAborted(outcome, AbortReason.NOTHING_CHANGED);
        assertThat(us.<Long>transact(berth.counter("tries")::get)).isZero();
    }

    @Test
    void closedShareIsGoneFromNewSnapshotsButNotFromHeldOnes() throws Exception {
        SharedCounter moves = yard.counter("moves");
        us.run(tx -> moves.add(tx, 1));
        Snapshot held = us.snapshot();
        yard.close();

        assertThatThrownBy(() -> us.run(tx -> moves.add(tx, 1))).isInstanceOf(ShareNotOpenException.class);
        them.run(tx -> moves.add(tx, 1));
        assertThat(moves.get(held)).isEqualTo(1);
        us.open(yard.name());
        assertThat(moves.get(us.snapshot())).isEqualTo(2);
    }

    @Test
    void inspectorShowsEveryKindOfCollectionWithoutItsClasses() throws Exception {
        SharedList<String> plan = yard.list("plan", String.class);
        us.run(tx -> {
            yard.map("cranes", Long.class, Crane.class).put(tx, 7L, new Crane("Goliath", List.of(1, 2)));
            yard.set("held", String.class).add(tx, "MSKU1");
            yard.counter("moves").add(tx, 3);
            yard.queue("inbox", Boolean.class).append(tx, false);
            plan.append(tx, "b", "second");
            plan.insertBefore(tx, "b", "z", "first");
        });
        ShareInspector inspector = yard.inspector();
        Snapshot now = us.snapshot();

        assertThat(inspector.collections(now)).containsExactly("cranes", "held", "inbox", "moves", "plan");
        assertThat(inspector.item(now, "cranes", "7"))
                .isEqualTo(new Item("cranes", "7", "{\"bays\":[1,2],\"name\":\"Goliath\"}"));
        assertThat(inspector.item(now, "cranes", "seven")).isNull();
        assertThat(inspector.items(now, "held")).containsExactly(new Item("held", "MSKU1", "true"));
        assertThat(inspector.items(now, "moves")).containsExactly(new Item("moves", "", "3"));
        assertThat(inspector.items(now, "plan")).extracting(Item::json).containsExactly("\"first\"", "\"second\"");
        Item queued = inspector.items(now, "inbox").get(0);
        assertThat(inspector.item(now, "inbox", queued.key())).isEqualTo(new Item("inbox", queued.key(), "false"));

        BlockingQueue<Commit> commits = watchCommits();
        us.run(tx -> plan.remove(tx, "z"));
        assertThat(inspector.changedItems(us.snapshot(), next(commits)))
                .containsExactly(new Item("plan", "", "[\"b\"]"), new Item("plan", "z", null));
    }

    /** Returns once the watcher has had its first call, so that later commits are not merged into that. */
    private BlockingQueue<Commit> watchCommits() {
        BlockingQueue<Commit> commits = new LinkedBlockingQueue<>();
        CompletableFuture<Boolean> started = new CompletableFuture<>();
        us.watch(Runnable::run, (snapshot, changes) -> {
            commits.addAll(changes.commits());
            started.complete(true);
        });
        started.join();
        return commits;
    }
}
