package dev.hawser.server.gateway.frames;

import dev.hawser.server.gateway.hub.Hub;
import dev.hawser.server.gateway.hub.ShareTap;
import dev.hawser.server.gateway.lane.OpenShare;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Decides when one session is told that shares have been deleted. A deleted share never changes again, so it cannot tear a view, and
 * the notice may wait until the process has had the share's last commits.
 */
final class DeletionNotices {
    private final Hub hub;
    private final ShareSet open;
    private final ShareSet aside;
    private final LongConsumer hurryTo;

    /** The hub's count of deletions when the session last had no deleted share. */
    private long settledCount = -1;

    DeletionNotices(Hub hub, ShareSet open, ShareSet aside, LongConsumer hurryTo) {
        this.hub = hub;
        this.open = open;
        this.aside = aside;
        this.hurryTo = hurryTo;
    }

    /** Returns the deleted shares of which the process will get nothing more, now that it has the view. */
    List<Integer> due(long view) {
        long count = hub.deletionCount();
        if (count == settledCount) {
            return List.of();
        }
        settledCount = count;
        List<Integer> due =
                new ArrayList<>(aside.idsOf(share -> share.tap().latest().isDeleted()));
        for (OpenShare share : open.shares()) {
            ShareTap tap = share.tap().latest();
            if (!tap.isDeleted()) {
                continue;
            }
            if (view >= tap.deletedAt() || tap.window() == null) {
                due.add(share.id());
            } else {
                settledCount = -1;
                hurryTo.accept(tap.deletedAt());
            }
        }
        return due;
    }
}
