package dev.hawser.server.peers;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.util.Collections;
import java.util.List;

/**
 * The shares of a group that one hub wants in its feed. Each feed names the filter that it was made with, so a hub never takes the absence
 * of a share's entries for proof that there were none.
 *
 * @param number rises with each change. A hub starts from a random one, so that a feed for its last run cannot pass.
 * @param shares in rising order. An empty list stands for all of them.
 */
public record FeedFilter(long number, List<Integer> shares) {
    public boolean passes(int share) {
        return shares.isEmpty() || Collections.binarySearch(shares, share) >= 0;
    }

    void write(ByteWriter out) {
        out.writeLong(number).writeInts(shares);
    }

    static FeedFilter read(ByteReader in) {
        return new FeedFilter(in.readLong(), in.readList(ByteReader::readInt));
    }
}
