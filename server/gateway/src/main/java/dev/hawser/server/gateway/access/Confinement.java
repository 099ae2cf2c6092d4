package dev.hawser.server.gateway.access;

import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.memory.Room;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Tells whether the cluster has a share that an identity may not write. It looks at each share once for the same grants. For one thread. */
public final class Confinement {
    public static final Problem NO_ROOM = new Problem(
            Problem.Code.INVALID,
            "the cluster is nearly full, and keeps its last room for shares that this token may not write; delete some shares, or raise 'memory'");

    private static final int MOST_SHARES = Shares.MAX_SHARES / 10 * 9;
    private static final int ASSURED_SHARES = 100;
    private static final int MOST_REMEMBERED = 256;

    /** The id of such a share, or 0 if there was none at the revision. */
    private record Finding(int share, long revision) {}

    private static final Finding NOTHING = new Finding(0, -1);

    private final Map<List<Grant>, Finding> findings = new LinkedHashMap<>();

    /** Tells whether the identity may create these shares. A confined one that has many leaves the last names and memory to the others. */
    public boolean allowsCreating(List<String> names, Identity writer, Shares shares, List<Room> rooms) {
        long missing = names.stream().filter(name -> shares.get(name) == null).count();
        return missing == 0
                || (shares.count() + missing <= MOST_SHARES
                        && Room.allStayBelow(rooms, Heap.CONFINED_PERCENT, shares.heapBytesToCreate(names)))
                || !holdsFor(writer, shares)
                || writer.tenancy()
                                        .sharesAmong(shares::withPrefix)
                                        .limit(ASSURED_SHARES)
                                        .count()
                                + missing
                        <= ASSURED_SHARES;
    }

    public boolean holdsFor(Identity writer, Shares shares) {
        // A grant that matches the star itself matches every name.
        if (writer.may(Right.WRITE, Grant.EVERY_SHARE)) {
            return false;
        }
        Finding known = findings.getOrDefault(writer.grants(), NOTHING);
        if (known.share != 0 && shares.get(known.share) != null) {
            return true;
        }
        int found = (known.share == 0 ? shares.changedSince(known.revision) : shares.stream())
                .filter(share -> !writer.may(Right.WRITE, share.name()))
                .findFirst()
                .map(ShareEntry::id)
                .orElse(0);
        findings.put(writer.grants(), new Finding(found, shares.revision()));
        if (findings.size() > MOST_REMEMBERED) {
            findings.remove(findings.keySet().iterator().next());
        }
        return found != 0;
    }
}
