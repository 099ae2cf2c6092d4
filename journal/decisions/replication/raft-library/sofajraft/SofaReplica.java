package dev.hawser.replication.sofa;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.RaftServiceFactory;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.Replica;
import dev.hawser.replication.ReplicaStatus;
import dev.hawser.replication.ReplicaStatus.Role;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.replication.StateMachine;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.apache.commons.io.FileUtils;

/** One SOFAJRaft node. The library calls back on threads of its own, and each call is passed on to the replica's loop. */
final class SofaReplica extends StateMachineAdapter implements Replica {
    private static final String STATE_FILE = "state";

    private final int group;
    private final Mesh mesh;
    private final Loop loop;
    private final Loop background;
    private final ReplicationSettings settings;
    private final StateMachine machine;
    private final WalStorage storage;
    private final Path snapshots;
    private final CompletableFuture<Node> node = new CompletableFuture<>();
    private Gate gate;
    private volatile List<Integer> voters;
    private volatile int leader;
    private volatile long checkpointBytes;
    private long leadingTerm;
    private long appliedIndex;
    private long logBytes;
    private boolean isMoving;
    private volatile boolean stopped;

    SofaReplica(int group, Mesh mesh, Loop loop, Loop background, ReplicationSettings settings, StateMachine machine,
            WalStorage storage, Path snapshots) {
        this.group = group;
        this.mesh = mesh;
        this.loop = loop;
        this.background = background;
        this.settings = settings;
        this.machine = machine;
        this.storage = storage;
        this.snapshots = snapshots;
    }

    void start(List<Integer> founders, boolean mayBeNew) {
        voters = founders;
        gate = new Gate(loop.random().nextLong(), mayBeNew, () -> voters, this::commitFreshEntry);
        var wire = new Wire(group, mesh, loop, gate);
        loop.every(settings.heartbeatMicros() / 2, wire::expireCalls);
        int timeoutMillis = (int) (settings.electionTimeoutMicros() / 1000);
        var options = new NodeOptions();
        options.setFsm(this);
        options.setServiceFactory(storage);
        options.setLogUri("wal");
        options.setRaftMetaUri("wal");
        options.setSnapshotUri(snapshots.toString());
        options.setSnapshotIntervalSecs(0);
        options.setInitialConf(founders.contains(mesh.self()) ? configuration(founders) : new Configuration());
        options.setElectionTimeoutMs(timeoutMillis);
        options.setRpcDefaultTimeout(2 * timeoutMillis);
        // The mesh reports no broken connection, so a lost request would cost the default of five minutes.
        options.setRpcInstallSnapshotTimeout(5_000);
        options.setSharedTimerPool(true);
        options.setSharedElectionTimer(true);
        options.setSharedVoteTimer(true);
        options.setSharedStepDownTimer(true);
        options.setSharedSnapshotTimer(true);
        options.getRaftOptions().setMaxElectionDelayMs(timeoutMillis / 3);
        options.getRaftOptions().setElectionHeartbeatFactor((int) (settings.electionTimeoutMicros() / settings.heartbeatMicros()));
        options.getRaftOptions().setMaxByteCountPerRpc(settings.entryBytes());
        options.getRaftOptions().setOpenStatistics(false);
        PeerId self = MeshRpc.peer(mesh.self(), group);
        NodeManager.getInstance().addAddress(self.getEndpoint());
        // Starting loads the snapshot, which needs the loop.
        new Thread(() -> {
            node.complete(RaftServiceFactory.createAndInitRaftNode("g" + group, self, options));
            post(() -> mesh.open(Mailbox.Kind.RAFT, group, loop, wire::receive));
        }).start();
    }

    CompletableFuture<Void> stop() {
        if (stopped) {
            return CompletableFuture.completedFuture(null);
        }
        stopped = true;
        loop.execute(() -> {
            mesh.close(Mailbox.Kind.RAFT, group);
            follow();
        });
        var ended = new CompletableFuture<Void>();
        node.thenAcceptAsync(running -> running.shutdown(status -> ended.complete(null)));
        return ended;
    }

    void checkpoint() {
        node.thenAcceptAsync(running -> running.snapshot(status -> {}));
    }

    private void post(Runnable task) {
        loop.execute(() -> {
            if (!stopped) {
                task.run();
            }
        });
    }

    private Configuration configuration(List<Integer> servers) {
        return new Configuration(servers.stream().map(server -> MeshRpc.peer(server, group)).toList());
    }

    private record Fresh(LongConsumer onCommitted) implements Closure {
        @Override
        public void run(Status status) {}
    }

