package dev.hawser.server.placement;

import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.peers.Leaders;
import dev.hawser.server.peers.Liveness;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds a leader that {@linkplain StallMeter stands still} for far more of the time than one of its followers, and has {@link SlowLeaders} rest
 * it. It adds up the excess, so a leader that loses half of its time is found in under two seconds, and one that loses a sixth is not.
 *
 * <p>Stalls may come of the load, as under a quota of processor time, and then go with the lead. So while one store rests, another is judged only
 * once it has led calmly for a while. Where all hosts stall in turn, a follower's good second promises nothing, so it is expected to do no
 * better than in the last half minute. And each move makes the next take far more evidence, until a leader has shown that it helped.
 *
 * <p>Every store runs this on its control loop. See {@code journal/decisions/host/stalling-leaders.md}.
 */
final class StallingLeaders {
    /** Stores that differ by less are alike. */
    static final int CLEAR_PERCENT = 15;

    private static final int TOLERATED_PERCENT = 28;
    private static final int FULL_EXCESS_PERCENT = 100;
    private static final int CALM_REPORTS = 25;

    private static final int USUAL_REPORTS = 150;

    /** A store that has gone for ten seconds without much stalling was a good choice. */
    private static final int PROVING_REPORTS = 50;

    /** At that, a leader that loses half of its time is found in about a minute. */
    private static final int MOST_DOUBT = 64;

    private static final int DOUBT_FACTOR = 8;
    private static final int FORGETTING_REPORTS = 3_000;

    /** Stalls add about this much to a commit, so a follower that is further away would do no better. */
    private static final long FAR_MICROS = 10_000;

    /** What a store's reports have come to since it last led nothing. */
    private static final class Spell {
        int excessPercent;
        int calmReports;
    }

    /** What a store's reports have come to, whether it led or not. */
    private static final class Past {
        double usualPercent;

        /** How many times the usual evidence it takes to rest this store. */
        int doubt = 1;

        int reportsSinceMove;
        int calmReportsInARow;

        void note(int percent, boolean isCalm) {
            usualPercent += (percent - usualPercent) / USUAL_REPORTS;
            calmReportsInARow = isCalm ? calmReportsInARow + 1 : 0;
            if (calmReportsInARow >= PROVING_REPORTS || ++reportsSinceMove >= FORGETTING_REPORTS) {
                doubt = 1;
            }
        }

        void onMove() {
            doubt = Math.min(doubt * DOUBT_FACTOR, MOST_DOUBT);
            reportsSinceMove = 0;
            calmReportsInARow = 0;
        }
    }

    private final Control control;
    private final Map<Integer, Past> pasts = new HashMap<>();
    private final Map<Integer, Spell> byLeader = new HashMap<>();

    StallingLeaders(Control control) {
        this.control = control;
    }

    /** Takes the part of the time since its last report for which a store has stood still. */
    void onReport(int store, int percent, Layout layout) {
        Liveness liveness = control.paths().liveness();
        pastOf(store).note(percent, liveness.stalledPercent(store) < CLEAR_PERCENT);
        List<Integer> followers = followersOf(store, layout);
        List<Integer> near = followers.stream()
                .filter(follower -> liveness.latencyMicros(follower) < liveness.latencyMicros(store) + FAR_MICROS)
                .toList();
        if (near.isEmpty()) {
            byLeader.remove(store);
            return;
        }
        // Views wait for the slowest group, so it helps only to rest a leader that is worse than all other leaders.
        int best = byLeader.keySet().stream()
                .filter(other -> other != store && liveness.isUp(other))
                .mapToInt(liveness::stalledPercent)
                .reduce(near.stream().mapToInt(this::expectedPercent).min().orElseThrow(), Math::max);
        Spell spell = byLeader.computeIfAbsent(store, unused -> new Spell());
        spell.calmReports += liveness.stalledPercent(store) < best + CLEAR_PERCENT ? 1 : 0;
        int excess = spell.excessPercent + percent - Math.max(TOLERATED_PERCENT, 2 * best);
        int fullExcess = FULL_EXCESS_PERCENT * pastOf(store).doubt;
        spell.excessPercent = Math.max(0, Math.min(excess, fullExcess));
        SlowLeaders slow = control.slowLeaders();
        if (excess >= fullExcess
                && slow.isAnyAtWork()
                && liveness.stalledPercent(store) >= best + Math.max(best, CLEAR_PERCENT)
                && !slow.isSlow(store)
                && (!slow.isAnySlow() || spell.calmReports >= CALM_REPORTS)) {
            Set<Integer> unfit = new TreeSet<>(List.of(store));
            followers.stream()
                    .filter(follower -> !near.contains(follower) || expectedPercent(follower) >= best + CLEAR_PERCENT)
                    .forEach(unfit::add);
            slow.rest(store, unfit, "stands still for much of the time, as if its host withheld processor time");
            pasts.values().forEach(Past::onMove);
        }
    }

    private int expectedPercent(int follower) {
        return Math.max(control.paths().liveness().stalledPercent(follower), (int) pastOf(follower).usualPercent);
    }

    private Past pastOf(int store) {
        return pasts.computeIfAbsent(store, unused -> new Past());
    }

    private List<Integer> followersOf(int store, Layout layout) {
        return layout.groups().stream()
                .filter(group -> group.number() != Directory.GROUP && leads(store, group.number()))
                .flatMap(group -> group.wanted().stream()
                        .filter(voter ->
                                voter != store && control.paths().liveness().isFitToLead(voter, group.number())))
                .toList();
    }

    private boolean leads(int store, int group) {
        Leaders.Leader leader = control.paths().leaders().leaderOf(group);
        return leader != null && leader.server() == store;
    }
}
