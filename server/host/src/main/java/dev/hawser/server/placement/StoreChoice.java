package dev.hawser.server.placement;

import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.GroupEntry;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.peers.Leaders;
import dev.hawser.server.peers.Liveness;
import dev.hawser.server.peers.Paths;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves work to stores with a far better {@link RoundTrips latency}: a lead to a follower that leads nothing, and a follower's replica to a
 * store that holds nothing. Both leave the work as evenly spread as the {@link Planner} has made it. A handover costs the writers of hot keys
 * their shortcuts for a moment, and a move copies a whole group, so each takes a large and lasting difference.
 *
 * <p>Leading itself raises a store's latency, by an amount that only a handover can show. So each handover is also a trial. As far as the
 * latency has moved with the lead, it is taken to be that <em>burden</em>, and is added to every follower's. It runs on the control loop.
 *
 * <p>A lead also moves to a follower that is about as near, and whose {@linkplain SlowHosts machine is clearly better}.
 */
final class StoreChoice {
    private static final double FACTOR = 1.5;
    private static final long NOTICEABLE_MICROS = 1_000;

    /** A full load has added up to this much to the latency of a store that was as good as any, so that needs no trial. */
    private static final long BUSY_BURDEN_MICROS = 8_000;

    /** A host withholds cores for 20 to 50 s on end, so a much later handover would come when it is no longer needed. */
    private static final int LEADER_PATIENCE_TICKS = 100;

    private static final int FOLLOWER_PATIENCE_TICKS = 300;

    /** A new leader is slow for a shorter time than this, while it compiles its code and works off its backlog. */
    private static final int GRACE_TICKS = 200;

    /** The load changes, and the burden with it. Nor does a second replica move any sooner. */
    private static final int MEMORY_TICKS = 6_000;

    private record Change(int from, long fromMicros, int to, long toMicros) {
        String reason() {
            return String.format(
                    Locale.ROOT,
                    "because its round trips take %.1f ms, and those of server %d take %.1f",
                    toMicros / 1e3,
                    from,
                    fromMicros / 1e3);
        }
    }

    private final Paths paths;
    private final RoundTrips roundTrips;
    private final SlowLeaders leaders;

    /** For each group, by how many ticks the spells in which its leader was far slower have lately outweighed the others. */
    private final Map<Integer, Integer> slowLeaderTicks = new HashMap<>();

    private final Map<Integer, Integer> slowFollowerTicks = new HashMap<>();

    private final Map<Integer, SlowHosts> hostsByGroup = new HashMap<>();
    private final Map<Integer, SlowHosts.Quicker> quickerByGroup = new HashMap<>();
    private final Map<Integer, Integer> handingOverInTerm = new HashMap<>();

    private @Nullable Change trial;
    private long trialTick;
    private long burdenMicros;
    private long nextMoveTick;
    private long sumOfTerms;
    private long graceEndTick;
    private long ticks;

    StoreChoice(Paths paths, RoundTrips roundTrips, SlowLeaders leaders) {
        this.leaders = leaders;
        this.paths = paths;
        this.roundTrips = roundTrips;
    }

    void tick(Layout layout, Planner.Health health) {
        ticks++;
        long terms = layout.groups().stream().mapToLong(this::termOf).sum();
        if (terms != sumOfTerms) {
            sumOfTerms = terms;
            graceEndTick = ticks + GRACE_TICKS;
        }
        // No lead moves before the grace and the patience are over, and by then this has settled.
        if (trial != null && ticks < trialTick + GRACE_TICKS + LEADER_PATIENCE_TICKS) {
            long fall = trial.fromMicros - paths.liveness().latencyMicros(trial.from);
            long rise = paths.liveness().latencyMicros(trial.to) - trial.toMicros;
            burdenMicros = Math.max(0, Math.min(fall, rise));
        } else if (ticks == trialTick + MEMORY_TICKS) {
            burdenMicros = 0;
        }
        for (GroupEntry group : layout.groups()) {
            boolean hasSlowLeader =
                    ticks >= graceEndTick && betterLeader(group, layout, health).isPresent();
            compareHosts(group, layout, health);
            count(slowLeaderTicks, LEADER_PATIENCE_TICKS, group, hasSlowLeader);
            count(
                    slowFollowerTicks,
                    FOLLOWER_PATIENCE_TICKS,
                    group,
                    betterFollower(group, layout, health).isPresent());
        }
    }

