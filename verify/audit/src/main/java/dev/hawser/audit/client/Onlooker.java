package dev.hawser.audit.client;

import dev.hawser.Changes;
import dev.hawser.Hawser;
import dev.hawser.InDoubtException;
import dev.hawser.Share;
import dev.hawser.ShareUnavailableException;
import dev.hawser.Snapshot;
import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Occasion;
import dev.hawser.audit.record.Event.Topic;
import dev.hawser.audit.record.Recorder;
import dev.hawser.audit.record.Step;
import dev.hawser.rig.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Reads whole shares from the snapshots of one connection, and records what it saw. */
final class Onlooker {
    private final Hawser hawser;
    private final String client;
    private final Recorder recorder;

    Onlooker(Hawser hawser, String client, Recorder recorder) {
        this.hawser = hawser;
        this.client = client;
        this.recorder = recorder;
    }

    Snapshot lookAtLatest(List<Block> blocks) {
        long fromNanos = System.nanoTime();
        Snapshot snapshot = hawser.snapshot();
        recorder.add(read(snapshot, blocks, Occasion.LATEST, fromNanos, freshNanos(snapshot)));
        if (!snapshot.unavailableShares().isEmpty()) {
            long askedNanos = System.nanoTime();
            Snapshot whole = hawser.lastWholeSnapshot();
            // It may be from before some of these shares were opened.
            List<Block> known =
                    blocks.stream().filter(block -> knows(whole, block)).toList();
            recorder.add(read(whole, known, Occasion.LAST_WHOLE, askedNanos, freshNanos(whole)));
        }
        return snapshot;
    }

    void lookAgain(Snapshot held, List<Block> blocks) {
        recorder.add(read(held, blocks, Occasion.HELD, System.nanoTime(), freshNanos(held)));
    }

    /** Opens shares that are closed, and records that they claim all that was confirmed before the request. */
    List<Block> open(Endpoint endpoint, List<Integer> numbers, Occasion occasion) {
        long askedNanos = System.nanoTime();
        List<Share> shares =
                hawser.open(numbers.stream().map(endpoint::shareName).toList());
        List<Block> blocks = IntStream.range(0, numbers.size())
                .mapToObj(i -> Block.of(numbers.get(i), shares.get(i)))
                .toList();
        long fromNanos = System.nanoTime();
        recorder.add(read(hawser.snapshot(), blocks, occasion, fromNanos, askedNanos));
        return blocks;
    }

    /** Records a restored cluster's state under the time of its backup, which claims all that was confirmed before it was asked for. */
    void lookAtRestored(List<Block> blocks, long askedNanos, long time) {
        Event.Viewed view = read(hawser.snapshot(), blocks, Occasion.RESTORED, askedNanos, askedNanos);
        recorder.add(new Event.Viewed(
                client,
                view.occasion(),
                view.fromNanos(),
                view.toNanos(),
                view.freshNanos(),
                time,
                view.shares(),
                view.doubted(),
                view.unavailable(),
                view.steps()));
    }

    /** Waits for the shares that are unavailable. Call it once all faults are over. */
    void awaitReturns(Duration patience) {
        Waits.until(patience, () -> hawser.snapshot().unavailableShares().isEmpty());
        recorder.add(new Event.Probed(
                Topic.RETURNS,
                client,
                "[]",
                hawser.snapshot().unavailableShares().toString()));
    }

    void onChanges(Snapshot snapshot, Changes changes, List<Block> blocks, Set<Integer> deleted) {
        Set<String> changed = new TreeSet<>();
        for (Block block : blocks) {
            block.slots().changedKeys(changes).forEach(key -> changed.add(block.number() + "/" + key));
        }
        List<Event.Told> commits = changes.commits().stream()
                .map(commit ->
                        new Event.Told(commit.id().toString(), commit.time(), commit.visibleFrom(), commit.isLate()))
                .toList();
        Event.Viewed view = read(snapshot, blocks, Occasion.WATCHED, System.nanoTime(), freshNanos(snapshot));
        recorder.add(new Event.Delivered(view, changes.isCatchUp(), commits, changed, deleted));
    }

    private static boolean knows(Snapshot snapshot, Block block) {
        String name = block.share().name();
        return snapshot.holds(name) || snapshot.unavailableShares().contains(name);
    }

    private void readInVain(Snapshot snapshot, Block block) {
        String got;
        try {
            got = "read " + block.slots().get(snapshot, Block.NOTE);
        } catch (ShareUnavailableException e) {
            got = snapshot.holds(e.share()) ? "held" : e.share();
        }
        recorder.add(new Event.Probed(
                Topic.UNAVAILABLE,
                client + " at " + snapshot.time(),
                block.share().name(),
                got));
    }

    /** Reads the clock before the age, so that a pause between the two cannot make the claim look bolder. */
    private static long freshNanos(Snapshot snapshot) {
        long nowNanos = System.nanoTime();
        Duration age = snapshot.age();
        return nowNanos - (age.toDays() > 365 ? Duration.ofDays(365) : age).toNanos();
    }

    private Event.Viewed read(
            Snapshot snapshot, List<Block> blocks, Occasion occasion, long fromNanos, long freshNanos) {
        Calls calls = new Calls(snapshot, "");
        Set<Integer> shares = new TreeSet<>();
        Set<Integer> doubted = new TreeSet<>();
        Set<Integer> unavailable = new TreeSet<>();
        for (Block block : blocks) {
            if (snapshot.unavailableShares().contains(block.share().name())) {
                unavailable.add(block.number());
                readInVain(snapshot, block);
                continue;
            }
            shares.add(block.number());
            List<Runnable> reads = new ArrayList<>(List.of(
                    () -> calls.scan(block, 0, Step.SLOTS, Step.SLOTS),
                    () -> calls.get(block, Step.HEADER),
                    () -> calls.get(block, Block.NOTE),
                    () -> calls.get(block, Block.SEAL),
                    () -> calls.get(block, Block.FORM),
                    () -> calls.get(block, Step.BERTH_PLAN),
                    () -> calls.count(block, Step.TALLY),
                    () -> calls.count(block, Block.CRANES),
                    () -> calls.count(block, Block.WAITING),
                    () -> calls.queue(block),
                    () -> calls.order(block)));
            if (occasion == Occasion.FINAL) {
                reads.add(() -> calls.receipts(block));
            }
            for (Runnable read : reads) {
                try {
                    read.run();
                } catch (InDoubtException e) {
                    doubted.add(block.number());
                }
            }
        }
        return new Event.Viewed(
                client,
                occasion,
                fromNanos,
                System.nanoTime(),
                freshNanos,
                snapshot.time(),
                shares,
                doubted,
                unavailable,
                calls.steps());
    }
}
