package dev.hawser.server.placement;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.Replica;
import dev.hawser.replication.ReplicaStatus;
import dev.hawser.replication.StateMachine;
import dev.hawser.replication.log.Position;
import dev.hawser.server.meters.Meters;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a service and its replica, and times each command from its proposal until it is applied. A leader
 * applies exactly what it proposes, in order, so a queue of times is enough. It belongs to the replica's loop.
 *
 * <p>The supervisor's empty commands, which prove that a leader still leads, go through here too. The service never sees them.
 */
public final class ReplicationTimer implements StateMachine {
    private final StateMachine machine;
    private final Loop loop;
    private final Meters meters;
    private final Queue<Long> proposedAtMicros = new ArrayDeque<>();
    private @Nullable Runnable onProof;
    private boolean leading;

    public ReplicationTimer(StateMachine machine, Loop loop, Meters meters) {
        this.machine = machine;
        this.loop = loop;
        this.meters = meters;
    }

    /** Returns the replica through which the service must propose. */
    public Replica timing(Replica replica) {
        return new Replica() {
            @Override
            public void propose(byte[] command) {
                if (leading) {
                    proposedAtMicros.add(loop.nowMicros());
                }
                replica.propose(command);
            }

            @Override
            public boolean isAdvancing() {
                return replica.isAdvancing();
            }

            @Override
            public long restsUntilMicros() {
                return replica.restsUntilMicros();
            }

            @Override
            public void announceCommits(Notices notices) {
                replica.announceCommits(notices);
            }

            @Override
            public void rankLast(List<Integer> voters) {
                replica.rankLast(voters);
            }

            @Override
            public void handOver(int server) {
                replica.handOver(server);
            }

            @Override
            public void moveTowards(List<Integer> voters) {
                replica.moveTowards(voters);
            }

            @Override
            public void learn(Position watermark) {
                replica.learn(watermark);
            }

            @Override
            public void stopFork(String witness) {
                replica.stopFork(witness);
            }

            @Override
            public Position last() {
                return replica.last();
            }

            @Override
            public void voteAsFounder() {
                replica.voteAsFounder();
            }

            @Override
            public ReplicaStatus status() {
                return replica.status();
            }

            @Override
            public boolean isKeptBy(List<Integer> holders) {
                return replica.isKeptBy(holders);
            }

            @Override
            public boolean hasApplied(Position entry) {
                return replica.hasApplied(entry);
            }

            @Override
            public boolean isOutlived() {
                return replica.isOutlived();
            }

            @Override
            public Position committed() {
                return replica.committed();
            }

            @Override
            public void stop() {
                replica.stop();
            }

            @Override
            public void discard() {
                replica.discard();
            }
        };
    }

    /** Runs the step once a majority has followed this leader since the call. It does nothing while an earlier step waits. */
    public void proveLead(Replica replica, Runnable step) {
        if (leading && onProof == null) {
            onProof = step;
            replica.propose(new byte[0]);
        }
    }

    @Override
    public void apply(long index, byte[] command) {
        if (command.length == 0) {
            if (onProof != null) {
                loop.execute(onProof);
                onProof = null;
            }
            return;
        }
        Long startMicros = proposedAtMicros.poll();
        if (startMicros != null) {
            meters.time(Meters.Timing.REPLICATION_ROUND, loop.nowMicros() - startMicros);
        }
        machine.apply(index, command);
    }

    @Override
    public boolean mayApply() {
        return machine.mayApply();
    }

    @Override
    public boolean mayCheckpoint() {
        return machine.mayCheckpoint();
    }

    @Override
    public long roomForLog() {
        return machine.roomForLog();
    }

    @Override
    public long roomForLongerLog() {
        return machine.roomForLongerLog();
    }

    @Override
    public void onLogLength(long bytes) {
        machine.onLogLength(bytes);
    }

    @Override
    public long droppedBytes() {
        return machine.droppedBytes();
    }

    @Override
    public Checkpoint checkpoint() {
        return machine.checkpoint();
    }

    @Override
    public Restore restore() {
        return machine.restore();
    }

    @Override
    public void onLead(int term) {
        leading = true;
        machine.onLead(term);
    }

    @Override
    public void onFollow() {
        leading = false;
        onProof = null;
        proposedAtMicros.clear();
        machine.onFollow();
    }
}