    private void compareHosts(GroupEntry group, Layout layout, Planner.Health health) {
        int leader = leaderOf(group);
        Liveness liveness = paths.liveness();
        List<Integer> rivals = candidates(group, layout, health)
                .filter(store -> leader == group.preferredLeader() && store != leader && leaders.isAnyAtWork())
                .filter(store -> !isFarLonger(liveness.latencyMicros(store), liveness.latencyMicros(leader)))
                .filter(store -> liveness.stalledPercent(store)
                        < liveness.stalledPercent(leader) + StallingLeaders.CLEAR_PERCENT)
                .toList();
        quickerByGroup.remove(group.number());
        hostsOf(group)
                .tick(leader, termOf(group), rivals, layout)
                .ifPresent(quicker -> quickerByGroup.put(group.number(), quicker));
    }

    private SlowHosts hostsOf(GroupEntry group) {
        return hostsByGroup.computeIfAbsent(group.number(), unused -> new SlowHosts(paths.liveness()));
    }

    private static void count(Map<Integer, Integer> slowTicks, int most, GroupEntry group, boolean isSlow) {
        int before = slowTicks.getOrDefault(group.number(), 0);
        slowTicks.put(group.number(), Math.max(0, Math.min(before + (isSlow ? 1 : -1), most)));
    }

    /** Returns a step, which the caller must take. */
    Optional<Step> next(Layout layout, Planner.Health health) {
        for (GroupEntry group : layout.groups()) {
            Optional<Step> step = chooseSuccessor(group, layout, health)
                    .or(() -> leaveHost(group))
                    .or(() -> beginTrial(group, layout, health))
                    .or(() -> moveFollower(group, layout, health));
            if (step.isPresent()) {
                slowLeaderTicks.clear();
                slowFollowerTicks.clear();
                quickerByGroup.clear();
                return step;
            }
        }
        return Optional.empty();
    }

    /**
     * A store that comes back must not be handed the lead again, for no gain and before its code is compiled. The winner of the election
     * keeps it, unless that one was known to be far slower while it followed.
     */
    private Optional<Step> chooseSuccessor(GroupEntry group, Layout layout, Planner.Health health) {
        int leader = leaderOf(group);
        if (leader == group.preferredLeader()
                || handingOverInTerm.getOrDefault(group.number(), 0) == termOf(group)
                || candidates(group, layout, health).noneMatch(store -> store == leader)) {
            return Optional.empty();
        }
        var stay = new Step(
                new Command.Prefer(group.number(), leader),
                "Leaving the lead of group %d with server %d, which has won an election"
                        .formatted(group.number(), leader));
        return Optional.of(farBetter(leader, roundTrips.unburdenedMicros(leader), candidates(group, layout, health), 0)
                .map(change -> handOver(group, change))
                .orElse(stay));
    }

    private Optional<Step> leaveHost(GroupEntry group) {
        return Optional.ofNullable(quickerByGroup.get(group.number())).map(quicker -> {
            hostsOf(group).onMove();
            return handOver(
                    group,
                    quicker.store(),
                    String.format(
                            Locale.ROOT,
                            "because the machine of server %d is %.1f times as slow, counting the time that its host withholds",
                            leaderOf(group),
                            quicker.factor()));
        });
    }

    private Optional<Step> beginTrial(GroupEntry group, Layout layout, Planner.Health health) {
        if (slowLeaderTicks.getOrDefault(group.number(), 0) < LEADER_PATIENCE_TICKS) {
            return Optional.empty();
        }
        return betterLeader(group, layout, health).map(change -> {
            trial = change;
            trialTick = ticks;
            return handOver(group, change);
        });
    }

