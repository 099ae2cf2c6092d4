package dev.hawser.server.gateway.lane;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.server.gateway.hub.ShareWindow;
import java.util.List;

/** Looks for writes to a turn's keys in a share's tail. A process could ask for this often, so the search is short, and may miss some. */
public final class RecentWrites {
    private static final int MAX_BYTES = 256 << 10;

    /** Those on which the transaction has lost come first. */
    private static final int MAX_CLAIMS = 8;

    private RecentWrites() {}

    /** Returns the time of the last write that it finds to what is claimed in the share, or the given time if it finds none after that. */
    public static long latest(OpenShare share, List<Claim> claims, long after) {
        ShareWindow window = share.tap().tailWindow();
        if (window == null) {
            return after;
        }
        List<Claim> sought = claims.subList(0, Math.min(claims.size(), MAX_CLAIMS));
        long latest = after;
        for (ByteReader in = window.keptAfter(after).last(MAX_BYTES).encoded().reader(); in.hasMore(); ) {
            LogEntry entry = LogEntry.read(in);
            if (entry.changes().length() <= MAX_BYTES && writesAny(entry, sought)) {
                latest = entry.time();
            }
        }
        return latest;
    }

    private static boolean writesAny(LogEntry entry, List<Claim> claims) {
        for (ByteReader in = entry.changes().reader(); in.hasMore(); ) {
            Key key = Change.read(in).key();
            for (Claim claim : claims) {
                if (claim.span().contains(key)) {
                    return true;
                }
            }
        }
        return false;
    }
}
