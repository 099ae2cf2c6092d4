package dev.hawser.server.gateway.commits;

import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Shares;
import dev.hawser.server.gateway.access.Grant;
import dev.hawser.server.gateway.access.Identity;
import dev.hawser.server.gateway.access.Right;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Tells whether the cluster has a share that an identity may not write. It looks at each share once for the same grants. For one thread. */
final class Confinement {
    private static final int MOST_REMEMBERED = 256;

    /** The id of such a share, or 0 if there was none at the revision. */
    private record Finding(int share, long revision) {}

    private static final Finding NOTHING = new Finding(0, -1);

    private final Map<List<Grant>, Finding> findings = new LinkedHashMap<>();

    boolean holdsFor(Identity writer, Shares shares) {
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
