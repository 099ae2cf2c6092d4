package dev.hawser.simulation.workload;

import dev.hawser.InDoubtException;
import dev.hawser.Outcome;
import dev.hawser.ShareNotOpenException;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Races a newer program's put of a record with an older program's blind put or delete of the same key. The older one's snapshot often
 * lacks the newer field, so that only the leader's check of unknown fields can keep it.
 */
final class TwoPrograms {
    record NewBox(String number, String hazard) {}

    private record Stored(String share, String key, long time) {}

    private static final TransactionOptions BRIEF = TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(2));

    private final Class<?> oldBox = FreshClass.like(OldBox.class);
    private final List<Stored> stored = new ArrayList<>();

    /** Has a process once for each of its writes that is planned or under way. */
    private final List<SimulatedClient> busy = new ArrayList<>();

    private int races;

    void race(SimulatedClient newer, SimulatedClient older, String share, Dice dice) {
        String key = "box" + ++races;
        write(
                newer,
                share,
                dice,
                tx -> boxes(newer, share, NewBox.class).put(tx, key, new NewBox(key, "acid")),
                time -> stored.add(new Stored(share, key, time)));
        Consumer<Transaction> removal = dice.chance(0.5)
                ? tx -> putNew(tx, boxes(older, share, oldBox), key)
                : tx -> boxes(older, share, oldBox).delete(tx, key);
        write(older, share, dice, removal, time -> {});
    }

    @SuppressWarnings("unchecked") // The map is one of that class.
    private <T> void putNew(Transaction tx, SharedMap<String, T> boxes, String key) {
        try {
            boxes.put(tx, key, (T) oldBox.getConstructor(String.class).newInstance("old"));
        } catch (ReflectiveOperationException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    private void write(
            SimulatedClient client, String share, Dice dice, Consumer<Transaction> body, Consumer<Long> onCommitted) {
        busy.add(client);
        client.loop().schedule(dice.scaled(10, 20_000), () -> {
            if (!client.openShares().contains(share)) {
                busy.remove(client);
                return;
            }
            client.when(client.hawser().runAsync(BRIEF, body), (outcome, failure) -> {
                busy.remove(client);
                Violation.require(
                        failure == null
                                || failure instanceof ShareNotOpenException
                                || String.valueOf(failure).contains("hazard"),
                        () -> "a write of " + client + " failed: " + failure);
                if (outcome instanceof Outcome.Committed<?> committed) {
                    onCommitted.accept(committed.time());
                }
            });
        });
    }

    /** Tells whether all writes by living processes have ended. */
    boolean areOver() {
        return busy.stream().noneMatch(client -> client.process().isAlive());
    }

    /** Takes a snapshot of all shares. */
    void check(SimulatedClient client, Snapshot snapshot) {
        for (Stored put : stored) {
            try {
                NewBox box = boxes(client, put.share, NewBox.class).get(snapshot, put.key);
                Violation.require(
                        put.time > snapshot.time() || (box != null && "acid".equals(box.hazard)),
                        () -> "an older program has removed the hazard of " + put + ", and left " + box);
            } catch (InDoubtException stillUnderWay) {
                // A recovery does not wait for the older program. A later one looks again.
            }
        }
    }

    private static <T> SharedMap<String, T> boxes(SimulatedClient client, String share, Class<T> type) {
        return client.share(share).map("boxes-of-two-programs", type);
    }
}
