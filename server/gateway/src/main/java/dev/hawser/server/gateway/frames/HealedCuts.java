package dev.hawser.server.gateway.frames;

import dev.hawser.server.gateway.hub.GroupProgress;
import dev.hawser.server.gateway.lane.Routes;

/**
 * Takes one session's view across the times of a partition in one step.
 *
 * <p>The commits on the two sides of a cut may have times against their order in real time, so a view among them could hold a later one
 * without an earlier one. So a view stands still while one of its groups has long answered no question, whatever else of that group
 * arrives. When it answers again, the next view must pass the answers of all the session's groups to a round that began after that. It
 * then holds all that was confirmed during the cut.
 */
final class HealedCuts {
    private final Routes routes;
    private final ShareSet open;
    private long passedRound;

    /** A later silence does not raise it, or a gateway that keeps stalling would never make a frame. It is 0 if there is none. */
    private long awaitedRound;

    HealedCuts(Routes routes, ShareSet open) {
        this.routes = routes;
        this.open = open;
    }

    /** Returns the lowest view that may come next, or {@link GroupProgress#UNKNOWN}. It must be read after the closed times. */
    long lowestView() {
        if (isAnySilent()) {
            return GroupProgress.UNKNOWN;
        }
        if (!isAnyAhead()) {
            awaitedRound = 0;
            return 0;
        }
        if (awaitedRound == 0) {
            awaitedRound = roundAtLastReturn();
            for (GroupProgress group : open.groups()) {
                if (group.latestAfter(awaitedRound) == GroupProgress.UNKNOWN) {
                    routes.hub().askLatestSoon(group);
                }
            }
        }
        return open.latestAfter(awaitedRound);
    }

    /** Notes a frame that has kept to the {@link #lowestView}. */
    void onFrame() {
        passedRound = Math.max(passedRound, awaitedRound);
        awaitedRound = 0;
    }

    /** Tells whether the view has yet to be taken across a cut. */
    boolean isAnyAhead() {
        return isAnySilent() || roundAtLastReturn() > passedRound;
    }

    private boolean isAnySilent() {
        for (GroupProgress group : open.groups()) {
            if (group.isSilent()) {
                return true;
            }
        }
        return false;
    }

    private long roundAtLastReturn() {
        long round = 0;
        for (GroupProgress group : open.groups()) {
            round = Math.max(round, group.roundAtReturn());
        }
        return round;
    }
}
