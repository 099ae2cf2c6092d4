package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How far the logs of one group's shares are complete: nothing more will enter a share's log at or below its closed
 * time. That is the group's {@code last} or a later time that its leader has pledged, except for the few shares that an
 * undecided attempt writes. So a slow vote holds back only the views that could show its commit. It never changes, and any
 * thread may read it.
 */
public final class ClosedTimes {
    public static final ClosedTimes NONE = new ClosedTimes(0, new int[0], new long[0]);

    private final long last;

    /** In ascending order. */
    private final int[] heldShares;

    private final long[] heldTimes;

    private ClosedTimes(long last, int[] heldShares, long[] heldTimes) {
        this.last = last;
        this.heldShares = heldShares;
        this.heldTimes = heldTimes;
    }

    /** Closes all shares through {@code last}, apart from those that are held at an earlier time. */
    public static ClosedTimes of(long last, NavigableMap<Integer, Long> heldByShare) {
        var closed = new ClosedTimes(last, new int[heldByShare.size()], new long[heldByShare.size()]);
        int next = 0;
        for (Map.Entry<Integer, Long> held : heldByShare.entrySet()) {
            closed.heldShares[next] = held.getKey();
            closed.heldTimes[next++] = Math.min(last, held.getValue());
        }
        return closed;
    }

    /** Returns the closed time of the shares that are not held. */
    public long last() {
        return last;
    }

    public long ofShare(int share) {
        int place = Arrays.binarySearch(heldShares, share);
        return place < 0 ? last : heldTimes[place];
    }

    /** Returns the time through which all of the group's shares are closed. */
    public long lowest() {
        long lowest = last;
        for (long time : heldTimes) {
            lowest = Math.min(lowest, time);
        }
        return lowest;
    }

    public int heldCount() {
        return heldShares.length;
    }

    public void write(ByteWriter out) {
        out.writeVarint(last).writeVarint(heldShares.length);
        for (int i = 0; i < heldShares.length; i++) {
            out.writeVarint(heldShares[i]).writeVarint(last - heldTimes[i]);
        }
    }

    public static ClosedTimes read(ByteReader in) {
        long last = in.readVarint();
        NavigableMap<Integer, Long> heldByShare = new TreeMap<>();
        for (int left = in.readInt(); left > 0; left--) {
            heldByShare.put(in.readInt(), last - in.readVarint());
        }
        return of(last, heldByShare);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ClosedTimes that
                && last == that.last
                && Arrays.equals(heldShares, that.heldShares)
                && Arrays.equals(heldTimes, that.heldTimes);
    }

    @Override
    public int hashCode() {
        return Objects.hash(last, Arrays.hashCode(heldShares), Arrays.hashCode(heldTimes));
    }
}
