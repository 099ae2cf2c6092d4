package dev.hawser.replication.replica;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.Replica;
import dev.hawser.replication.ReplicaHost;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.replication.StateMachine;
import dev.hawser.replication.checkpoint.CheckpointFolder;
import dev.hawser.replication.log.Entry;
import dev.hawser.replication.log.Members;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.wal.GroupLog;
import dev.hawser.replication.wal.GuardedDisk;
import dev.hawser.replication.wal.HardState;
import dev.hawser.replication.wal.Recovery;
import dev.hawser.replication.wal.WriteAheadLog;
import dev.hawser.replication.world.Disk;
import dev.hawser.replication.world.Mesh;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Starts a server's replicas from what its disk held. Any thread may call it. */
public final class Host implements ReplicaHost {
    private final GuardedDisk guarded;
    private final Mesh mesh;
    private final Loop background;
    private final ReplicationSettings settings;
    private final CheckpointFolder checkpoints;
    private final WriteAheadLog wal;
    private final Map<Integer, RaftReplica> running = new TreeMap<>();
    private final Map<Integer, Stored> stored = new TreeMap<>();
    private final List<Integer> groupsOnDisk = new ArrayList<>();
    private final Map<Integer, RestartToken> tokens;
    private final boolean hasDamagedLog;
    private final boolean foundLoss;
    private @Nullable CompletableFuture<Void> closed;

    /** What the disk holds of a group that is not running. The index is 0 if there is no checkpoint. */
    record Stored(HardState state, long checkpointIndex, List<Entry> entries) {}

    private Host(
            GuardedDisk guarded,
            List<Integer> soleGroups,
            Mesh mesh,
            Loop walLoop,
            Loop background,
            ReplicationSettings settings)
            throws IOException {
        this.guarded = guarded;
        this.mesh = mesh;
        this.background = background;
        this.settings = settings;
        Disk disk = guarded.unguarded();
        Map<Integer, Long> checkpointIndexes = CheckpointFolder.scan(disk);
        Recovery recovery = Recovery.read(disk, checkpointIndexes, soleGroups);
        foundLoss = recovery.foundLoss();
        tokens = foundLoss ? new TreeMap<>() : RestartToken.readAll(disk, recovery.lastSequence());
        Set<Integer> groups = new TreeSet<>(recovery.states().keySet());
        groups.addAll(checkpointIndexes.keySet());
        for (int group : groups) {
            HardState state = recovery.states().getOrDefault(group, HardState.NEW);
            long checkpointIndex = checkpointIndexes.getOrDefault(group, 0L);
            if (state.discarded()) {
                String checkpoint = CheckpointFolder.name(group, checkpointIndex);
                if (checkpointIndex > 0 && recovery.isIncomplete(group)) {
                    // The replica may have come back in the part of the log that is lost.
                    disk.rename(checkpoint, GuardedDisk.nameAside(disk, checkpoint));
                } else {
                    disk.delete(checkpoint);
                }
                if (!state.equals(HardState.FORGOTTEN)) {
                    stored.put(group, new Stored(state, 0, List.of()));
                }
            } else {
                stored.put(group, new Stored(state, checkpointIndex, recovery.takeEntries(group)));
                groupsOnDisk.add(group);
            }
        }
        disk.syncFolder();
        hasDamagedLog = disk.list().stream()
                .anyMatch(name -> name.startsWith("wal-") && name.endsWith(GuardedDisk.DAMAGED_SUFFIX));
        checkpoints = new CheckpointFolder(
                guarded, background, settings.checkpointBytesPerSecond(), settings.checkpointLogBytes());
        wal = new WriteAheadLog(recovery, guarded, walLoop, background, settings, this::onPinning);
    }

    /** See {@link dev.hawser.replication.Replication#open}. */
    public static ReplicaHost open(
            GuardedDisk disk,
            List<Integer> soleGroups,
            Mesh mesh,
            Loop walLoop,
            Loop background,
            Loop keepAliveLoop,
            ReplicationSettings settings)
            throws IOException {
        var host = new Host(disk, soleGroups, mesh, walLoop, background, settings);
        host.keepAlive(keepAliveLoop);
        return host;
    }

