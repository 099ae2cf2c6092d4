package dev.hawser.rig;

import dev.hawser.launch.LocalCluster;
import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.ClusterStatus.GroupStatus;
import dev.hawser.server.admin.ClusterStatus.ReplicaState;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds the places of replicas, as a status gives them, against the zones that the servers were configured with.
 *
 * @param due how many zones each group must be in: as many as there are, or as it has replicas. With 0, anywhere will do.
 */
public record Zones(LocalCluster cluster, int due) {
    /** Says where a group is, or is wanted, and how many zones that makes. */
    public record Placement(String claim, long zones) {}

    /** A status asks the servers at different moments, so it tells where replicas are only while none is moving. */
    public List<Placement> placements(ClusterStatus status) {
        List<Placement> placements = new ArrayList<>();
        for (GroupStatus group : due == 0 ? List.<GroupStatus>of() : status.groups()) {
            placements.add(placement("group " + group.group() + " is wanted on ", group.wanted()));
            if (status.settled()) {
                List<Integer> holders =
                        group.replicas().stream().map(ReplicaState::server).toList();
                placements.add(placement("group " + group.group() + " is on ", holders));
            }
        }
        return placements;
    }

    /** Returns the placements that have too few zones. */
    public List<Placement> breaches(ClusterStatus status) {
        return placements(status).stream()
                .filter(placement -> placement.zones() < due)
                .toList();
    }

    private Placement placement(String claim, List<Integer> servers) {
        return new Placement(
                claim + servers,
                servers.stream().map(id -> cluster.server(id).zone()).distinct().count());
    }
}
