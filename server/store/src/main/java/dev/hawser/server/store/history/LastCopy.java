package dev.hawser.server.store.history;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.peers.Coverage;
import dev.hawser.server.peers.HistorySources;
import dev.hawser.server.peers.ToHistory.Holdings;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;

/**
 * Says which history a store that is short of disk may give up: what all consumers have read, and what another holder with room has said that
 * it has. Silence frees nothing, and neither does what another store is only expected to record.
 *
 * <p>It relies on another holder only by answers to questions that it has asked since its shortage began. So of stores that run short
 * together, the last finds that the others are short too, and keeps its copy.
 */
final class LastCopy {
    private final HoldingsPoll poll;
    private final Catalog catalog;
    private final Loop loop;
    private long smallSinceMicros = Long.MAX_VALUE;
    private long shortSinceMicros = Long.MAX_VALUE;
    private Map<Integer, Holdings> answers = Map.of();

    /** It outlasts a change of group 1's leader. */
    private OptionalLong unreadAfter;

    LastCopy(HoldingsPoll poll, Catalog catalog, Loop loop, boolean wasAllSpare) {
        this.poll = poll;
        this.catalog = catalog;
        this.loop = loop;
        unreadAfter = wasAllSpare ? OptionalLong.of(Long.MAX_VALUE) : OptionalLong.empty();
    }

    /** A store with a small disk keeps track of the consumers before it is short, as a replay may make it so. */
    void tick(boolean hasSmallDisk, boolean isShortOfDisk) {
        smallSinceMicros = hasSmallDisk ? Math.min(smallSinceMicros, loop.nowMicros()) : Long.MAX_VALUE;
        shortSinceMicros = isShortOfDisk ? Math.min(shortSinceMicros, loop.nowMicros()) : Long.MAX_VALUE;
        answers = poll.currentSince(shortSinceMicros);
        OptionalLong heard = poll.currentSince(smallSinceMicros).values().stream()
                .filter(Holdings::knowsConsumers)
                .mapToLong(Holdings::unreadAfter)
                .min();
        if (heard.isPresent() || !hasSmallDisk) {
            unreadAfter = heard;
        }
    }

    /** Tells whether it has heard of the consumers. Until then it spares nothing that only this store has. */
    boolean knowsConsumers() {
        return unreadAfter.isPresent();
    }

    /** Tells whether no consumer holds anything back, so that new blocks need not be written either. */
    boolean isAllSpare() {
        return unreadAfter.orElse(0) == Long.MAX_VALUE;
    }

    boolean isSpare(int group, Summary blocks) {
        return isAllSpare()
                || blocks.endTime() <= unreadAfter.orElse(0)
                || blocks.through() <= keptElsewhereThrough(group);
    }

    /** Tells whether it has unread commits that no holder with room keeps. Idle batches are kept too, but take no room to speak of. */
    boolean isIn(GroupHistory history) {
        return keptElsewhereThrough(history.group) == 0
                && history.segments().stream()
                        .anyMatch(segment -> segment.summary().highest().time() > unreadAfter.orElse(0));
    }

    /** Returns the last block of the group up to which another holder with room has all that is unread, or 0. */
    private long keptElsewhereThrough(int group) {
        Layout layout = catalog.layout();
        if (layout == null || group > layout.highestGroup()) {
            return 0;
        }
        return HistorySources.keeperOf(group, layout).wanted().stream()
                .map(answers::get)
                .filter(Objects::nonNull)
                .filter(other -> !other.isShortOfDisk())
                .map(other -> other.of(group))
                .filter(other ->
                        other.replayedThrough() > 0 && other.keptAfter(catalog.lineage()) <= unreadAfter.orElse(0))
                .mapToLong(Coverage::lastBlock)
                .max()
                .orElse(0);
    }
}
