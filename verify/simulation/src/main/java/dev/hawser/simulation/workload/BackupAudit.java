package dev.hawser.simulation.workload;

import dev.hawser.FeedChange;
import dev.hawser.FeedCommit;
import dev.hawser.client.backup.Increment;
import dev.hawser.client.backup.IncrementReader;
import dev.hawser.client.backup.RollingCopy;
import dev.hawser.client.backup.Spool;
import dev.hawser.client.collections.RecordedChange;
import dev.hawser.client.copy.PageCursor;
import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.history.HistoryPosition;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.Values;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Violation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A continuous backup, whose process keeps dying once it has its base. Any moment that is restored from it must be what the feed adds up to
 * by then, and {@link FeedAudit} judges the feed.
 */
public final class BackupAudit {
    private static final long CATCH_UP_MICROS = Micros.ofSeconds(30);
    private static final int MOMENTS = 3;

    private final SimulatedCluster cluster;
    private final Dice dice;
    private final Map<ListedShare, Pages> base = new LinkedHashMap<>();
    private final List<Increment> increments = new ArrayList<>();
    private long baseTime;
    private @Nullable HistoryPosition position;
    private @Nullable SimulatedClient client;

    public BackupAudit(SimulatedCluster cluster, Dice dice) {
        this.cluster = cluster;
        this.dice = dice;
    }

    /** Takes the base unless it has one, and follows the cluster until {@link #stop}. */
    public void follow() {
        stop();
        SimulatedClient run = cluster.newClient(0);
        client = run;
        run.loop().schedule(dice.scaled(1_000, Micros.ofSeconds(3)), () -> {
            if (position == null) {
                Spool spool = newSpool();
                copy(run, new RollingCopy(run.hawser().feeds(), "*", spool, run.loop()), spool);
            } else {
                followFrom(run, position);
            }
        });
    }

    public void stop() {
        if (client != null) {
            client.process().kill();
            client = null;
        }
    }

    private Spool newSpool() {
        Spool.Scratch memory = bytes -> {
            Slice kept = Slice.of(Values.copy(bytes));
            return () -> kept;
        };
        return new Spool(memory, (int) dice.scaled(100, 1 << 20), name -> true);
    }

    private void copy(SimulatedClient run, RollingCopy copy, Spool spool) {
        if (copy.isDone()) {
            spool.shares().forEach(share -> base.put(share, objectsOf(share, spool)));
            baseTime = copy.moment().latest();
            position = HistoryPosition.after(baseTime);
            followFrom(run, position);
        } else {
            Runnable again = () -> run.loop().schedule(dice.scaled(100, 200_000), () -> copy(run, copy, spool));
            FeedAudit.whenAnswered(run, copy.step(), again, obstacle -> again.run());
        }
    }

    private void followFrom(SimulatedClient run, HistoryPosition after) {
        read(run, new IncrementReader(run.hawser().feeds(), "*", after));
        cluster.timeline().after(dice.scaled(Micros.ofSeconds(1), Micros.ofSeconds(20)), () -> {
            if (run.equals(client)) {
                follow();
            }
        });
    }

    private void read(SimulatedClient run, IncrementReader reader) {
        FeedAudit.whenAnswered(run, reader.next(), () -> read(run, reader), increment -> {
            increments.add(increment);
            position = increment.through();
            run.loop().schedule(reader.isCaughtUp() ? dice.scaled(20_000, 500_000) : 0, () -> read(run, reader));
        });
    }

    /** Takes all commits of a cluster that is well and quiet. */
    public void judge(List<FeedCommit> commits) {
        long lastTime = commits.isEmpty() ? 0 : commits.get(commits.size() - 1).time();
        follow();
        cluster.await(
                () -> position != null && position.wholeTime() >= lastTime,
                CATCH_UP_MICROS,
                () -> "the backup catches up");
        stop();
        check(baseTime, commits);
        List<Long> later = commits.stream()
                .map(FeedCommit::time)
                .filter(time -> time > baseTime)
                .toList();
        for (int i = 0; i < MOMENTS && !later.isEmpty(); i++) {
            check(i == 0 ? lastTime : dice.pick(later) - dice.between(0, 1), commits);
        }
    }

    private void check(long time, List<FeedCommit> commits) {
        Spool spool = newSpool();
        base.forEach((share, pages) -> forEachObject(pages, spool.addCopy(share)));
        increments.forEach(increment -> spool.add(increment, time));
        Map<String, Pages> restored = new TreeMap<>();
        spool.shares().forEach(share -> restored.put(share.name(), objectsOf(share, spool)));
        requireSame("the backup", restored, commits, time, share -> true);
    }

    private static Pages objectsOf(ListedShare share, Spool spool) {
        List<Change> puts = new ArrayList<>();
        spool.objectsOf(share).forEachRemaining(puts::add);
        return Pages.EMPTY.with(puts);
    }

    /** Fails unless the shares hold just what the commits up to the time have left, in those that count. */
    static void requireSame(
            String what, Map<String, Pages> shares, List<FeedCommit> commits, long time, Predicate<String> counts) {
        Map<String, Map<String, String>> expected = new TreeMap<>();
        commits.stream().takeWhile(commit -> commit.time() <= time).forEach(commit -> {
            commit.changes().forEach(change -> apply(change, expected));
            commit.deletedShares().forEach(expected::remove);
        });
        expected.entrySet().removeIf(share -> share.getValue().isEmpty() || !counts.test(share.getKey()));
        Map<String, Map<String, String>> held = new TreeMap<>();
        shares.forEach((share, pages) -> forEachObject(pages, put -> {
            CollectionKey collection = CollectionKey.owning(put.key());
            var change = collection == null
                    ? null
                    : new RecordedChange(share, collection, put.key(), null, put.applyTo(null));
            if (change != null && !change.saysNothing()) {
                apply(change, held);
            }
        }));
        held.values().removeIf(Map::isEmpty);
        Violation.require(
                held.equals(expected),
                () -> "at %d %s has %s, but the feed adds up to %s".formatted(time, what, held, expected));
    }

    private static void apply(FeedChange change, Map<String, Map<String, String>> shares) {
        boolean isCounterAtZero = change.kind() == FeedChange.Kind.COUNTER && Objects.equals(change.afterJson(), "0");
        shares.computeIfAbsent(change.share(), unused -> new TreeMap<>())
                .compute(
                        change.kind() + " " + change.collection() + "/" + change.key(),
                        (unused, before) -> isCounterAtZero ? null : change.afterJson());
    }

    private static void forEachObject(Pages pages, Consumer<Change> action) {
        for (PageCursor cursor = pages.scan(KeyRange.ORDINARY); cursor.next(); ) {
            action.accept(new Change.Put(cursor.key(), cursor.value()));
        }
    }
}
