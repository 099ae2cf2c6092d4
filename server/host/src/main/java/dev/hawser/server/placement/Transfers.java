package dev.hawser.server.placement;

import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.ShareEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The part of the {@link Planner} that chooses shares to move. A transfer takes some shares from one group to one other.
 *
 * <p>Every transfer lowers one sum: the groups' unevenness, plus the work of committing across groups. So under a steady load no
 * series of transfers can come back to where it began. Noise could still make one look good, so it must gain a good deal, and must have
 * gained in each third of the {@link Demand}.
 *
 * <p>Shares are chosen as in greedy graph growing (Karypis and Kumar, 1998): the next is the one that is tied most to the receiving
 * group and least to its own. So neighbours leave together, and a group's outliers leave first.
 */
final class Transfers {
    /** A transfer may take a group this far past the level, and one that only saves work across groups must save this much of it. */
    private static final double TOLERANCE = 0.05;

    /** This is what making two groups even gains, if they were a seventh apart. */
    private static final double LEAST_GAIN = 0.01;

    /** What work across groups counts for, beside unevenness. More gives longer runs of neighbours, and less even groups. */
    private static final double ACROSS_WEIGHT = 0.25;

    /** A difference in ties is believed if it is so many times what chance would give. */
    private static final int STANDARD_ERRORS = 4;

    /** The plan is made anew after so many shares, so that it follows the load and nothing urgent waits long. */
    private static final int MAX_SHARES = 32;

    /** Bounds the time that planning takes, where every group commits with every other. */
    private static final int MAX_RECEIVERS = 8;

    private static final int SHARES_NAMED = 3;

    private record Transfer(int from, int to, List<Integer> shares, double gain) {}

    private final Directory directory;
    private final Demand demand;
    private final IntPredicate takesShares;
    private final GroupLoads loads;
    private final List<GroupLoads> thirds;
    private final List<Integer> groups;
    private final double level;

    Transfers(Directory directory, Demand demand, GroupLoads loads, List<GroupLoads> thirds, IntPredicate takesShares) {
        this.directory = directory;
        this.demand = demand;
        this.loads = loads;
        this.thirds = thirds;
        this.takesShares = takesShares;
        groups = IntStream.rangeClosed(1, directory.layout().groupCount())
                .boxed()
                .toList();
        level = loads.level();
    }

    Optional<Step> next() {
        return hotShareToQuietGroup()
                .or(() -> groups.stream()
                        .flatMap(from -> receiversFor(from).flatMap(to -> grow(from, to).stream()))
                        .sorted(Comparator.comparingDouble(Transfer::gain).reversed())
                        .filter(this::isWorthwhile)
                        .findFirst()
                        .map(transfer -> step(transfer, reasonFor(transfer))));
    }

    /** When the heat passes from one share to another, the group that was emptied for the first takes the second in one move. */
    private Optional<Step> hotShareToQuietGroup() {
        GroupLoads latest = thirds.get(0);
        Optional<Integer> quietest =
                groups.stream().filter(takesShares::test).min(Comparator.comparingDouble(latest::loadOf));
        for (int share : demand.hotShares()) {
            int from = latest.groupOf(share);
            if (quietest.isPresent() && isMovable(share) && latest.costOf(share) > 0) {
                int to = quietest.get();
                double company = companyOf(share, latest);
                boolean quieter = 2 * latest.loadOf(to) < company
                        && 2 * loads.loadOf(to) < companyOf(share, loads)
                        && company > 2 * TOLERANCE * latest.busiest();
                if (quieter) {
                    String reason = "it is hot, and group %d is much quieter".formatted(to);
                    return Optional.of(step(new Transfer(from, to, List.of(share), 0), reason));
                }
            }
        }
        return Optional.empty();
    }

    /** Returns what the share's group would still do without it. */
    private static double companyOf(int share, GroupLoads loads) {
        return loads.sharesOf(loads.groupOf(share)).stream()
                .filter(other -> other != share)
                .mapToDouble(loads::costOf)
                .sum();
    }

    /** Returns the groups that are worth trying: the lightest, and those that the group's shares commit with most. */
    private Stream<Integer> receiversFor(int from) {
        double[] ties = loads.tiesOfGroup(from);
        List<Integer> open = groups.stream()
                .filter(to -> to != from && takesShares.test(to) && (loads.isHot(from) || !loads.isHot(to)))
                .toList();
        Stream<Integer> closest = open.stream()
                .filter(to -> ties[to] > 0)
                .sorted(Comparator.comparingDouble(to -> -ties[to]))
                .limit(MAX_RECEIVERS);
        return Stream.concat(open.stream().min(Comparator.comparingDouble(loads::weightOf)).stream(), closest)
                .distinct();
    }

