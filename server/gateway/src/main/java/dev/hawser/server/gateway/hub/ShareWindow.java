package dev.hawser.server.gateway.hub;

import dev.hawser.server.shares.ShareCopy;

/**
 * A share's base and tail at one moment. It never changes, and any thread may read it.
 *
 * @param baseTime the base is the share as of this time, and the tail has the entries after it
 * @param horizon that of the base, which most frames then need not load
 * @param lastTime the time of the newest entry, or else the base's
 * @param version tells how much of the heap it comes to take for whoever keeps it
 * @param isTailOnly whether the hub keeps no objects of the share, so that the base means nothing
 */
public record ShareWindow(
        ShareCopy base,
        long baseTime,
        long horizon,
        Entries tail,
        long lastTime,
        Turnover.Version version,
        boolean isTailOnly) {}
