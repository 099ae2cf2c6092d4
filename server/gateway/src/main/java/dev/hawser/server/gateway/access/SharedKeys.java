package dev.hawser.server.gateway.access;

import org.jspecify.annotations.Nullable;

/** The keys for tokens that a gateway fetches, and gets from the other gateways while it cannot. No method blocks, and any thread may call it. */
public interface SharedKeys {
    /** The file of the data folder in which they are saved. */
    String FILE = "fetched-token-keys";

    /**
     * A key set as somebody has fetched it.
     *
     * @param source the address that it came from
     * @param ageMicros how long ago that was
     * @param isSaved whether it was saved before a gateway's start, so that its age rests on a wall clock
     */
    record Fetched(String source, String keys, long ageMicros, boolean isSaved) {}

    /** Tells whether its own fetches fail, or none has succeeded yet. */
    boolean lacksNews();

    /** Returns null if it has none. */
    @Nullable
    Fetched latest();

    /** Takes another gateway's keys, if they are from the same source and newer than its own. */
    void offer(Fetched other);

    /** Hears that the other gateways have had their say. Keys that were saved before the start count only from then on. */
    void onOthersHeard();
}
