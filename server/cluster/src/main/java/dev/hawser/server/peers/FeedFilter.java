package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.Arrays;
import java.util.List;

/**
 * The shares of a group that one hub wants in its feed. Each feed names the filter that it was made with, so a hub never takes the absence
 * of a share's entries for proof that there were none.
 */
public final class FeedFilter {
    private final long number;

    /** Not boxed, as a leader searches it for each entry and each hub. */
    private final int[] shares;

    /**
     * Makes a filter.
     *
     * @param number rises with each change. A hub starts from a random one, so that a feed for its last run cannot pass.
     * @param shares in rising order. An empty list stands for all of them.
     */
    public FeedFilter(long number, List<Integer> shares) {
        this.number = number;
        this.shares = shares.stream().mapToInt(Integer::intValue).toArray();
    }

    public long number() {
        return number;
    }

    public boolean passes(int share) {
        return shares.length == 0 || Arrays.binarySearch(shares, share) >= 0;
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
