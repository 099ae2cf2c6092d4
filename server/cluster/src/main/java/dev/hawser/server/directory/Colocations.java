package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.shares.IdRanges;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which shares belong together. It is immutable.
 *
 * <p>No answer rests on it, so a share may be elsewhere for a while, and is then a <em>stray</em>. The directory's leader moves strays
 * home. A unique index, on which answers do rest, overrules it.
 *
 * @param all the oldest first. A share that several cover belongs to the first
 */
public record Colocations(List<Colocation> all) {
    public static final Colocations NONE = new Colocations(List.of());
    public static final int FIRST_VERSION = 11;

    private static final int MAX_COUNT = 128;

    /** The answer to the command {@code colocations}. */
    public record Listing(List<Item> colocations) {}

    /** A colocation, how many shares it has, and how many of those are in other groups or on their way there. */
    public record Item(String name, List<String> patterns, int group, int shares, int elsewhere) {}

    public @Nullable Colocation of(String share) {
        return all.stream().filter(each -> each.covers(share)).findFirst().orElse(null);
    }

    public @Nullable Colocation named(String name) {
        return all.stream().filter(each -> each.name().equals(name)).findFirst().orElse(null);
    }

    /** Returns the shares that belong to any. */
    public Stream<ShareEntry> membersIn(Shares shares) {
        return all.stream().flatMap(each -> membersOf(each, shares).stream());
    }

    private List<ShareEntry> membersOf(Colocation colocation, Shares shares) {
        return colocation.coveredIn(shares).stream()
                .filter(share -> colocation.equals(of(share.name())))
                .toList();
    }

    public Listing listedIn(Directory directory) {
        List<Item> items = new ArrayList<>();
        IdRanges leaving = directory.layout().splits().waiting();
        for (Colocation each : all) {
            int home = homeOf(each, directory.layout());
            List<ShareEntry> members = membersOf(each, directory.shares());
            long elsewhere = members.stream()
                    .filter(share -> share.group() != home || share.isMoving() || leaving.contains(share.id()))
                    .count();
            items.add(new Item(each.name(), each.patterns(), home, members.size(), (int) elsewhere));
        }
        return new Listing(items);
    }

    /** A merge leaves the stored group as it is, so that one which is called off is undone. */
    static int homeOf(Colocation colocation, Layout layout) {
        return layout.merges().isUnderWay() || layout.isRetired(colocation.group())
                ? Merges.SURVIVOR
                : colocation.group();
    }

    /** Adds one, or replaces its namesake. */
    Colocations with(Colocation wanted, Directory directory) {
        wanted.check();
        Layout layout = directory.layout();
        Colocation namesake = named(wanted.name());
        Refusal.unless(
                namesake != null || all.size() < MAX_COUNT,
                "a cluster has at most %d colocations; drop one",
                MAX_COUNT);
        List<ShareEntry> covered = wanted.coveredIn(directory.shares());
        for (ShareEntry share : covered) {
            Colocation other = of(share.name());
            // Names that were created later may match both, so the patterns that it already has are not held against
            // it.
            if (other != null && !other.equals(namesake) && (namesake == null || !namesake.covers(share.name()))) {
                throw new Refusal(
                        Problem.Code.INVALID,
                        "'%s' already belongs to the colocation '%s'".formatted(share.name(), other.name()));
            }
        }
        int group = wanted.group();
        if (group == 0) {
            group = namesake != null ? homeOf(namesake, layout) : chooseHome(wanted, covered, directory);
        }
        Refusal.unless(layout.dataGroups().contains(group), "shares live in groups %s", layout.dataGroups());
        if (group != Merges.SURVIVOR) {
            layout.merges().refuseIfUnderWay("shares move only to group 1");
        }
        for (ShareEntry share : covered) {
            directory.indexes().admit(share.name(), group);
        }
        List<Colocation> next = new ArrayList<>(all);
        if (namesake == null) {
            next.add(wanted.in(group));
        } else {
            next.set(all.indexOf(namesake), wanted.in(group));
        }
        return new Colocations(List.copyOf(next));
    }

    /** Chooses the group that a unique index demands, or else the one to which the fewest shares must move, or else the emptiest. */
    private int chooseHome(Colocation wanted, List<ShareEntry> covered, Directory directory) {
        Layout layout = directory.layout();
        if (layout.merges().isUnderWay()) {
            return Merges.SURVIVOR;
        }
        Set<Integer> demanded = new HashSet<>();
        for (IndexEntry index : directory.indexes().all()) {
            if (index.isUnique()
                    && (covered.isEmpty()
                            ? wanted.overlaps(index.pattern())
                            : covered.stream().anyMatch(share -> index.covers(share.name())))) {
                demanded.add(index.home());
            }
        }
        Map<Integer, Long> present =
                covered.stream().collect(Collectors.groupingBy(ShareEntry::group, Collectors.counting()));
        return Collections.min(
                layout.dataGroups(),
                Comparator.<Integer, Boolean>comparing(group -> !demanded.contains(group))
                        .thenComparingLong(group -> -present.getOrDefault(group, 0L))
                        .thenComparingLong(group -> all.stream()
                                .filter(other -> homeOf(other, layout) == group)
                                .count())
                        .thenComparingInt(directory.shares()::countIn));
    }

    Colocations without(String name) {
        Refusal.unless(named(name) != null, "there is no colocation '%s'", name);
        return new Colocations(
                all.stream().filter(each -> !each.name().equals(name)).toList());
    }

    /** Has those in one group that own any of the shares follow them to another. */
    Colocations following(Stream<ShareEntry> leavers, int from, int to, Layout layout) {
        Set<Colocation> leaving = new HashSet<>();
        leavers.forEach(share -> {
            Colocation owner = of(share.name());
            if (owner != null && homeOf(owner, layout) == from) {
                leaving.add(owner);
            }
        });
        return new Colocations(all.stream()
                .map(each -> leaving.contains(each) ? each.in(to) : each)
                .toList());
    }

    /** Returns the group of the first that may cover names of the pattern, or 0. */
    int homeFor(String pattern, Layout layout) {
        return all.stream()
                .filter(each -> each.overlaps(pattern))
                .mapToInt(each -> homeOf(each, layout))
                .findFirst()
                .orElse(0);
    }

    public void write(ByteWriter out) {
        out.writeList(all, Colocation::write);
    }

    public static Colocations read(ByteReader in) {
        return new Colocations(in.readList(Colocation::read));
    }
}
