package dev.hawser.replication.sofa;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.Replica;
import dev.hawser.replication.ReplicaHost;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.replication.StateMachine;
import dev.hawser.replication.wal.GroupLog;
import dev.hawser.replication.wal.GuardedDisk;
import dev.hawser.replication.wal.HardState;
import dev.hawser.replication.wal.Recovery;
import dev.hawser.replication.wal.WriteAheadLog;
import dev.hawser.replication.world.FileDisk;
import dev.hawser.replication.world.Mesh;
import dev.hawser.server.host.monitor.TimedDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** A server's replicas on SOFAJRaft, sharing one write-ahead log. The library keeps its snapshots in folders of its own. */
public final class SofaHost implements ReplicaHost {
    private final Mesh mesh;
    private final Loop background;
    private final ReplicationSettings settings;
    private final Path folder;
    private final Recovery recovery;
    private final Map<Integer, HardState> states;
    private final WriteAheadLog wal;
    private final Map<Integer, SofaReplica> running = new ConcurrentHashMap<>();

    public SofaHost(GuardedDisk disk, Mesh mesh, Loop walLoop, Loop background, ReplicationSettings settings) throws IOException {
        this.mesh = mesh;
        this.background = background;
        this.settings = settings;
        try {
            var field = FileDisk.class.getDeclaredField("folder"); // Our own class, which has no reason to show it otherwise.
            field.setAccessible(true);
            folder = (Path) field.get(((TimedDisk) disk.unguarded()).disk());
        } catch (ReflectiveOperationException e) {
            throw new IOException(e);
        }
        recovery = Recovery.read(disk.unguarded(), new TreeMap<>());
        states = new TreeMap<>(recovery.states());
        wal = new WriteAheadLog(recovery, disk, walLoop, background, settings, group -> {
            SofaReplica replica = running.get(group);
            if (replica != null) {
                replica.checkpoint();
            }
        });
    }

    @Override
    public synchronized List<Integer> groupsOnDisk() {
        return states.keySet().stream().filter(group -> !states.get(group).discarded()).toList();
    }

    @Override
    public synchronized Replica start(int group, List<Integer> founders, boolean mayBeNew, Loop loop, StateMachine machine) {
        HardState state = states.remove(group);
        var storage = new WalStorage(
                new GroupLog(wal, group, state == null ? HardState.NEW : state),
                state == null || state.discarded() ? List.of() : recovery.takeEntries(group));
        var replica = new SofaReplica(group, mesh, loop, background, settings, machine, storage, folder.resolve("snapshots-" + group));
        running.put(group, replica);
        replica.start(founders, mayBeNew);
        return replica;
    }

    @Override
    public CompletableFuture<Void> close() {
        return CompletableFuture.allOf(running.values().stream().map(SofaReplica::stop).toArray(CompletableFuture<?>[]::new))
                .thenCompose(stopped -> wal.close());
    }
}
