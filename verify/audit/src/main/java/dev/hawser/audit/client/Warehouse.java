package dev.hawser.audit.client;

import dev.hawser.Hawser;
import dev.hawser.ReadContext;
import dev.hawser.Share;
import dev.hawser.SharedCounter;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Topic;
import dev.hawser.audit.record.Recorder;
import dev.hawser.rig.Waits;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * A share of thousands of objects, where the port's have a few dozen. It is too large to record, so it checks itself:
 * each commit adds what it changed to a checksum, which the objects of any snapshot must sum up to. For one thread.
 */
final class Warehouse {
    private static final int BAYS = 20_000;
    private static final int MOST_BAYS_IN_A_COMMIT = 400;
    private static final int COMMITS_BETWEEN_COUNTS = 5;

    private final Hawser hawser;
    private final Recorder recorder;
    private final String shareName;
    private final SharedMap<String, String> bays;
    private final SharedCounter checksum;
    private Snapshot held;

    Warehouse(Hawser hawser, Share share, Recorder recorder) {
        this.hawser = hawser;
        this.recorder = recorder;
        this.shareName = share.name();
        this.bays = share.map("bays", String.class);
        this.checksum = share.counter("checksum");
        this.held = hawser.snapshot();
    }

    void workAndCount(Random dice) {
        for (int n = 0; n < COMMITS_BETWEEN_COUNTS; n++) {
            long seed = dice.nextLong();
            // The checksum must hold whatever the outcome is.
            hawser.tryTransact(TransactionOptions.DEFAULT, tx -> restock(tx, new Random(seed)));
            Waits.sleepMillis(dice.nextInt(200));
        }
        Snapshot latest = hawser.snapshot();
        count(latest, dice);
        count(held, dice);
        if (dice.nextInt(10) == 0) {
            held = latest;
        }
    }

    /** Fills or clears neighbouring bays, or bays all over the warehouse. */
    private int restock(Transaction tx, Random dice) {
        int count = 1 + dice.nextInt(1 + dice.nextInt(MOST_BAYS_IN_A_COMMIT));
        int first = dice.nextInt(BAYS);
        int stride = dice.nextBoolean() ? 1 : 1 + dice.nextInt(BAYS);
        boolean clears = dice.nextInt(3) == 0;
        for (int n = 0; n < count; n++) {
            String bay = bay((first + n * stride) % BAYS);
            String goods = clears ? null : dice.nextInt() + "x".repeat(dice.nextInt(200));
            checksum.add(tx, hash(bay, goods) - hash(bay, bays.get(tx, bay)));
            if (goods == null) {
                bays.delete(tx, bay);
            } else {
                bays.put(tx, bay, goods);
            }
        }
        return count;
    }

    private void count(Snapshot snapshot, Random dice) {
        if (snapshot.unavailableShares().contains(shareName)) {
            return;
        }
        Map<String, String> all = bays.scan(snapshot, bay(0), null, BAYS + 1);
        long sum = all.entrySet().stream()
                .mapToLong(entry -> hash(entry.getKey(), entry.getValue()))
                .sum();
        recorder.add(new Event.Probed(
                Topic.LARGE_SHARE,
                "the warehouse at " + snapshot.time(),
                "checksum %d of %d bays, 0 differ".formatted(checksum.get(snapshot), bays.size(snapshot)),
                "checksum %d of %d bays, %d differ".formatted(sum, all.size(), differing(snapshot, all, dice))));
    }

    /** Counts the bays of a sample for which a single read disagrees with the scan. */
    private long differing(ReadContext snapshot, Map<String, String> scanned, Random dice) {
        return dice.ints(MOST_BAYS_IN_A_COMMIT, 0, BAYS)
                .mapToObj(Warehouse::bay)
                .filter(bay -> !Objects.equals(bays.get(snapshot, bay), scanned.get(bay)))
                .count();
    }

    private static String bay(int number) {
        return "bay" + number;
    }

    private static long hash(String bay, @Nullable String goods) {
        return goods == null ? 0 : (bay + goods).hashCode();
    }
}
