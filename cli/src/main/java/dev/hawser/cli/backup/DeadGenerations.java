package dev.hawser.cli.backup;

import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.server.json.TypedJson;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Chooses what references to deleted shares hold in another cluster. */
final class DeadGenerations {
    private DeadGenerations() {}

    /** Gives each share a generation that no cluster gives out, and that no other of its name gets. One that has such keeps it. */
    static Map<ShareIdentity, Long> of(Set<ShareIdentity> deleted) {
        Set<ShareIdentity> taken = new HashSet<>(deleted);
        Map<ShareIdentity, Long> marks = new HashMap<>();
        for (ShareIdentity share : deleted.stream()
                .sorted(Comparator.comparingLong(ShareIdentity::generation))
                .toList()) {
            long mark = share.generation();
            if (!TypedJson.marksDeleted(mark)) {
                mark = TypedJson.DELETED_GENERATION - Math.floorMod(mark, TypedJson.DELETED_GENERATION / 4);
                while (!taken.add(new ShareIdentity(share.name(), mark))) {
                    mark--;
                }
            }
            marks.put(share, mark);
        }
        return marks;
    }
}