    private synchronized void keepAlive(Loop loop) {
        if (closed == null) {
            running.values().forEach(replica -> replica.keepAlive().sendIfBusy());
            loop.schedule(settings.tickMicros(), () -> keepAlive(loop));
        }
    }

    @Override
    public List<Integer> groupsOnDisk() {
        return List.copyOf(groupsOnDisk);
    }

    @Override
    public synchronized void prepareFirstStart(int group, Runnable whenSynced) {
        invariant(!running.containsKey(group), "group %s is prepared before it runs", group);
        var log = new GroupLog(wal, group, HardState.NEW);
        if (!stored.containsKey(group)) {
            log.markOriginal();
            stored.put(group, new Stored(log.state(), 0, List.of()));
        }
        log.whenSynced(whenSynced);
    }

    @Override
    public long syncedFlushes() {
        return wal.syncedSequence();
    }

    @Override
    public List<Integer> forkedGroups() {
        return wal.forkedGroups();
    }

    @Override
    public boolean foundLoss() {
        return foundLoss;
    }

    @Override
    public void markIncomplete(Runnable whenSynced) {
        wal.markAllIncomplete(whenSynced);
    }

    @Override
    public void fail(IOException cause) {
        guarded.fail(cause);
    }

    @Override
    public synchronized Replica start(
            int group, List<Integer> founders, Position watermark, Loop loop, StateMachine machine) {
        invariant(!running.containsKey(group), "group %s runs once", group);
        Stored found = stored.remove(group);
        if (found == null) {
            found = new Stored(HardState.NEW, 0, List.of());
            if (hasDamagedLog && founders.equals(List.of(mesh.self()))) {
                loop.execute(
                        () -> guarded.fail(
                                new IOException(
                                        "Group " + group + " has no other replica, and its log may be in"
                                                + " the files that were set aside as damaged. Restore the data folder from a backup, or remove those files.")));
            }
        }
        var log = new GroupLog(wal, group, found.state());
        var context = new Context(group, settings, loop, mesh, log, guarded);
        var replica = new RaftReplica(
                context,
                machine,
                checkpoints.filesOf(group, found.checkpointIndex(), loop),
                tokens.remove(group),
                () -> onDiscarded(group, log.state()));
        if (closed != null) {
            replica.stop();
            return replica;
        }
        running.put(group, replica);
        replica.start(new Members(founders, List.of()), watermark, found);
        return replica;
    }

    @Override
    public synchronized CompletableFuture<Void> close() {
        if (closed == null) {
            CompletableFuture<?>[] stopped = running.values().stream()
                    .map(replica -> CompletableFuture.runAsync(replica::stop, replica.loop()))
                    .toArray(CompletableFuture<?>[]::new);
            // The last step waits for whatever the background loop was in the middle of.
            closed = CompletableFuture.allOf(stopped)
                    .thenCompose(done -> wal.close())
                    .thenRunAsync(() -> {}, background);
        }
        return closed;
    }

    @Override
    public synchronized CompletableFuture<Void> closeForRestart() {
        List<CompletableFuture<Optional<RestartToken>>> stopped = running.values().stream()
                .map(replica -> CompletableFuture.supplyAsync(replica::stopForRestart, replica.loop())
                        .thenCompose(token -> token))
                .toList();
        return CompletableFuture.allOf(stopped.toArray(CompletableFuture<?>[]::new))
                .thenCompose(all -> close())
                .thenRunAsync(
                        () -> save(stopped.stream()
                                .flatMap(token -> token.join().stream())
                                .toList()),
                        background);
    }

    private void save(List<RestartToken> left) {
        if (!left.isEmpty()) {
            guarded.attempt(disk -> RestartToken.writeAll(disk, wal.syncedSequence(), left));
        }
    }

    private synchronized void onDiscarded(int group, HardState state) {
        running.remove(group);
        stored.put(group, new Stored(state, 0, List.of()));
    }

    private synchronized void onPinning(int group) {
        RaftReplica replica = running.get(group);
        if (replica != null) {
            replica.loop().execute(replica::unpinLog);
        }
    }
}
