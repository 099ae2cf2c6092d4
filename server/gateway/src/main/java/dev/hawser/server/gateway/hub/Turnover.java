package dev.hawser.server.gateway.hub;

/**
 * Counts the bytes that the hub has let go of in one copy of a share, as later writes replaced them. A frame that is under way keeps its
 * {@link ShareWindow}, and with it those of the bytes that were in that window. Only the hub adds to the count, and any thread may read it.
 */
public final class Turnover {
    private volatile long bytes;

    /**
     * What a window weighs, and how much had been replaced before it was made. It does not itself keep the window alive.
     *
     * @param mark the turnover at that moment
     */
    public record Version(Turnover turnover, long mark, long bytes) {

        /** Returns at most how much of this version is not part of the one with a later mark. */
        public long bytesMissingAt(long laterMark) {
            return Math.min(bytes, laterMark - mark);
        }
    }

    public long mark() {
        return bytes;
    }

    void advanceTo(long total) {
        if (total != bytes) {
            bytes = total;
        }
    }
}
