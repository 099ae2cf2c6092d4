package dev.hawser.server.store.history;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.Merges;
import dev.hawser.server.directory.ServerEntry;
import dev.hawser.server.peers.GroupCoverage;
import dev.hawser.server.peers.HistorySources;
import dev.hawser.server.peers.Paths;
import dev.hawser.server.peers.ToHistory.Holdings;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Tells a planned change whether the stores that are to keep a group's history have it. Once the change has ended, the others may be
 * removed. Whoever waits asks at each tick, always on the same loop.
 */
public final class Handover {
    private final int keeper;
    private final HoldingsPoll poll;
    private final Loop loop;
    private final Paths paths;

    /** The move and the number of retired groups for which it has been waiting. Only what the stores have said meanwhile counts. */
    private List<Integer> change = List.of();

    private long sinceMicros;
    private long askedAtMicros;

    Handover(int keeper, HoldingsPoll poll, Loop loop, Paths paths) {
        this.keeper = keeper;
        this.poll = poll;
        this.loop = loop;
        this.paths = paths;
    }

    /** Tells whether a move of the group's replica must not end yet. */
    boolean holdsUpMove(Layout layout) {
        begin(layout);
        return !isHandedOver(keeper, layout) || !retiredGroups(layout).allMatch(group -> isHandedOver(group, layout));
    }

    /** Tells whether the stores that held the retired groups are still needed. */
    boolean holdsUpMerge(Layout layout) {
        if (retiredGroups(layout).findAny().isEmpty()) {
            return false;
        }
        begin(layout);
        return retiredGroups(layout)
                .anyMatch(group -> !isHandedOver(group, layout) || mayBeOnSilentStores(group, layout));
    }

    /** Tells whether a recovered cluster still needs the group's former holders. One that has yet to start counts too. */
    boolean holdsUpRecovery(Layout layout) {
        boolean isUnderWay = holdsUpMove(layout);
        Map<Integer, Holdings> answers = poll.currentSince(sinceMicros);
        boolean isAnyAbsent = layout.members().stream()
                .filter(store -> isAwaited(store, layout))
                .map(ServerEntry::id)
                .filter(layout.storeSet().members()::contains)
                .anyMatch(store ->
                        !answers.containsKey(store) && !layout.wantedStores().contains(store));
        return isUnderWay
                || (isAnyAbsent
                        && layout.storeSet().isFirst()
                        && answers.values().stream()
                                .anyMatch(answer -> !answer.of(keeper).wanted().isEmpty()));
    }

    /** A silent store that is to be removed is taken to be gone, unless nobody else can have its history. */
    private static boolean isAwaited(ServerEntry store, Layout layout) {
        return store.standing() != ServerEntry.Standing.LEAVING || layout.replicas() == 1;
    }

    private void begin(Layout layout) {
        long now = loop.nowMicros();
        List<Integer> present =
                List.of(layout.group(keeper).move(), layout.merges().retired().size());
        if (!present.equals(change) || now - askedAtMicros > 2 * paths.silence().patienceMicros()) {
            change = present;
            sinceMicros = now;
        }
        askedAtMicros = now;
        poll.hurry();
    }

    private IntStream retiredGroups(Layout layout) {
        return IntStream.rangeClosed(1, layout.highestGroup())
                .filter(group -> keeper == Merges.SURVIVOR && layout.isRetired(group));
    }

    /** A wanted store that has been down all along is not waited for, or two dead stores could keep each other from being replaced. */
    private boolean isHandedOver(int group, Layout layout) {
        List<Integer> wanted = layout.group(keeper).wanted();
        Map<Integer, Holdings> answers = poll.currentSince(sinceMicros);
        // It must be possible to drain a store whose disk hangs.
        boolean isPatient = loop.nowMicros() - sinceMicros < paths.silence().patienceMicros();
        boolean hasHeardEnough = HistorySources.of(group, layout, paths).stream()
                        .allMatch(store -> answers.containsKey(store) || !(isPatient || wanted.contains(store)))
                && answers.keySet().containsAll(HistorySources.givingUpSoleReplica(group, layout))
                && 2 * wanted.stream().filter(answers::containsKey).count() > wanted.size();
        GroupCoverage coverage = HoldingsPoll.coverageOf(group, wanted, answers);
        List<Holdings> lastWords = wanted.stream()
                .map(poll.since(sinceMicros)::get)
                .filter(Objects::nonNull)
                .toList();
        long replayed = layout.isRetired(group) ? Long.MAX_VALUE : 1;
        return hasHeardEnough
                && lastWords.stream()
                        .map(word -> word.of(group))
                        .allMatch(own -> own.replayedThrough() >= replayed && !coverage.isAwaitedBy(own))
                && !lacksRoomForUnread(group, lastWords, answers);
    }

    /** A store with a full disk asks for nothing, and so seems to be done. */
    private boolean lacksRoomForUnread(int group, List<Holdings> keepers, Map<Integer, Holdings> answers) {
        long unreadAfter = answers.values().stream()
                .filter(Holdings::knowsConsumers)
                .mapToLong(Holdings::unreadAfter)
                .min()
                .orElse(0);
        long keptAfter = keepers.stream()
                .mapToLong(word -> word.of(group).keptAfter(poll.lineage()))
                .min()
                .orElse(Long.MAX_VALUE);
        return keepers.stream().allMatch(Holdings::isShortOfDisk)
                && answers.values().stream()
                        .flatMap(answer -> answer.of(group).spans().stream())
                        .anyMatch(
                                span -> Math.max(span.startTime(), unreadAfter) < Math.min(span.settled(), keptAfter));
    }

    /**
     * The directory forgets who held a retired group, but they are all in the set of stores until the merge has ended. So a majority of them
     * has been heard if few enough of that set are silent.
     */
    private boolean mayBeOnSilentStores(int group, Layout layout) {
        Map<Integer, Holdings> answers = poll.currentSince(sinceMicros);
        List<Integer> silent = layout.members().stream()
                .filter(store -> layout.storeSet().members().contains(store.id()) && !answers.containsKey(store.id()))
                .filter(store -> isAwaited(store, layout))
                .map(ServerEntry::id)
                .toList();
        boolean isAnyToLeave =
                layout.groupCount() == 1 || !layout.wantedStores().containsAll(silent);
        // What lies before the start of the survivor's own history is past the retention.
        long start = HoldingsPoll.coverageOf(keeper, layout.group(keeper).wanted(), answers)
                .start();
        return isAnyToLeave
                && 2 * silent.size() > layout.replicas()
                && answers.values().stream()
                        .map(answer -> answer.of(group))
                        .anyMatch(own -> !own.wanted().isEmpty() && own.wholeAfter() > start);
    }
}
