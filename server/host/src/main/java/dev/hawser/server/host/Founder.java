package dev.hawser.server.host;

import dev.hawser.replication.ReplicationSettings;
import dev.hawser.replication.world.FileDisk;
import dev.hawser.server.Server;
import dev.hawser.server.directory.Founding;
import dev.hawser.server.directory.Member;
import dev.hawser.server.directory.Secret;
import dev.hawser.server.directory.SharePlacement;
import dev.hawser.server.host.config.ServerConfig;
import dev.hawser.server.host.config.StartupException;
import dev.hawser.server.memory.Heap;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Creates a cluster. That is always an operator's decision: empty disks alone could be a cluster that lost its data. */
public final class Founder {
    private Founder() {}

    /**
     * Writes a new cluster's directory to one server's empty data folder. Its members are that server and its seeds.
     *
     * @param groups how many groups hold shares
     * @param zones the zones of the other members by id, as far as they have any
     * @throws StartupException if the folder is in use, or the numbers don't fit together
     */
    public static Founding found(
            ServerConfig config,
            int replicas,
            int groups,
            SharePlacement placement,
            Map<Integer, String> zones,
            boolean forRestore) {
        Map<Integer, Member> members = new TreeMap<>();
        config.seeds()
                .forEach((id, address) ->
                        members.put(id, new Member(id, address, true, true, zones.getOrDefault(id, ""))));
        members.put(config.id(), config.member());
        try {
            var random = new SecureRandom();
            long cluster = random.nextLong(1, Long.MAX_VALUE);
            var secret = new Secret(random.nextLong(), random.nextLong());
            var founding = new Founding(
                    cluster, List.copyOf(members.values()), replicas, groups, placement, forRestore, secret);
            requireRoom(config, founding);
            try (FileDisk disk = FileDisk.lock(config.data())) {
                Server.found(disk, founding);
            }
            return founding;
        } catch (IOException | IllegalArgumentException | IllegalStateException wrong) {
            throw new StartupException(
                    "Cannot create a cluster in " + config.data() + ": " + wrong.getMessage(), wrong);
        }
    }

    /** Too many groups would end the servers at every start. The others are taken to have this one's memory. */
    private static void requireRoom(ServerConfig config, Founding founding) {
        long stores =
                Math.max(1, founding.members().stream().filter(Member::store).count());
        long replicas = (founding.groups() * (long) founding.replicas() + stores - 1) / stores;
        long neededMib =
                (replicas * ReplicationSettings.defaults().heapBytesPerReplica() * 100 / Heap.WARN_PERCENT) >> 20;
        if (config.member().store() && neededMib > config.memory().mib()) {
            throw new IllegalArgumentException("%d groups need a 'memory' of over %dm on each store, even without data"
                    .formatted(founding.groups(), neededMib));
        }
    }
}
