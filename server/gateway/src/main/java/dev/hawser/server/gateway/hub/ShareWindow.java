package dev.hawser.server.gateway.hub;

import dev.hawser.server.shares.ShareCopy;
import org.jspecify.annotations.Nullable;

/**
 * A share's base and tail at one moment. It never changes, and any thread may read it.
 *
 * @param baseTime the base is the share as of this time
 * @param horizon that of the base, which most frames then need not load
 * @param tailAfter the tail has all the entries after this time, of which the first may be in the base too
 * @param lastTime the time of the newest entry, or else the base's
 * @param version tells how much of the heap it comes to take for whoever keeps it
 * @param chain if the hub keeps no objects of the share, where its entries are. The base and the tail then mean nothing
 */
public record ShareWindow(
        ShareCopy base,
        long baseTime,
        long horizon,
        Entries tail,
        long tailAfter,
        long lastTime,
        Turnover.Version version,
        RecentSteps.@Nullable Chain chain) {

    boolean isTailOnly() {
        return chain != null;
    }

    /** Returns how large a copy {@link #withTailAfter} has made for this window. Other tails are shared by all sessions. */
    public long copiedBytes() {
        return chain == null ? 0 : tail.byteCount();
    }

    /** Returns those entries after the time that are still kept. */
    public Entries keptAfter(long time) {
        Entries linked = chain == null ? null : chain.after(Math.max(time, chain.droppedThrough()));
        return linked != null ? linked : tail.after(time);
    }

    /** Returns a window whose tail has all the entries after the time, or null. */
    public @Nullable ShareWindow withTailAfter(long time) {
        if (time < tailAfter || time < horizon) {
            return null;
        } else if (chain == null) {
            return this;
        }
        Entries entries = chain.after(time);
        return entries == null
                ? null
                : new ShareWindow(
                        base,
                        baseTime,
                        horizon,
                        entries,
                        time,
                        entries.isEmpty() ? baseTime : entries.lastTime(),
                        version,
                        chain);
    }

    /** Returns the entries that bring the base up to a view. */
    public Entries fromBaseThrough(long view) {
        return tail.between(baseTime, view);
    }
}
