package dev.hawser.simulation.workload;

import dev.hawser.Changes;
import dev.hawser.InDoubtException;
import dev.hawser.NoSuchShareException;
import dev.hawser.Outcome;
import dev.hawser.Ref;
import dev.hawser.Resolution;
import dev.hawser.Share;
import dev.hawser.ShareDeletedException;
import dev.hawser.ShareNotOpenException;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.UnavailableException;
import dev.hawser.client.mapping.StoredRef;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Planners that create and delete a share for each ship's call, and the judge of what they see. The other workloads' oracles know shares
 * only by name, so this one has its own.
 *
 * <p>Each commit puts a numbered move into a call's share, and a reference to it into the quay's share, which is never deleted. So in
 * every snapshot a call has exactly the moves that the quay refers to, and at the end the quay has exactly those that committed.
 */
public final class Port {
    private static final String QUAY = "quay";
    private static final Duration DEADLINE = Duration.ofSeconds(3);

    private final SimulatedCluster cluster;
    private final Dice dice;
    private final List<String> names;
    private final List<Planner> planners = new ArrayList<>();

    /** For each name, the highest generation whose deletion has been confirmed. */
    private final Map<String, Long> deletedThrough = new TreeMap<>();

    private final Map<String, Integer> deletionsBegun = new TreeMap<>();
    private final Map<String, Integer> deletionsEnded = new TreeMap<>();

    /** For each name, the generation that a creation has returned after every deletion had ended, until the next one begins. */
    private final Map<String, Long> kept = new TreeMap<>();

    private final Set<Integer> committed = new TreeSet<>();
    private final Map<Integer, TransactionId> unknown = new TreeMap<>();
    private final Set<Integer> expired = new TreeSet<>();
    private int moves;
    private int callsUnderWay;
    private boolean stopped;

    /** What the quay holds of a move. */
    public record Note(Ref<Integer> move) {}

    public Port(SimulatedCluster cluster, int nameCount, Dice dice) {
        this.cluster = cluster;
        this.dice = dice;
        names = IntStream.range(0, nameCount)
                .mapToObj(number -> "call" + number)
                .toList();
    }

    public SimulatedClient addPlanner() {
        SimulatedClient client = cluster.connect(cluster.newClient(dice.oneOf(0, 50, 2_000)), List.of(QUAY));
        planners.add(new Planner(client));
        return client;
    }

    public void stop() {
        stopped = true;
    }

    /** Judges the outcome once the faults have been healed, and closes the planners. */
    public void judge(long limitMicros) {
        cluster.await(() -> callsUnderWay == 0, limitMicros, () -> "the planners' " + callsUnderWay + " calls end");
        SimulatedClient auditor = cluster.newClient(0);
        unknown.forEach((move, id) -> {
            Resolution resolution =
                    cluster.await(auditor.hawser().resolveAsync(id), limitMicros, "move " + move + " resolves");
            if (resolution instanceof Resolution.Committed) {
                committed.add(move);
            } else if (resolution instanceof Resolution.Expired) {
                expired.add(move);
            }
        });
        cluster.await(auditor.open(List.of(QUAY)), limitMicros, "the quay opens");
        // A transaction waits for the doubts of commits that have resolved, but that the quay's group has yet to log.
        Set<Integer> noted = new TreeSet<>();
        var reading = auditor.hawser().runAsync(tx -> {
            noted.clear();
            noted.addAll(notesIn(auditor.share(QUAY)).keys(tx));
        });
        Outcome<?> read = cluster.await(reading, limitMicros, "the quay is read");
        Violation.require(read instanceof Outcome.Committed, () -> "the quay could not be read: " + read);
        noted.removeAll(expired);
        Violation.require(
                noted.equals(committed), () -> "the quay has " + noted + ", but these committed: " + committed);

        // A deletion whose caller gave up must have been finished by the cluster, or the name could not be used.
        List<Share> latest = cluster.await(auditor.open(names), limitMicros, "every name can be used");
        latest.forEach(this::requireNoLateDeletion);
        for (Planner planner : planners) {
            latest.forEach(share -> planner.awaitNewsOf(share, limitMicros));
            planner.client.hawser().close();
        }
        auditor.hawser().close();
    }

