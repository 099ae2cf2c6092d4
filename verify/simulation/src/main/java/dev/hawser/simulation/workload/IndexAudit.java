package dev.hawser.simulation.workload;

import dev.hawser.AbortReason;
import dev.hawser.Match;
import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.UnavailableException;
import dev.hawser.Update;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.acts.Stage;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Careless writers put, renumber, move and delete a few containers in all shares, and look them up, and this judges what they are told.
 * At the end the commits are replayed in the order of their times. Each
 * lookup must then equal one of the states that it could have met, and under a unique index no state may have a number twice.
 */
public final class IndexAudit {
    private static final int NUMBERS = 5;
    private static final int SLOTS = 3;
    private static final int WRITERS = 3;
    private static final TransactionOptions OPTIONS = TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(3));

    /** A container. */
    public record Box(int number, long stamp) {}

    private static final class Change {
        final long beganNanos;
        long endedNanos = Long.MAX_VALUE;
        long time;

        @Nullable
        TransactionId unknown;

        Consumer<Map<String, Box>> effect = state -> {};

        Change(long beganNanos) {
            this.beganNanos = beganNanos;
        }
    }

    /** A lookup, or a refusal, which must be true of a state between its two instants. */
    private record Claim(long askedNanos, long answeredNanos, String text, Predicate<Map<String, Box>> isTrueOf) {}

    private final SimulatedCluster cluster;
    private final Dice dice;
    private final List<String> shares;

    /** Those of them that the unique index covers. */
    private final List<String> yards = List.of("yard/0", "yard/1");

    private final List<SimulatedClient> clients = new ArrayList<>();
    private final List<Change> changes = new ArrayList<>();
    private final List<Claim> claims = new ArrayList<>();
    private final List<Claim> refusals = new ArrayList<>();
    private int underWay;
    private boolean stopped;

    /** Makes the indexes, on a healthy cluster. */
    public IndexAudit(SimulatedCluster cluster, List<String> others, Dice dice) {
        this.cluster = cluster;
        this.dice = dice;
        shares = Stream.concat(yards.stream(), others.stream()).toList();
        SimulatedClient operator = cluster.newClient(0);
        for (String index : List.of(
                "\"name\":\"all\",\"pattern\":\"*\"", "\"name\":\"yards\",\"pattern\":\"yard/*\",\"unique\":true")) {
            persist(() -> operator.hawser()
                    .adminAsync("create-index", "{%s,\"map\":\"boxes\",\"field\":\"number\"}".formatted(index)));
        }
        // The order alone promises nothing. As for the command line, a unique index holds once it has answered.
        persist(() -> operator.hawser().duplicatesAsync("yards"));
        persist(() -> operator.open(yards));
        operator.hawser().close();
        for (int i = 0; i < WRITERS; i++) {
            SimulatedClient client = cluster.newClient(0);
            shares.forEach(share -> persist(() -> client.findRemote(share)));
            clients.add(client);
        }
    }

    private void persist(Supplier<CompletableFuture<?>> call) {
        for (int tries = 1;
                !cluster.await(
                        call.get().handle((done, failure) -> failure == null),
                        2 * Stage.RECOVERY_MICROS,
                        "the indexes are set up");
                tries++) {
            Violation.require(tries < 3, () -> "the indexes could not be set up");
        }
    }

    public void start() {
        stopped = false;
        clients.forEach(this::actLater);
    }

    public void stop() {
        stopped = true;
    }

    private void actLater(SimulatedClient client) {
        client.loop().schedule(dice.scaled(Micros.ofMillis(1), Micros.ofMillis(400)), () -> {
            if (!stopped) {
                if (underWay < 4 * WRITERS) {
                    act(client);
                }
                actLater(client);
            }
        });
    }

    private void act(SimulatedClient client) {
        String share = dice.pick(dice.chance(0.6) ? yards : shares);
        String other = dice.pick(dice.chance(0.5) ? yards : shares);
        int slot = dice.between(1, SLOTS);
        int target = dice.between(1, SLOTS);
        String place = placeOf(share, slot);
        var box = new Box(dice.between(1, NUMBERS), changes.size());
        SharedMap<Integer, Box> boxes = boxesIn(client, share);
        switch (dice.between(0, 9)) {
            case 0, 1 ->
                write(client, tx -> {
                    boxes.put(tx, slot, box);
                    return state -> state.put(place, box);
                });
            case 2 ->
                write(client, tx -> {
                    boxes.delete(tx, slot);
                    return state -> state.remove(place);
                });
            case 3 ->
                write(client, tx -> {
                    boxes.update(tx, slot, Update.set("number", box.number()));
                    return state -> state.compute(
                            place,
                            (unused, old) -> new Box(
                                    box.number(), Objects.requireNonNull(old).stamp()));
                });
            case 4, 5, 6 ->
                write(client, tx -> {
                    boolean moves = !boxesIn(client, other).containsKey(tx, target)
                            && boxes.moveTo(tx, slot, boxesIn(client, other), target);
                    return moves
                            ? state -> state.put(placeOf(other, target), Objects.requireNonNull(state.remove(place)))
                            : state -> {};
                });
            default -> lookUp(client, dice.chance(0.5), box.number());
        }
    }

    private void write(SimulatedClient client, Function<Transaction, Consumer<Map<String, Box>>> body) {
        var change = new Change(nowNanos());
        changes.add(change);
        underWay++;
        client.when(client.hawser().runAsync(OPTIONS, tx -> change.effect = body.apply(tx)), (outcome, failure) -> {
            underWay--;
            Violation.require(failure == null, () -> "a write to the containers failed: " + failure);
            if (outcome instanceof Outcome.Committed<?> committed) {
                change.time = committed.time();
                change.endedNanos = nowNanos();
            } else if (outcome instanceof Outcome.Unknown) {
                change.unknown = outcome.id();
            } else if (outcome instanceof Outcome.Aborted<?> aborted
                    && aborted.reason() == AbortReason.DUPLICATE
                    && aborted.conflict() != null) {
                String holder =
                        aborted.conflict().share() + ":" + aborted.conflict().key();
                refusals.add(new Claim(
                        change.beganNanos, nowNanos(), aborted.toString(), state -> state.containsKey(holder)));
            }
        });
    }

    private CompletableFuture<List<Match>> lookUp(SimulatedClient client, boolean inYards, int number) {
        long askedNanos = nowNanos();
        underWay++;
        CompletableFuture<List<Match>> lookup = client.hawser().findAsync(inYards ? "yards" : "all", number);
        client.when(lookup, (matches, failure) -> {
            underWay--;
            if (matches == null) {
                Violation.require(failure instanceof UnavailableException, () -> "a lookup failed: " + failure);
                return;
            }
            Map<String, Box> found = new TreeMap<>();
            matches.forEach(
                    match -> found.put(placeOf(match.share(), match.key(Integer.class)), match.value(Box.class)));
            Violation.require(found.size() == matches.size(), () -> "a lookup gave " + matches);
            claims.add(new Claim(
                    askedNanos,
                    nowNanos(),
                    "number %d is at %s".formatted(number, found),
                    state -> holders(state, inYards, number).equals(found)));
        });
        return lookup;
    }

    /** Judges it all, once the faults have been healed. */
    public void judge() {
        stop();
        cluster.await(() -> underWay == 0, 2 * Stage.RECOVERY_MICROS, () -> "the containers' calls end");
        SimulatedClient auditor = cluster.newClient(0);
        for (Change change : changes) {
            Resolution resolution = change.unknown == null
                    ? null
                    : cluster.await(
                            auditor.hawser().resolveAsync(change.unknown), Stage.RECOVERY_MICROS, "a write resolves");
            if (resolution instanceof Resolution.Committed committed) {
                change.time = committed.time();
                change.endedNanos = nowNanos();
            } else if (resolution != null && !(resolution instanceof Resolution.NothingWritten)) {
                // Nobody can tell what the states were.
                return;
            }
        }
        for (int number = 1; number <= NUMBERS; number++) {
            cluster.await(lookUp(auditor, number % 2 == 0, number), Stage.RECOVERY_MICROS, "a lookup is answered");
        }
        List<Change> commits = changes.stream()
                .filter(change -> change.time > 0)
                .sorted(Comparator.comparingLong(change -> change.time))
                .toList();
        List<Map<String, Box>> states = replay(commits);
        claims.forEach(claim -> check(claim, commits, states));
        // A refusal speaks only of the yards. It has no time, so a commit that follows it in another group may precede
        // what it saw.
        List<Map<String, Box>> yardStates =
                states.stream().<Map<String, Box>>map(TreeMap::new).toList();
        yardStates.forEach(state -> state.keySet().removeIf(place -> !place.startsWith("yard/")));
        refusals.forEach(refusal -> check(refusal, commits, yardStates));
        cluster.timeline()
                .note(() -> "the indexes were right %d times, over %d commits"
                        .formatted(claims.size() + refusals.size(), commits.size()));
    }

    private static List<Map<String, Box>> replay(List<Change> commits) {
        Map<String, Box> state = new TreeMap<>();
        List<Map<String, Box>> states = new ArrayList<>(List.of(new TreeMap<>()));
        for (Change commit : commits) {
            commit.effect.accept(state);
            for (int number = 1; number <= NUMBERS; number++) {
                Violation.require(
                        holders(state, true, number).size() <= 1,
                        () -> "the yards have a duplicate at %d: %s".formatted(commit.time, state));
            }
            states.add(new TreeMap<>(state));
        }
        return states;
    }

    private static void check(Claim claim, List<Change> commits, List<Map<String, Box>> states) {
        int first = 0;
        int last = commits.size();
        for (int i = commits.size() - 1; i >= 0; i--) {
            // One that changes nothing may have only read, and then its place among the others does not show.
            if (!states.get(i).equals(states.get(i + 1))) {
                first = commits.get(i).endedNanos < claim.askedNanos ? Math.max(first, i + 1) : first;
                last = commits.get(i).beganNanos > claim.answeredNanos ? i : last;
            }
        }
        List<Map<String, Box>> possible = states.subList(first, last + 1);
        Violation.require(
                possible.stream().anyMatch(claim.isTrueOf),
                () -> "at %d ns, '%s' was true of none of %s".formatted(claim.answeredNanos, claim.text, possible));
    }

    private static Map<String, Box> holders(Map<String, Box> state, boolean inYards, int number) {
        Map<String, Box> holders = new TreeMap<>(state);
        holders.entrySet()
                .removeIf(entry -> entry.getValue().number() != number
                        || (inYards && !entry.getKey().startsWith("yard/")));
        return holders;
    }

    private static String placeOf(String share, int slot) {
        return share + ":boxes/" + slot;
    }

    private static SharedMap<Integer, Box> boxesIn(SimulatedClient client, String share) {
        return Objects.requireNonNull(client.remotes().get(share)).map("boxes", Integer.class, Box.class);
    }

    private long nowNanos() {
        return cluster.timeline().instantNanos();
    }
}
