package dev.hawser.server.admin;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.ServerEntry;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.gateway.activity.ActivityReport;
import dev.hawser.server.gateway.activity.ActivityReport.KeyUse;
import dev.hawser.server.gateway.activity.Actor;
import dev.hawser.server.placement.ShareSizes;
import dev.hawser.server.placement.ShareSizes.Size;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of the command {@code top}: who has done what in the last minute.
 *
 * @param senders those that lead in commits, bytes or denials, the most bytes first. The rest is added up in rows without a label or an identity
 * @param shares those that have grown most, and then the largest
 * @param uncounted the servers that have not answered, or whose release does not count
 */
public record Top(List<Sender> senders, List<Share> shares, List<Contention> contention, List<Integer> uncounted) {
    private static final int LISTED = 10;
    private static final int LISTED_RIVALS = 3;

    /** The bytes are those of its commits, as they were sent. */
    public record Sender(
            @Nullable String identity, @Nullable String label, long commits, long bytes, long denials) {}

    /** The bytes are those that it takes in a store's heap. */
    public record Share(String share, int group, long bytes, long growthBytes) {}

    /** A key with those that have lost there or waited for a turn, and those that have written it. */
    public record Contention(String share, String key, long losses, List<Rival> losers, List<Rival> winners) {}

    public record Rival(@Nullable String identity, @Nullable String label, long count) {}

    private record Place(int share, Key key) {}

    static Top of(Directory directory, Map<Integer, Survey.Reply> replies) {
        Map<Integer, ServerReport> reports = new LinkedHashMap<>();
        replies.forEach((server, reply) -> reports.put(server, reply.report()));
        reports.values().removeIf(report -> report.activity() == null);
        List<ActivityReport> activity = reports.values().stream()
                .map(report -> Objects.requireNonNull(report.activity()))
                .toList();
        return new Top(
                ActivityReport.sum(activity, LISTED).senders().stream()
                        .sorted(Comparator.comparingLong(sender -> -sender.bytes()))
                        .map(each -> new Sender(
                                each.actor().identity(),
                                each.actor().label(),
                                each.commits(),
                                each.bytes(),
                                each.denials()))
                        .toList(),
                shares(directory, reports.values()),
                contention(directory, reports.values(), activity),
                directory.layout().members().stream()
                        .map(ServerEntry::id)
                        .filter(server -> !reports.containsKey(server))
                        .toList());
    }

    /** A replica that has started lately knows less of the growth, so the one that has seen most counts. */
    private static List<Share> shares(Directory directory, Collection<ServerReport> reports) {
        Map<Integer, Size> sizes = new LinkedHashMap<>();
        reports.stream().flatMap(report -> report.shareSizes().stream()).forEach(size -> {
            ShareEntry entry = directory.shares().get(size.share());
            if (entry != null && entry.group() == size.group()) {
                sizes.merge(size.share(), size, (one, other) -> other.growthBytes() > one.growthBytes() ? other : one);
            }
        });
        return ShareSizes.leadersOf(sizes.values(), LISTED).stream()
                .map(size -> new Share(nameOf(directory, size.share()), size.group(), size.bytes(), size.growthBytes()))
                .toList();
    }

    /** A wait for a turn counts only for a key that its leader calls hot, since the turn's other keys are not to blame. */
    private static List<Contention> contention(
            Directory directory, Collection<ServerReport> reports, List<ActivityReport> activity) {
        Set<Place> hot = new HashSet<>();
        reports.stream()
                .flatMap(report -> report.replicas().stream())
                .flatMap(replica -> Stream.ofNullable(replica.store()))
                .flatMap(group -> group.hottest().stream())
                .forEach(object -> hot.add(new Place(object.share(), object.key())));
        Map<Place, List<KeyUse>> uses = new LinkedHashMap<>();
        activity.stream()
                .flatMap(report -> report.keys().stream())
                .forEach(use -> uses.computeIfAbsent(new Place(use.share(), use.key()), place -> new ArrayList<>())
                        .add(use));
        List<Contention> found = new ArrayList<>();
        uses.forEach((place, all) -> {
            ToLongFunction<KeyUse> lost = use -> use.losses() + (hot.contains(place) ? use.waits() : 0);
            found.add(new Contention(
                    nameOf(directory, place.share),
                    CollectionKey.describe(place.key),
                    all.stream().mapToLong(lost).sum(),
                    rivals(all, lost),
                    rivals(all, KeyUse::writes)));
        });
        return found.stream()
                .filter(each -> each.losses > 0)
                .sorted(Comparator.comparingLong(each -> -each.losses))
                .limit(LISTED)
                .toList();
    }

    private static List<Rival> rivals(List<KeyUse> uses, ToLongFunction<KeyUse> count) {
        Map<Actor, Long> counts = new LinkedHashMap<>();
        uses.forEach(use -> counts.merge(use.actor(), count.applyAsLong(use), Long::sum));
        return counts.entrySet().stream()
                .map(each -> new Rival(each.getKey().identity(), each.getKey().label(), each.getValue()))
                .filter(rival -> rival.count > 0)
                .sorted(Comparator.comparingLong(rival -> -rival.count))
                .limit(LISTED_RIVALS)
                .toList();
    }

    private static String nameOf(Directory directory, int share) {
        ShareEntry entry = directory.shares().get(share);
        return entry == null ? "#" + share : entry.name();
    }
}
