package dev.hawser.server.placement;

import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.GroupEntry;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.peers.Paths;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Chooses among a group's leader and those of its followers that lead nothing, by their {@link RoundTrips latency}. Such a choice leaves the
 * leads as evenly spread as the {@link Planner} has made them. A handover costs the writers of hot keys their shortcuts for a moment, so it
 * takes a large and lasting difference.
 *
 * <p>Leading itself raises a store's latency, by an amount that only a handover can show. So each handover is also a trial. As far as the
 * latency has moved with the lead, it is taken to be that <em>burden</em>, and is added to every follower's. It runs on the control loop.
 */
final class LeaderChoice {
    private static final double FACTOR = 1.5;
    private static final long NOTICEABLE_MICROS = 1_000;
    private static final int PATIENCE_TICKS = 80;

    /** No lead moves again so soon, and by then the new leader's code is compiled. */
    private static final int TRIAL_TICKS = 300;

    /** The load changes, and the burden with it. */
    private static final int BURDEN_TICKS = 6_000;

    private record Trial(int from, long fromMicros, int to, long toMicros, long tick) {}

    private final Paths paths;
    private final RoundTrips roundTrips;

    /** By how many ticks the spells in which a group's leader was far slower have lately outweighed the others. */
    private final Map<Integer, Integer> slowTicksByGroup = new HashMap<>();

    private @Nullable Trial trial;
    private long burdenMicros;
    private long ticks;

    LeaderChoice(Paths paths, RoundTrips roundTrips) {
        this.paths = paths;
        this.roundTrips = roundTrips;
    }

    void tick(Layout layout, Planner.Health health) {
        ticks++;
        if (trial != null && ticks == trial.tick + TRIAL_TICKS) {
            long fall = trial.fromMicros - roundTrips.latencyMicros(trial.from);
            long rise = roundTrips.latencyMicros(trial.to) - trial.toMicros;
            burdenMicros = Math.max(0, Math.min(fall, rise));
        } else if (trial != null && ticks == trial.tick + BURDEN_TICKS) {
            burdenMicros = 0;
        }
        for (GroupEntry group : layout.groups()) {
            boolean isSlow = betterLeader(group, layout, health).isPresent();
            int before = slowTicksByGroup.getOrDefault(group.number(), 0);
            slowTicksByGroup.put(group.number(), Math.max(0, Math.min(before + (isSlow ? 1 : -1), PATIENCE_TICKS)));
        }
    }

    /** Returns a step, which the caller must take. */
    Optional<Step> next(Layout layout, Planner.Health health) {
        return layout.groups().stream()
                .flatMap(group ->
                        keepSuccessor(group, layout, health).or(() -> beginTrial(group, layout, health)).stream())
                .findFirst();
    }

    /** Otherwise a store that comes back would be handed the lead again, for no gain and before its code is compiled. */
    private Optional<Step> keepSuccessor(GroupEntry group, Layout layout, Planner.Health health) {
        int leader = leaderOf(group);
        if (health.available().contains(group.preferredLeader())
                || !candidates(group, layout, health).contains(leader)) {
            return Optional.empty();
        }
        return Optional.of(new Step(
                new Command.Prefer(group.number(), leader),
                "Leaving the lead of group %d with server %d, because server %d is away"
                        .formatted(group.number(), leader, group.preferredLeader())));
    }

    private Optional<Step> beginTrial(GroupEntry group, Layout layout, Planner.Health health) {
        if (slowTicksByGroup.getOrDefault(group.number(), 0) < PATIENCE_TICKS
                || (trial != null && ticks <= trial.tick + TRIAL_TICKS)) {
            return Optional.empty();
        }
        int from = group.preferredLeader();
        return betterLeader(group, layout, health).map(to -> {
            var begun = new Trial(from, roundTrips.latencyMicros(from), to, roundTrips.latencyMicros(to), ticks);
            trial = begun;
            return new Step(
                    new Command.Prefer(group.number(), to),
                    String.format(
                            Locale.ROOT,
                            "Moving the lead of group %d to server %d, because its round trips take %.1f ms, and those of server %d take %.1f",
                            group.number(),
                            to,
                            begun.toMicros / 1e3,
                            from,
                            begun.fromMicros / 1e3));
        });
    }

    private Optional<Integer> betterLeader(GroupEntry group, Layout layout, Planner.Health health) {
        long leadersMicros =
                leaderOf(group) == group.preferredLeader() ? roundTrips.latencyMicros(group.preferredLeader()) : 0;
        return candidates(group, layout, health).stream()
                .filter(store -> roundTrips.latencyMicros(store) > 0)
                .min(Comparator.comparingLong(roundTrips::latencyMicros))
                .filter(store ->
                        leadersMicros > FACTOR * (roundTrips.latencyMicros(store) + burdenMicros) + NOTICEABLE_MICROS);
    }

    private List<Integer> candidates(GroupEntry group, Layout layout, Planner.Health health) {
        if (group.number() == Directory.GROUP || group.isMoving()) {
            return List.of();
        }
        return group.wanted().stream()
                .filter(store ->
                        health.steady().contains(store) && !health.slow().contains(store))
                .filter(store -> layout.leadersOn(store) == 0 && paths.isFitToLead(store, group.number()))
                .filter(store -> layout.activeStores().contains(store))
                .toList();
    }

    private int leaderOf(GroupEntry group) {
        Paths.Leader leader = paths.leaderOf(group.number());
        return leader == null ? 0 : leader.server();
    }
}
