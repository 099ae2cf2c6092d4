package dev.hawser.server.gateway.hub;

import dev.hawser.server.shares.ShareCopy;

/**
 * A share's base and tail at one moment. It never changes, and any thread may read it.
 *
 * @param baseTime the base is the share as of this time
 * @param horizon that of the base, which most frames then need not load
 * @param tailAfter the tail has all the entries after this time, of which the first may be in the base too
 * @param lastTime the time of the newest entry, or else the base's
 * @param version tells how much of the heap it comes to take for whoever keeps it
 * @param isTailOnly whether the hub keeps no objects of the share, so that the base means nothing
 */
public record ShareWindow(
        ShareCopy base,
        long baseTime,
        long horizon,
        Entries tail,
        long tailAfter,
        long lastTime,
        Turnover.Version version,
        boolean isTailOnly) {

    /** Returns the entries that bring the base up to a view. */
    public Entries fromBaseThrough(long view) {
        return tail.between(baseTime, view);
    }
}
