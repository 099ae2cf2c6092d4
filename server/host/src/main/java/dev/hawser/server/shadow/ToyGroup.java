package dev.hawser.server.shadow;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.replication.Replica;
import dev.hawser.replication.ReplicaHost;
import dev.hawser.replication.Replication;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.replication.StateMachine;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.replication.world.Mesh;
import dev.hawser.server.peers.Paths;
import dev.hawser.server.peers.ReplicasMesh;
import dev.hawser.server.placement.ReplicationTimer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Three replicas in memory, whose leader has one {@link Play} of a sample after another. They are real replicas, since compiled code that has met
 * only a stand-in is thrown away when it meets the real class.
 */
final class ToyGroup {
    static final List<Integer> VOTERS = List.of(1, 2, 3);

    private static final int SEGMENT_BYTES = 256 << 10;
    private static final int CHECKPOINT_LOG_BYTES = 2 << 20;
    private static final int CHECKPOINT_ENTRIES = 4_096;
    private static final int LONGEST_TICKS = 300;

    /** Whoever has started it. */
    interface Director {
        boolean mayPlay();

        void onEnd(int plays, long commits);
    }

    private final Shadow.Stage stage;
    private final Loop loop;
    private final Sample sample;
    private final int mostPlays;
    private final Director director;
    private final Map<Mailbox, Mesh.Receiver> receivers = new HashMap<>();
    private final List<ReplicaHost> hosts = new ArrayList<>();
    private Timer timeout = Timer.NONE;
    private @Nullable Seat leader;
    private @Nullable Play play;
    private int plays;
    private long commits;
    private boolean hasEnded;

    ToyGroup(Shadow.Stage stage, Sample sample, int mostPlays, Director director) {
        this.stage = stage;
        this.sample = sample;
        this.mostPlays = mostPlays;
        this.director = director;
        loop = stage.sandbox().loop();
    }

    void start() {
        timeout = loop.schedule(stage.settings().silence().microsOf(LONGEST_TICKS), this::end);
        try {
            for (int voter : VOTERS) {
                startReplica(new ToyMesh(voter, loop, receivers));
            }
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
    }

    private void startReplica(ToyMesh mesh) throws IOException {
        ReplicationSettings usual = stage.settings().replication();
        ReplicationSettings small = usual.withSizes(SEGMENT_BYTES, usual.entryBytes())
                .withCheckpointsAfter(CHECKPOINT_LOG_BYTES, CHECKPOINT_ENTRIES);
        var paths = new Paths(mesh, loop::nowMicros, stage.settings().silence(), stage.sizes());
        ReplicaHost host = Replication.open(
                new ToyDisk(),
                List.of(),
                new ReplicasMesh(mesh, paths),
                loop,
                loop,
                loop,
                small,
                failure -> loop.execute(this::end));
        hosts.add(host);
        var seat = new Seat(paths);
        Replica replica = host.start(sample.group, VOTERS, Position.START, loop, seat.timer);
        seat.replica = replica;
        replica.learn(Position.START);
        replica.voteAsFounder();
    }

    private void playNext(Seat seat, int term) {
        if (hasEnded || plays == mostPlays || !director.mayPlay()) {
            end();
            return;
        }
        Replica replica = Objects.requireNonNull(seat.replica);
        long startMicros = loop.nowMicros();
        play = new Play(stage, sample, seat.paths, receivers, /* isTakeover= */ plays++ % 2 == 1);
        play.start(seat.timer.timing(replica), term, director::mayPlay, () -> {
            stopPlay();
            // The next play must not be given the batches that this one still has in flight.
            loop.schedule(
                    loop.nowMicros() - startMicros, () -> seat.timer.proveLead(replica, () -> playNext(seat, term)));
        });
    }

    private void stopPlay() {
        if (play != null) {
            commits += play.stop();
            play = null;
        }
    }

    private void end() {
        if (!hasEnded) {
            hasEnded = true;
            timeout.cancel();
            stopPlay();
            for (ReplicaHost host : hosts) {
                var unused = host.close();
            }
            director.onEnd(plays, commits);
        }
    }

    /** The machine of one replica. It keeps nothing, and the first to lead passes its log on to the plays. */
    private final class Seat implements StateMachine, StateMachine.Restore {
        final Paths paths;
        final ReplicationTimer timer =
                new ReplicationTimer(this, loop, stage.sandbox().meters());

        @Nullable
        Replica replica;

        Seat(Paths paths) {
            this.paths = paths;
        }

        @Override
        public void apply(long index, byte[] command) {
            if (play != null && equals(leader)) {
                play.apply(index, command);
            }
        }

        @Override
        public void onLead(int term) {
            if (leader == null) {
                leader = this;
                playNext(this, term);
            }
        }

        @Override
        public void onFollow() {
            if (equals(leader)) {
                stopPlay();
                loop.execute(ToyGroup.this::end);
            }
        }

        @Override
        public Checkpoint checkpoint() {
            return () -> null;
        }

        @Override
        public Restore restore() {
            return this;
        }

        @Override
        public void accept(byte[] chunk) {}

        @Override
        public void install(long index) {}
    }
}
