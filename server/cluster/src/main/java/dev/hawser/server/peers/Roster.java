package dev.hawser.server.peers;

import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.server.directory.Quotas;
import dev.hawser.server.directory.ReadOnly;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.StoreSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What stores need to know of the cluster. It is this server's latest knowledge, and any thread may ask. */
public interface Roster {
    /** Returns the ids of all servers, those that are only gateways included. */
    List<Integer> servers();

    /** Returns the highest number that a data group has ever had. Each from 1 to that answers for its votes, outcomes and history, also once it is retired. */
    int highestGroup();

    /** Returns the numbers of the groups that hold shares, in rising order. */
    List<Integer> dataGroups();

    /** Tells whether one group has all shares, and orders all commits without time rounds. The answer may be out of date. */
    default boolean hasSoleDataGroup() {
        return !storeSet().needsRounds();
    }

    /** Returns the stores that answer time rounds. */
    StoreSet storeSet();

    ReadOnly readOnly();

    Quotas quotas();

    @Nullable
    ShareEntry share(int id);

    List<ShareEntry> sharesWithPrefix(String prefix);

    /** Returns the version in which servers write, or 0 while this server has no copy of the directory. See {@code Releases}. */
    int clusterVersion();

    /** Tells whether ids mean the same in this server's copy of the directory as they did at the bookmark. If not, either may be out of date. */
    boolean agreesWith(Bookmark bookmark);

    /** Returns the version of this server's copy of the directory, as the groups' logs have it, or 0 if it has none. */
    long risingVersion();
}
