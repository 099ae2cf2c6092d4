package dev.hawser.simulation.workload;

import dev.hawser.FeedChange;
import dev.hawser.FeedCommit;
import dev.hawser.Lease;
import dev.hawser.LeaseLostException;
import dev.hawser.Outcome;
import dev.hawser.Ref;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.acts.Stage;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Direction;
import dev.hawser.simulation.world.Timeline;
import dev.hawser.simulation.world.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Controllers vie for the leases on two cranes, and record lifts that require them. They freeze, are cut off, go unheard, die, and
 * break each other's leases by hand. The feed must then show that nobody took a crane that was held, and that only its holder made a lift.
 * No lease may end early, outlive its holder, or take with it what another has put.
 */
public final class LeaseAudit {
    private static final int CONTROLLERS = 3;
    private static final Duration TIME_TO_LIVE = Duration.ofSeconds(2);
    private static final TransactionOptions OPTIONS = TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(6));

    /** A leader takes up to ten seconds to find the lease of a holder that it has never heard. */
    private static final long EXPIRY_MICROS = Micros.of(TIME_TO_LIVE.plusSeconds(10 + 2));

    /** What a controller puts under a crane's key without a lease. */
    private static final String BLOCKED = "blocked";

    private record Crane(String share, String name) {}

    private final SimulatedCluster cluster;
    private final Timeline timeline;
    private final Dice dice;
    private final List<String> shares;
    private final List<Crane> cranes;
    private final List<Controller> controllers = new ArrayList<>();

    /** Whether each write has committed, if its caller was told. A write's value is its lease's name, a slash and a number. */
    private final Map<String, Boolean> outcomes = new LinkedHashMap<>();

    /** The leases that were found lost within their first time to live. Only a deletion by hand excuses that. */
    private final Set<String> lostEarly = new TreeSet<>();

    private final List<Runnable> undoings = new ArrayList<>();
    private int lastNumber;
    private boolean stopped = true;

    public LeaseAudit(SimulatedCluster cluster, List<String> shares, Dice dice) {
        this.cluster = cluster;
        this.timeline = cluster.timeline();
        this.dice = dice;
        this.shares = dice.some(3, shares);
        cranes = List.of(new Crane(dice.pick(this.shares), "QC1"), new Crane(dice.pick(this.shares), "QC2"));
        for (int i = 0; i < CONTROLLERS; i++) {
            addController();
        }
    }

    public void start() {
        stopped = false;
    }

    /** Ends the calls and the faults. The leases that are held are still kept alive. */
    public void stop() {
        stopped = true;
        undoings.forEach(Runnable::run);
        undoings.clear();
    }

    /** Ends all controllers, once the faults have been healed. Their entries must go, while that of a new holder stays until it closes. */
    public void finish() {
        stop();
        controllers.forEach(Controller::end);
        SimulatedClient last = cluster.connect(shares);
        Lease<String> lease = last.hawser().lease(mapOf(last, dice.pick(shares), "cranes"), "spare", TIME_TO_LIVE);
        Outcome<Void> outcome = cluster.await(
                last.hawser().runAsync(tx -> lease.acquire(tx, "last/0")), Stage.RECOVERY_MICROS, "a lease is taken");
        Violation.require(outcome instanceof Outcome.Committed, () -> "taking a free lease ended as " + outcome);
        timeline.runFor(Micros.of(TIME_TO_LIVE) * 3 / 2);
        awaitOnly(last, List.of("spare"), EXPIRY_MICROS);
        lease.close();
        awaitOnly(last, List.of(), EXPIRY_MICROS);
        last.hawser().close();
    }

    private void awaitOnly(SimulatedClient watcher, List<String> expected, long limitMicros) {
        long endMicros = timeline.nowMicros() + limitMicros;
        while (true) {
            List<String> held = shares.stream()
                    .flatMap(share ->
                            mapOf(watcher, share, "cranes")
                                    .entries(watcher.hawser().snapshot())
                                    .entrySet()
                                    .stream())
                    .filter(entry -> !entry.getValue().equals(BLOCKED))
                    .map(Map.Entry::getKey)
                    .toList();
            int notes = shares.stream()
                    .mapToInt(share -> watcher.share(share)
                            .inspector()
                            .items(watcher.hawser().snapshot(), "$leases")
                            .size())
                    .sum();
            if (held.equals(expected) && notes == held.size()) {
                return;
            }
            Violation.require(held.containsAll(expected), () -> "a lease has ended though its holder was well");
            Violation.require(timeline.nowMicros() < endMicros, () -> "a lease outlives its holder, among " + held);
            timeline.runFor(Micros.ofMillis(100));
        }
    }

    /** Judges the commits, which are given in their order. */
    public void judge(List<FeedCommit> history) {
        Map<String, String> holders = new HashMap<>();
        Set<String> written = new HashSet<>();
        int notes = 0;
        int ended = 0;
        for (FeedCommit commit : history) {
            for (FeedChange change : commit.changes()) {
                boolean isLift = change.collection().equals("lifts");
                if (change.collection().equals("$leases")) {
                    notes += Boolean.compare(change.afterJson() != null, change.beforeJson() != null);
                } else if (isLift || change.collection().equals("cranes")) {
                    String value = change.after(String.class);
                    if (value == null || value.equals(BLOCKED)) {
                        String holder = holders.remove(change.key());
                        Violation.require(
                                holder != null || commit.label().isEmpty(),
                                () -> commit + " ends a lease, and deletes what another has put");
                        if (holder != null && commit.label().isEmpty()) {
                            lostEarly.remove(holder);
                        }
                        Violation.require(
                                commit.label().isEmpty() || commit.changes().size() == 2,
                                () -> commit + " ends a lease, and leaves its note");
                        ended++;
                        continue;
                    }
                    String writer = value.substring(0, value.indexOf('/'));
                    String holder = holders.put(change.key(), writer);
                    Violation.require(
                            writer.equals(holder) || (holder == null && !isLift),
                            () -> commit + " changes " + change + ", but the lease's holder is " + holder);
                    Violation.require(written.add(value), () -> value + " was written twice");
                }
            }
            Violation.require(notes == holders.size(), () -> commit + " parts a lease's entry from its note");
        }
        Violation.require(lostEarly.isEmpty(), () -> "these leases ended early: " + lostEarly);
        outcomes.forEach((value, committed) -> Violation.require(
                committed == written.contains(value),
                () -> "the feed " + (committed ? "lacks the confirmed " : "has the denied ") + value));
        String summary = "the leases were right over %d writes and %d ends".formatted(written.size(), ended);
        timeline.note(() -> summary);
    }

    private void undoAfter(long micros, Runnable undoing) {
        undoings.add(undoing);
        timeline.after(micros, undoing);
    }

    private void addController() {
        var controller = new Controller();
        controllers.add(controller);
        controller.connect();
    }

    private static SharedMap<String, String> mapOf(SimulatedClient client, String share, String name) {
        return Objects.requireNonNullElseGet(client.remotes().get(share), () -> client.share(share))
                .map(name, String.class);
    }

    /** One lease, from its making to its closing. It may be lost and taken back in between. */
    private final class Claim {
        final String name = "lease" + ++lastNumber;
        final Crane crane = dice.pick(cranes);
        final long madeAtMicros = timeline.nowMicros();
        final Lease<String> lease;
        boolean wasAcquired;
        boolean isClosed;

        Claim(SimulatedClient client) {
            lease = client.hawser().lease(mapOf(client, crane.share, "cranes"), crane.name, TIME_TO_LIVE);
        }

        boolean mayHaveEnded() {
            return isClosed
                    || (timeline.nowMicros() - madeAtMicros) * SimulatedCluster.FASTEST_CLOCK > Micros.of(TIME_TO_LIVE);
        }
    }

    private final class Controller {
        private final SimulatedClient client = cluster.newClient(dice.oneOf(0, 2_000));
        private final boolean opensShares = dice.chance(0.5);
        private int underWay;
        private boolean hasEnded;

        void connect() {
            CompletableFuture<?> found = opensShares
                    ? client.open(shares)
                    : CompletableFuture.allOf(
                            shares.stream().map(client::findRemote).toArray(CompletableFuture<?>[]::new));
            client.when(
                    found, (done, failure) -> later(failure == null ? () -> act(new Claim(client)) : this::connect));
        }

        private void later(Runnable step) {
            client.loop().schedule(dice.scaled(Micros.ofMillis(10), Micros.ofMillis(800)), () -> {
                if (!hasEnded) {
                    step.run();
                }
            });
        }

        private void act(Claim claim) {
            if (!stopped && underWay < 2) {
                if (claim.wasAcquired ? dice.chance(0.7) : dice.chance(0.1)) {
                    lift(claim);
                } else {
                    acquire(claim);
                }
                // These fall amid the call, which is when fencing matters.
                if (dice.chance(claim.wasAcquired ? 0.12 : 0.04)) {
                    timeline.after(dice.scaled(10, 5_000), () -> strike(claim));
                }
            }
            later(() -> act(claim.isClosed ? new Claim(client) : claim));
        }

        private void acquire(Claim claim) {
            String value = claim.name + "/" + ++lastNumber;
            write(claim, value, tx -> !claim.isClosed && claim.lease.tryAcquire(tx, value));
        }

        private void lift(Claim claim) {
            String value = claim.name + "/" + ++lastNumber;
            SharedMap<String, String> lifts = mapOf(client, dice.pick(shares), "lifts");
            write(claim, value, tx -> {
                claim.lease.require(tx);
                lifts.put(tx, claim.crane.name, value);
                return true;
            });
        }

        private void write(Claim claim, String value, Function<Transaction, Boolean> body) {
            boolean wasAcquired = claim.wasAcquired;
            underWay++;
            client.when(client.hawser().transactAsync(OPTIONS, body), (outcome, failure) -> {
                underWay--;
                timeline.note(() -> "%s writes %s for %s: %s"
                        .formatted(client, value, claim.crane, failure == null ? outcome : failure));
                if (outcome instanceof Outcome.Committed<Boolean> committed) {
                    outcomes.put(value, committed.value());
                    claim.wasAcquired |= committed.value();
                } else if (failure instanceof LeaseLostException) {
                    outcomes.put(value, false);
                    if (wasAcquired && !hasEnded && !claim.mayHaveEnded()) {
                        lostEarly.add(claim.name);
                    }
                } else if (failure != null) {
                    Violation.require(hasEnded, () -> "a call under a lease failed: " + failure);
                } else if (!(outcome instanceof Outcome.Unknown)) {
                    outcomes.put(value, false);
                }
            });
        }

        private void strike(Claim claim) {
            if (hasEnded || stopped) {
                return;
            }
            long micros = dice.between(1_500_000, 4_000_000);
            switch (dice.between(0, 7)) {
                case 0 -> {
                    note("pauses for " + micros + " us");
                    client.process().pause(micros);
                    undoings.add(client.process()::resume);
                }
                case 1 -> {
                    note("is cut off for " + micros + " us");
                    Direction direction = dice.pick(List.of(Direction.values()));
                    undoAfter(micros, cluster.network().sever(client.name()::equals, other -> true, direction));
                }
                case 2 -> {
                    note("and all others go unheard for " + micros + " us");
                    undoAfter(micros, Wiretap.lose(cluster, (to, message) -> message instanceof ToGroup.KeepLease));
                }
                case 3 -> {
                    end();
                    addController();
                }
                case 4 -> {
                    note("deletes the entry of " + claim.crane);
                    Ref<String> entry =
                            mapOf(client, claim.crane.share, "cranes").ref(claim.crane.name);
                    var unused = client.hawser().runAsync(OPTIONS, entry::delete);
                }
                case 7 -> {
                    note("blocks " + claim.crane);
                    Ref<String> entry =
                            mapOf(client, claim.crane.share, "cranes").ref(claim.crane.name);
                    var unused = client.hawser().runAsync(OPTIONS, tx -> entry.set(tx, BLOCKED));
                    later(() -> unblock(entry));
                }
                default -> {
                    note("closes " + claim.name);
                    claim.isClosed = true;
                    claim.lease.close();
                }
            }
        }

        private void unblock(Ref<String> entry) {
            var unused = client.hawser().runAsync(OPTIONS, tx -> {
                if (BLOCKED.equals(entry.get(tx))) {
                    entry.delete(tx);
                }
            });
        }

        void end() {
            if (!hasEnded) {
                hasEnded = true;
                note("ends");
                dice.<Runnable>pick(List.of(client.hawser()::close, client.process()::kill, client.process()::vanish))
                        .run();
            }
        }

        private void note(String event) {
            timeline.note(() -> "fault: the controller " + client + " " + event);
        }
    }
}