    private void requireNoLateDeletion(Share created) {
        long generation = generationOf(created);
        Violation.require(
                generation == kept.getOrDefault(created.name(), generation),
                () -> "%s was deleted by a call that had ended before it was created".formatted(created));
    }

    private boolean isConfirmedDeleted(Share call) {
        return generationOf(call) <= deletedThrough.getOrDefault(call.name(), -1L);
    }

    private static SharedMap<Integer, Integer> movesIn(Share call) {
        return call.map("moves", Integer.class, Integer.class);
    }

    private static SharedMap<Integer, Note> notesIn(Share quay) {
        return quay.map("notes", Integer.class, Note.class);
    }

    private static long generationOf(Share call) {
        return ((StoredRef<?>) movesIn(call).ref(0)).target().generation();
    }

    private final class Planner {
        private final SimulatedClient client;
        private final SharedMap<Integer, Note> notes;

        /** The latest handle on each name, which goes on being used after its share has been deleted. */
        private final Map<String, Share> calls = new TreeMap<>();

        private final Set<String> creating = new TreeSet<>();

        /** The shares of whose deletion the watcher must be told. */
        private final Set<String> watched = new TreeSet<>();

        Planner(SimulatedClient client) {
            this.client = client;
            notes = notesIn(client.share(QUAY));
            client.hawser().watch(client.loop(), (snapshot, changes) -> client.guarded(() -> check(snapshot, changes)));
            actLater();
        }

        private void actLater() {
            client.loop().schedule(dice.scaled(Micros.ofMillis(2), Micros.ofMillis(150)), () -> {
                if (!stopped) {
                    act(dice.pick(names));
                    actLater();
                }
            });
        }

        private void act(String name) {
            Share call = calls.get(name);
            if (call == null || (call.isDeleted() && dice.chance(0.6))) {
                create(name);
            } else if (dice.chance(0.06)) {
                delete(call);
            } else if (dice.chance(0.04)) {
                // Whether the move is taken does not matter. Deletions must meet shares that are moving, or have moved.
                client.hawser()
                        .adminAsync(
                                "move",
                                "{\"share\":\"%s\",\"group\":%d}"
                                        .formatted(
                                                name,
                                                dice.between(1, cluster.shape().groups())));
            } else {
                move(call);
            }
        }

        private void create(String name) {
            long goneBefore = deletedThrough.getOrDefault(name, -1L);
            if (client.hawser().snapshot().holds(name) || !creating.add(name)) {
                return;
            }
            int endedBefore = deletionsEnded.getOrDefault(name, 0);
            callsUnderWay++;
            client.when(client.hawser().createAsync(List.of(name)), (shares, failure) -> {
                callsUnderWay--;
                creating.remove(name);
                if (shares == null) {
                    requireUnavailable(failure);
                    return;
                }
                long generation = generationOf(shares.get(0));
                Violation.require(
                        generation > goneBefore,
                        () -> "%s opened generation %d of %s after it was deleted".formatted(client, generation, name));
                if (deletionsBegun.getOrDefault(name, 0) == endedBefore) {
                    requireNoLateDeletion(shares.get(0));
                    kept.put(name, generation);
                }
                calls.put(name, shares.get(0));
            });
        }

