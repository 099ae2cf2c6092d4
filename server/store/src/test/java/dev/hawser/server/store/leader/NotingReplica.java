package dev.hawser.server.store.leader;

import dev.hawser.replication.Replica;
import dev.hawser.replication.ReplicaStatus;
import dev.hawser.replication.log.Position;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Keeps what is proposed, and replicates nothing. */
final class NotingReplica implements Replica {
    final Deque<byte[]> proposed = new ArrayDeque<>();

    @Override
    public void propose(byte[] command) {
        proposed.add(command);
    }

    @Override
    public boolean isAdvancing() {
        return false;
    }

    @Override
    public long restsUntilMicros() {
        return Long.MIN_VALUE;
    }

    @Override
    public void announceCommits(Notices notices) {}

    @Override
    public void rankLast(List<Integer> voters) {}

    @Override
    public void handOver(int server) {}

    @Override
    public void moveTowards(List<Integer> voters) {}

    @Override
    public void learn(Position watermark) {}

    @Override
    public void stopFork(String witness) {}

    @Override
    public Position last() {
        return Position.START;
    }

    @Override
    public void voteAsFounder() {}

    @Override
    public ReplicaStatus status() {
        return new ReplicaStatus(
                ReplicaStatus.Role.LEADER, 1, 1, 0, 0, List.of(1), List.of(), List.of(), List.of(), null, false);
    }

    @Override
    public boolean isKeptBy(List<Integer> holders) {
        return false;
    }

    @Override
    public boolean hasApplied(Position entry) {
        return false;
    }

    @Override
    public boolean isOutlived() {
        return false;
    }

    @Override
    public Position committed() {
        return Position.START;
    }

    @Override
    public void stop() {}

    @Override
    public void discard() {}
}
