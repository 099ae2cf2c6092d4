package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The shares of a group that one hub wants in its feed. Each feed names the filter that it was made with, so a hub never takes the absence
 * of a share's entries for proof that there were none.
 */
public final class FeedFilter {
    private static final int LOW_SHARES = 1 << 16;

    private final long number;

    private final int[] shares;

    /** A bit for each of the low ids, which are nearly all. A search for each entry and each hub would mostly be mispredicted branches. */
    private final BitSet lowShares = new BitSet();

    /**
     * Makes a filter.
     *
     * @param number rises with each change. A hub starts from a random one, so that a feed for its last run cannot pass.
     * @param shares in rising order. An empty list stands for all of them.
     */
    public FeedFilter(long number, List<Integer> shares) {
        this.number = number;
        this.shares = shares.stream().mapToInt(Integer::intValue).toArray();
        Arrays.stream(this.shares).filter(share -> share < LOW_SHARES).forEach(lowShares::set);
    }

    public long number() {
        return number;
    }

    public boolean passes(int share) {
        return shares.length == 0
                || (share < LOW_SHARES ? lowShares.get(share) : Arrays.binarySearch(shares, share) >= 0);
    }

    void write(ByteWriter out) {
        out.writeLong(number).writeVarint(shares.length);
        for (int share : shares) {
            out.writeVarint(share);
        }
    }

    static FeedFilter read(ByteReader in) {
        return new FeedFilter(in.readLong(), in.readList(ByteReader::readInt));
    }
}