        /** Whatever share the call finds under the name, the one that this process had is gone when it returns. */
        private void delete(Share call) {
            callsUnderWay++;
            deletionsBegun.merge(call.name(), 1, Integer::sum);
            kept.remove(call.name());
            CompletableFuture<Boolean> deletion = client.hawser()
                    .locateAsync(call.name())
                    .thenCompose(found -> client.hawser().deleteAsync(call.name(), found.id()))
                    .exceptionallyCompose(failure -> failure.getCause() instanceof NoSuchShareException
                            ? CompletableFuture.completedFuture(false)
                            : CompletableFuture.failedFuture(failure));
            client.when(deletion, (found, failure) -> {
                callsUnderWay--;
                deletionsEnded.merge(call.name(), 1, Integer::sum);
                if (found != null) {
                    deletedThrough.merge(call.name(), generationOf(call), Math::max);
                } else {
                    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
                    Violation.require(cause instanceof UnavailableException, () -> client + " failed: " + failure);
                }
            });
        }

        private void move(Share call) {
            int move = ++moves;
            boolean reads = dice.chance(0.3);
            boolean wasDeleted = isConfirmedDeleted(call);
            callsUnderWay++;
            var outcome = client.hawser().transactAsync(TransactionOptions.DEFAULT.withDeadline(DEADLINE), tx -> {
                movesIn(call).put(tx, move, reads ? movesIn(call).size(tx) : 0);
                notes.put(tx, move, new Note(movesIn(call).ref(move)));
                return move;
            });
            client.when(outcome, (result, failure) -> {
                callsUnderWay--;
                Violation.require(
                        failure == null || failure instanceof ShareDeletedException,
                        () -> "move " + move + " failed: " + failure);
                if (result instanceof Outcome.Committed) {
                    Violation.require(
                            !wasDeleted, () -> "move " + move + " committed to " + call + " after it was deleted");
                    committed.add(move);
                } else if (result instanceof Outcome.Unknown<?> doubt) {
                    unknown.put(move, doubt.id());
                }
            });
        }

        private void check(Snapshot snapshot, Changes changes) {
            changes.deletedShares().forEach(watched::remove);
            Set<String> present = new TreeSet<>(snapshot.shares());
            present.addAll(snapshot.unavailableShares());
            Violation.require(
                    present.containsAll(watched), () -> client + " lost one of " + watched + " without being told");
            // A share that no call has been given may leave without a word, when the open that wanted it has given up.
            calls.values().stream()
                    .filter(call -> snapshot.holds(call.name())
                            && generationOf(snapshot.share(call.name())) == generationOf(call))
                    .forEach(call -> watched.add(call.name()));
            if (snapshot.holds(QUAY)) {
                names.stream().filter(snapshot::holds).forEach(name -> checkWhole(snapshot, snapshot.share(name)));
            }
        }

        private void checkWhole(Snapshot snapshot, Share call) {
            try {
                Set<Integer> referredTo = new TreeSet<>();
                for (Note note : notes.values(snapshot)) {
                    if (note.move().share().equals(call.name()) && reaches(snapshot, note.move())) {
                        referredTo.add(((Long) note.move().key()).intValue());
                    }
                }
                Set<Integer> present = new TreeSet<>(movesIn(call).keys(snapshot));
                Violation.require(
                        present.equals(referredTo),
                        () -> "%s sees at %d the moves %s in %s, and references to %s"
                                .formatted(client, snapshot.time(), present, call, referredTo));
            } catch (InDoubtException parked) {
                // The snapshot says that it does not know.
            }
        }

        private boolean reaches(Snapshot snapshot, Ref<Integer> move) {
            try {
                move.get(snapshot);
                return true;
            } catch (ShareNotOpenException ofAnotherGeneration) {
                return false;
            }
        }

        /** The process must hear that its share of the name is deleted if, and only if, it is not the latest. */
        void awaitNewsOf(Share latest, long limitMicros) {
            Share own = calls.get(latest.name());
            if (own != null) {
                boolean isOld = generationOf(own) < generationOf(latest);
                cluster.await(
                        () -> own.isDeleted() == isOld,
                        limitMicros,
                        () -> "%s takes its %s for %s".formatted(client, own, isOld ? "deleted" : "alive"));
            }
        }

        private void requireUnavailable(@Nullable Throwable failure) {
            Violation.require(failure instanceof UnavailableException, () -> client + " failed: " + failure);
        }
    }
}
