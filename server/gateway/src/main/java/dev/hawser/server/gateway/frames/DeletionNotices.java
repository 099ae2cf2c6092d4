package dev.hawser.server.gateway.frames;

import dev.hawser.kernel.wire.ToProcess.Deleted;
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

    /** Returns the notices for the deleted shares of which the process will get nothing more, now that it has the view. */
    List<Deleted> due(long view) {
        long count = hub.deletionCount();
        if (count == settledCount) {
            return List.of();
        }
        settledCount = count;
        List<Integer> givenUp =
                new ArrayList<>(aside.idsOf(share -> share.tap().latest().isDeleted()));
        List<Integer> complete = new ArrayList<>();
        long time = 0;
        for (OpenShare share : open.shares()) {
            ShareTap tap = share.tap().latest();
            if (!tap.isDeleted()) {
                continue;
            }
            if (tap.deletedAt() == 0 || tap.window() == null) {
                givenUp.add(share.id());
            } else if (view >= tap.deletedAt()) {
                complete.add(share.id());
                time = Math.max(time, tap.deletedAt());
            } else {
                settledCount = -1;
                hurryTo.accept(tap.deletedAt());
            }
        }
        return List.of(new Deleted(complete, time), new Deleted(givenUp, 0));
    }
}