    /** Tries shares one after another, and returns as many of the first as gain most. */
    private Optional<Transfer> grow(int from, int to) {
        Set<Integer> candidates = loads.sharesOf(from).stream()
                .filter(share -> isMovable(share) && !demand.hotShares().contains(share))
                .collect(Collectors.toCollection(TreeSet::new));
        double before = badness(loads, level);
        List<Integer> tried = new ArrayList<>();
        Transfer best = null;
        while (tried.size() < MAX_SHARES) {
            double spare = Math.min(
                    (1 + TOLERANCE) * level - loads.weightOf(to), loads.weightOf(from) - (1 - TOLERANCE) * level);
            Optional<Integer> next = closest(candidates, from, to, spare);
            if (next.isEmpty() && tried.isEmpty()) {
                // With few and large shares, a move may help although it overshoots.
                next = closest(candidates, from, to, loads.weightOf(from) - loads.weightOf(to));
            }
            if (next.isEmpty()) {
                break;
            }
            candidates.remove(next.get());
            tried.add(next.get());
            loads.move(next.get(), to);
            double gain = before - badness(loads, level);
            if (gain > (best == null ? 0 : best.gain)) {
                best = new Transfer(from, to, List.copyOf(tried), gain);
            }
        }
        tried.forEach(share -> loads.move(share, from));
        return Optional.ofNullable(best);
    }

    /** Returns the share that belongs most to the receiver, of those that would add at most so much to it. */
    private Optional<Integer> closest(Set<Integer> candidates, int from, int to, double spare) {
        Integer closest = null;
        double best = Double.NEGATIVE_INFINITY;
        // A move has a price of its own, so that a few large shares go rather than many small ones.
        double price = STANDARD_ERRORS * demand.whole().sampleCost();
        for (int share : candidates) {
            double cost = loads.costOf(share);
            double toNew = loads.tieTo(share, group -> group == to);
            double toOld = loads.tieTo(share, group -> group == from);
            // Ties to the receiver count threefold, or a run would be nibbled at both ends.
            double closeness = (3 * toNew - toOld - price) / cost;
            if (cost - toNew / 2 <= spare && closeness > best) {
                closest = share;
                best = closeness;
            }
        }
        return Optional.ofNullable(closest);
    }

    private boolean isWorthwhile(Transfer transfer) {
        boolean saves = savesClearly(transfer);
        for (GroupLoads witness : thirds) {
            double itsLevel = witness.level();
            double unevenness = witness.unevenness();
            double badness = badness(witness, itsLevel);
            transfer.shares.forEach(share -> witness.move(share, transfer.to));
            double gain = badness - badness(witness, itsLevel);
            double evened = (unevenness - witness.unevenness()) / (itsLevel * itsLevel);
            transfer.shares.forEach(share -> witness.move(share, transfer.from));
            // The shares were picked for their ties, so a small saving across groups may be mere luck, and does not
            // count.
            if (!(saves ? gain > 0 : Math.min(gain, evened) > LEAST_GAIN)) {
                return false;
            }
        }
        return true;
    }

    /** Tells whether the shares commit with the receiver more than with all other groups, and so much more than with their own that it matters. */
    private boolean savesClearly(Transfer transfer) {
        double toNew = tieOf(transfer, group -> group == transfer.to);
        // Once they have moved, their ties to each other no longer count as ties to their old group.
        transfer.shares.forEach(share -> loads.move(share, transfer.to));
        double toOld = tieOf(transfer, group -> group == transfer.from);
        double toOthers = tieOf(transfer, group -> group != transfer.to);
        transfer.shares.forEach(share -> loads.move(share, transfer.from));
        double standardError = Math.sqrt((toNew + toOld) * demand.whole().sampleCost());
        return toNew > toOthers
                && toNew > 2 * toOld
                && toNew - toOld > Math.max(STANDARD_ERRORS * standardError, TOLERANCE * level);
    }

    private double tieOf(Transfer transfer, IntPredicate groups) {
        return transfer.shares.stream()
                .mapToDouble(share -> loads.tieTo(share, groups))
                .sum();
    }

    private static double badness(GroupLoads loads, double level) {
        return loads.unevenness() / (level * level) + ACROSS_WEIGHT * loads.acrossGroups() / level;
    }

    private boolean isMovable(int share) {
        ShareEntry entry = directory.shares().get(share);
        return entry != null && !entry.deleting() && !entry.isMoving();
    }

    private String reasonFor(Transfer transfer) {
        if (loads.weightOf(transfer.from) - loads.weightOf(transfer.to) < 2 * TOLERANCE * level
                && savesClearly(transfer)) {
            return "they commit mostly with shares of group " + transfer.to;
        }
        for (int share : demand.hotShares()) {
            if (loads.groupOf(share) == transfer.from) {
                return "the hot share '%s' needs room".formatted(nameOf(share));
            }
        }
        return String.format(
                Locale.ROOT,
                "the groups do %,.0f and %,.0f operations a second",
                loads.loadOf(transfer.from),
                loads.loadOf(transfer.to));
    }

    private Step step(Transfer transfer, String reason) {
        List<Command> moves = transfer.shares.stream()
                .<Command>map(share -> new Command.MoveShare(share, transfer.from, transfer.to, true))
                .toList();
        String named = transfer.shares.stream()
                .limit(SHARES_NAMED)
                .map(share -> "'" + nameOf(share) + "'")
                .collect(Collectors.joining(", "));
        String more = moves.size() > SHARES_NAMED ? " and %d more".formatted(moves.size() - SHARES_NAMED) : "";
        return new Step(
                moves,
                "Moving %s%s from group %d to group %d, because %s"
                        .formatted(named, more, transfer.from, transfer.to, reason));
    }

    private String nameOf(int share) {
        return Objects.requireNonNull(directory.shares().get(share)).name();
    }
}
