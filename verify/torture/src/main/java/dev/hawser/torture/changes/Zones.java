package dev.hawser.torture.changes;

import dev.hawser.server.admin.ClusterStatus;
import dev.hawser.server.admin.ClusterStatus.GroupStatus;
import dev.hawser.server.admin.ClusterStatus.ServerStatus;
import dev.hawser.server.directory.ServerEntry.Standing;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** The rule that a group's replicas are in as many zones as they can be. */
final class Zones {
    private Zones() {}

    /** Describes a group that is meant for fewer zones than it could have, if there is one. */
    static Optional<String> breach(ClusterStatus status) {
        Map<Integer, String> zoneById =
                status.servers().stream().collect(Collectors.toMap(ServerStatus::id, ServerStatus::zone));
        long zones = status.servers().stream()
                .filter(server -> server.standing() == Standing.ACTIVE)
                .map(ServerStatus::zone)
                .distinct()
                .count();
        for (GroupStatus group : status.groups()) {
            List<String> used = group.wanted().stream().map(zoneById::get).toList();
            if (used.stream().distinct().count() < Math.min(zones, status.replicas())) {
                return Optional.of(
                        "group %d is on servers %s, in the zones %s".formatted(group.group(), group.wanted(), used));
            }
        }
        return Optional.empty();
    }
}