    private Optional<Step> moveFollower(GroupEntry group, Layout layout, Planner.Health health) {
        if (slowFollowerTicks.getOrDefault(group.number(), 0) < FOLLOWER_PATIENCE_TICKS || ticks < nextMoveTick) {
            return Optional.empty();
        }
        return betterFollower(group, layout, health).map(change -> {
            nextMoveTick = ticks + MEMORY_TICKS;
            return new Step(
                    new Command.Move(group.number(), change.from, change.to),
                    "Moving a replica of group %d from server %d to server %d, %s"
                            .formatted(group.number(), change.from, change.to, change.reason()));
        });
    }

    private Step handOver(GroupEntry group, Change change) {
        return handOver(group, change.to, change.reason());
    }

    private Step handOver(GroupEntry group, int to, String reason) {
        handingOverInTerm.put(group.number(), termOf(group));
        return new Step(
                new Command.Prefer(group.number(), to),
                "Moving the lead of group %d to server %d, %s".formatted(group.number(), to, reason));
    }

    private Optional<Change> betterLeader(GroupEntry group, Layout layout, Planner.Health health) {
        int leader = leaderOf(group);
        return leader != group.preferredLeader()
                ? Optional.empty()
                : farBetter(
                        leader,
                        paths.liveness().latencyMicros(leader),
                        candidates(group, layout, health),
                        Math.max(burdenMicros, leastBurdenMicros(group)));
    }

    private Optional<Change> betterFollower(GroupEntry group, Layout layout, Planner.Health health) {
        if (!isAtRest(group)
                || leaderOf(group) != group.preferredLeader()
                || !health.steady().containsAll(group.wanted())) {
            return Optional.empty();
        }
        return group.wanted().stream()
                .filter(store -> store != group.preferredLeader())
                .max(Comparator.comparingLong(paths.liveness()::latencyMicros))
                .flatMap(worst -> farBetter(
                        worst,
                        paths.liveness().latencyMicros(worst),
                        spares(group, worst, layout, health),
                        leastBurdenMicros(group)));
    }

    private long leastBurdenMicros(GroupEntry group) {
        return leaders.isBusy(group.number()) ? BUSY_BURDEN_MICROS : 0;
    }

    private Optional<Change> farBetter(int from, long fromMicros, Stream<Integer> stores, long addedMicros) {
        return stores.map(store ->
                        new Change(from, fromMicros, store, paths.liveness().latencyMicros(store)))
                // Stalls make the round trips erratic, and have a rule of their own.
                .filter(change -> paths.liveness().stalledPercent(from) < StallingLeaders.CLEAR_PERCENT)
                .filter(change -> change.to != from && change.toMicros > 0)
                .min(Comparator.comparingLong(Change::toMicros))
                .filter(change -> isFarLonger(fromMicros, change.toMicros + addedMicros));
    }

    static boolean isFarLonger(long latencyMicros, long otherMicros) {
        return latencyMicros > FACTOR * otherMicros + NOTICEABLE_MICROS;
    }

    private Stream<Integer> candidates(GroupEntry group, Layout layout, Planner.Health health) {
        return group.wanted().stream()
                .filter(store -> isAtRest(group)
                        && health.steady().contains(store)
                        && !health.slow().contains(store))
                .filter(store ->
                        layout.leadersOn(store) == 0 && paths.liveness().isFitToLead(store, group.number()))
                .filter(store -> layout.activeStores().contains(store));
    }

    private static Stream<Integer> spares(GroupEntry group, int from, Layout layout, Planner.Health health) {
        List<Integer> staying =
                group.wanted().stream().filter(store -> store != from).toList();
        return layout.activeStores().stream()
                .filter(store -> health.steady().contains(store) && layout.replicasOn(store) == 0)
                .filter(store -> !group.leaving().contains(store)
                        && !health.misfits().contains(new Rooms.Misfit(group.number(), store)))
                .filter(store -> layout.zoneMates(store, staying) <= layout.zoneMates(from, staying));
    }

    private static boolean isAtRest(GroupEntry group) {
        return group.number() != Directory.GROUP && !group.isMoving();
    }

    private int termOf(GroupEntry group) {
        Leaders.Leader leader = paths.leaders().leaderOf(group.number());
        return leader == null ? 0 : leader.term();
    }

    private int leaderOf(GroupEntry group) {
        Leaders.Leader leader = paths.leaders().leaderOf(group.number());
        return leader == null ? 0 : leader.server();
    }
}
