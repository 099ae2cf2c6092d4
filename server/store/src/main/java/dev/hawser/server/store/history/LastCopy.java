package dev.hawser.server.store.history;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.peers.HistorySources;
import dev.hawser.server.peers.ToHistory.Holdings;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;

/**
 * Says which history a store that is short of disk may give up: what all consumers have read, and what another holder with room keeps.
 *
 * <p>It goes only by answers to questions that it has asked since its shortage began. So of stores that run short together, the last finds
 * that the others are short too, and keeps its copy.
 */
final class LastCopy {
    private final HoldingsPoll poll;
    private final Catalog catalog;
    private final Loop loop;
    private long shortSinceMicros = Long.MAX_VALUE;
    private Map<Integer, Holdings> answers = Map.of();

    /** It outlasts a change of group 1's leader. */
    private OptionalLong unreadAfter = OptionalLong.empty();

    LastCopy(HoldingsPoll poll, Catalog catalog, Loop loop) {
        this.poll = poll;
        this.catalog = catalog;
        this.loop = loop;
    }

    void tick(boolean isShortOfDisk) {
        shortSinceMicros = isShortOfDisk ? Math.min(shortSinceMicros, loop.nowMicros()) : Long.MAX_VALUE;
        answers = poll.currentSince(shortSinceMicros);
        OptionalLong heard = answers.values().stream()
                .filter(Holdings::knowsConsumers)
                .mapToLong(Holdings::unreadAfter)
                .min();
        if (heard.isPresent() || !isShortOfDisk) {
            unreadAfter = heard;
        }
    }

    /** Tells whether it has heard of the consumers. Until then it spares nothing that only this store has. */
    boolean knowsConsumers() {
        return unreadAfter.isPresent();
    }

    /** Returns the time up to which the group's history may go. With the highest of all, new blocks need not be written either. */
    long spareThrough(int group) {
        long unread = unreadAfter.orElse(0);
        Layout layout = catalog.layout();
        boolean isKeptElsewhere = layout != null
                && group <= layout.highestGroup()
                && HistorySources.keeperOf(group, layout).wanted().stream()
                        .map(answers::get)
                        .filter(Objects::nonNull)
                        .anyMatch(other -> !other.isShortOfDisk()
                                && other.of(group).replayedThrough() > 0
                                && other.of(group).wholeAfter() <= unread);
        return isKeptElsewhere || poll.awaitsUpgrade() ? Long.MAX_VALUE : unread;
    }
}
