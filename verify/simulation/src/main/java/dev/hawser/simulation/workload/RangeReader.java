package dev.hawser.simulation.workload;

import dev.hawser.Changes;
import dev.hawser.InDoubtException;
import dev.hawser.NoSuchShareException;
import dev.hawser.Range;
import dev.hawser.RangeNotOpenException;
import dev.hawser.Share;
import dev.hawser.Snapshot;
import dev.hawser.Subscription;
import dev.hawser.TransactionOptions;
import dev.hawser.UnavailableException;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.model.MapSubject;
import dev.hawser.simulation.model.Operation;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A process that keeps opening and closing ranges of shares, works in them, and loses its link. Whatever it can read must be true. */
final class RangeReader {
    private static final int MAX_HOLDS = 5;
    private static final int MAX_IN_FLIGHT = 4;
    private static final long WATCH_MICROS = 2_000_000;
    private static final long PAUSE_MICROS = 1_000_000;
    private static final String IN_DOUBT = "in doubt";
    private static final String NOT_OPEN = "not open";

    private final Audit audit;
    private final Mix mix;
    private final SimulatedClient client;
    private final Dice dice;
    private final List<Hold> holds = new ArrayList<>();
    private int inFlight;

    /** A handle, and the cells that it is sure to have. */
    private record Hold(Share share, int from, int to, boolean hasLists) {}

    RangeReader(Audit audit, Mix mix, SimulatedClient client, Dice dice) {
        this.audit = audit;
        this.mix = mix;
        this.client = client;
        this.dice = dice;
    }

    void start() {
        watch();
        client.loop().execute(this::act);
    }

    /** It pauses now and then, as ranges are dropped only while nobody watches. */
    private void watch() {
        Subscription watcher = client.hawser()
                .watch(client.loop(), (snapshot, changes) -> client.guarded(() -> check(snapshot, changes)));
        client.loop().schedule(WATCH_MICROS, watcher::close);
        client.loop().schedule(WATCH_MICROS + PAUSE_MICROS, this::watch);
    }

    private void act() {
        client.loop().schedule(dice.scaled(5_000, 200_000), this::act);
        look();
        int roll = dice.between(0, 99);
        if (roll < 2) {
            loseLink();
        } else if (!holds.isEmpty() && (roll < 12 || holds.size() >= MAX_HOLDS)) {
            holds.remove(dice.between(0, holds.size() - 1)).share.close();
        } else if (inFlight < MAX_IN_FLIGHT) {
            inFlight++;
            if (roll < 40 || holds.isEmpty()) {
                open(dice.pick(mix.shares()));
            } else {
                transact();
            }
        }
    }

    private void loseLink() {
        audit.cluster().links().reset(client.name());
        Runnable mend = audit.cluster().network().partition(client.name()::equals, SimulatedServer::isServer);
        audit.cluster().timeline().after(dice.scaled(1_000, 3_000_000), mend);
    }

    private void open(String name) {
        int from = dice.between(0, MapSubject.KEYS - 1);
        int to = from + dice.between(1, 3);
        boolean hasLists = dice.chance(0.4);
        List<Range> ranges = dice.chance(0.03)
                ? List.of()
                : List.of(
                        Range.of("cells", from, to),
                        Range.of(hasLists ? "lists" : dice.pick(List.of("blobs", "none"))));
        audit.note(() -> client + " opens " + ranges + " of " + name);
        client.when(client.open(name, ranges), (share, failure) -> {
            inFlight--;
            if (share != null) {
                holds.add(new Hold(share, from, to, hasLists));
                look();
            } else if (!(failure instanceof UnavailableException || failure instanceof NoSuchShareException)) {
                throw new Violation(client + " could not open " + name + ": " + failure);
            }
        });
    }

    /** Some of the operations fall outside the ranges, and their transactions must then write nothing. */
    private void transact() {
        List<Operation<?>> operations = new ArrayList<>();
        for (Hold hold : dice.some(2, holds)) {
            var cells = new MapSubject(hold.share.name());
            operations.add(dice.chance(0.7) ? cells.increment(hold.from) : cells.draw(dice, audit.uniqueValue()));
        }
        var plan = new Plan(List.of(), dice.some(1, audit.lists().inUse(sharesWithLists(holds))), operations);
        audit.start(client, plan, TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(2)))
                .ended()
                .thenRun(() -> inFlight--);
    }

    private void look() {
        long askedNanos = audit.nowNanos();
        Snapshot snapshot = client.hawser().snapshot();
        List<Hold> available = holds.stream()
                .filter(hold -> !snapshot.unavailableShares().contains(hold.share.name()))
                .toList();
        for (Hold hold : available) {
            for (int key = hold.from; key < hold.to; key++) {
                Violation.require(
                        !read(snapshot, hold.share.name(), key).equals(NOT_OPEN),
                        () -> client + " has lost some of " + hold);
            }
        }
        checkCells(snapshot);
        audit.view(client, snapshot, askedNanos, audit.lists().inUse(sharesWithLists(available)), List.of());
    }

    /** Each cell must be as the model has it. The changes must lead to it from the last snapshot, name no cell that is not open, and lose none. */
    private void check(Snapshot snapshot, Changes changes) {
        for (String share : snapshot.shares()) {
            Map<Integer, String> told = new HashMap<>();
            MapSubject.cells(snapshot.share(share))
                    .changes(changes)
                    .forEach(change ->
                            told.put(change.key(), change.isInDoubt() ? IN_DOUBT : String.valueOf(change.after())));
            for (int key = 0; key < MapSubject.KEYS; key++) {
                int cell = key;
                String now = read(snapshot, share, cell);
                String before = changes.before().holds(share) ? read(changes.before(), share, cell) : now;
                String expected =
                        told.getOrDefault(cell, before.equals(NOT_OPEN) && !now.equals(NOT_OPEN) ? "null" : before);
                Violation.require(
                        now.equals(expected),
                        () -> "%s has %s/%d as %s at %d, but its changes give %s"
                                .formatted(client, share, cell, now, snapshot.time(), expected));
            }
        }
        checkCells(snapshot);
    }

    private void checkCells(Snapshot snapshot) {
        for (String share : snapshot.shares()) {
            for (int key = 0; key < MapSubject.KEYS; key++) {
                int cell = key;
                String now = read(snapshot, share, cell);
                if (!now.equals(NOT_OPEN) && !now.equals(IN_DOUBT)) {
                    audit.model()
                            .viewed(
                                    client.name(),
                                    new MapSubject(share),
                                    cells -> String.valueOf(cells.get(cell)),
                                    snapshot.time(),
                                    now);
                }
            }
        }
    }

    private static List<String> sharesWithLists(List<Hold> some) {
        return some.stream()
                .filter(Hold::hasLists)
                .map(hold -> hold.share.name())
                .distinct()
                .toList();
    }

    private static String read(Snapshot snapshot, String share, int key) {
        try {
            return String.valueOf(MapSubject.cells(snapshot.share(share)).get(snapshot, key));
        } catch (InDoubtException inDoubt) {
            return IN_DOUBT;
        } catch (RangeNotOpenException notOpen) {
            return NOT_OPEN;
        }
    }
}