    private void commitFreshEntry(LongConsumer onCommitted) {
        node.join().apply(new Task(ByteBuffer.allocate(0), new Fresh(onCommitted)));
    }

    @Override
    public void propose(byte[] command) {
        if (leadingTerm != 0) {
            node.join().apply(new Task(ByteBuffer.wrap(command), null, leadingTerm));
        }
    }

    @Override
    public void handOver(int server) {
        node.thenAcceptAsync(running -> running.transferLeadershipTo(MeshRpc.peer(server, group)));
    }

    @Override
    public void moveTowards(List<Integer> wanted) {
        if (leadingTerm != 0 && !isMoving && !Set.copyOf(wanted).equals(Set.copyOf(voters))) {
            isMoving = true;
            node.thenAcceptAsync(running -> running.changePeers(configuration(wanted), status -> post(() -> isMoving = false)));
        }
    }

    @Override
    public void forceRejoin() {
        gate.open();
    }

    @Override
    public ReplicaStatus status() {
        Role role = stopped ? Role.STOPPED : leadingTerm != 0 ? Role.LEADER : gate.isRejoining() ? Role.REJOINING : Role.FOLLOWER;
        return new ReplicaStatus(role, storage.term(), leader, appliedIndex, appliedIndex, voters, List.of(), List.of(), false);
    }

    @Override
    public void discard() {
        stop().thenRun(() -> {
            storage.discard();
            FileUtils.deleteQuietly(snapshots.toFile());
        });
    }

    @Override
    public void onApply(Iterator entries) {
        for (; entries.hasNext(); entries.next()) {
            long index = entries.getIndex();
            byte[] command = WalStorage.bytes(entries.getData());
            Closure done = entries.done();
            post(() -> apply(index, command, done));
        }
    }

    private void apply(long index, byte[] command, Closure done) {
        appliedIndex = index;
        if (done instanceof Fresh fresh) {
            fresh.onCommitted().accept(index);
        } else if (command.length > 0) {
            machine.apply(index, command);
        }
        logBytes += 64 + command.length;
        if (logBytes > Math.max(settings.checkpointLogBytes(), checkpointBytes / 2)) {
            logBytes = 0;
            checkpoint();
        }
    }

    @Override
    public void onLeaderStart(long term) {
        leader = mesh.self();
        post(() -> {
            gate.open();
            leadingTerm = term;
            machine.onLead((int) term);
        });
    }

    @Override
    public void onLeaderStop(Status status) {
        leader = 0;
        post(this::follow);
    }

    private void follow() {
        if (leadingTerm != 0) {
            leadingTerm = 0;
            machine.onFollow();
        }
    }

    @Override
    public void onStartFollowing(LeaderChangeContext context) {
        leader = MeshRpc.server(context.getLeaderId().getEndpoint());
    }

    @Override
    public void onStopFollowing(LeaderChangeContext context) {
        leader = 0;
    }

    @Override
    public void onConfigurationCommitted(Configuration committed) {
        voters = committed.getPeers().stream().map(peer -> MeshRpc.server(peer.getEndpoint())).toList();
    }

    @Override
    public void onSnapshotSave(SnapshotWriter writer, Closure done) {
        loop.execute(() -> {
            StateMachine.Checkpoint frozen = machine.checkpoint();
            background.execute(() -> {
                try (var file = new FileOutputStream(Path.of(writer.getPath(), STATE_FILE).toFile())) {
                    var out = new DataOutputStream(file);
                    for (byte[] chunk = frozen.nextChunk(); chunk != null; chunk = frozen.nextChunk()) {
                        out.writeInt(chunk.length);
                        out.write(chunk);
                        file.getChannel().force(false);
                    }
                    checkpointBytes = out.size();
                    writer.addFile(STATE_FILE);
                    done.run(Status.OK());
                } catch (IOException e) {
                    done.run(new Status(RaftError.EIO, e.toString()));
                }
            });
        });
    }

    @Override
    public boolean onSnapshotLoad(SnapshotReader reader) {
        StateMachine.Restore restore = CompletableFuture.supplyAsync(machine::restore, loop).join();
        try (var in = new DataInputStream(new BufferedInputStream(new FileInputStream(Path.of(reader.getPath(), STATE_FILE).toFile())))) {
            while (in.available() > 0) {
                restore.accept(in.readNBytes(in.readInt()));
            }
        } catch (IOException e) {
            return false;
        }
        long index = reader.load().getLastIncludedIndex();
        post(() -> {
            appliedIndex = index;
            restore.install(index);
        });
        return true;
    }
}
