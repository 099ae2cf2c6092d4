package dev.hawser.server.store.leader;

import dev.hawser.replication.Replica;
import dev.hawser.replication.ReplicaStatus;
import dev.hawser.replication.log.Gaps;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.log.Reach;
import java.util.List;

/** Counts what is proposed, and replicates nothing. */
final class NotingReplica implements Replica {
    int batches;

    @Override
    public void propose(byte[] command) {
        batches++;
    }

    @Override
    public void handOver(int server) {}

    @Override
    public void moveTowards(List<Integer> voters) {}

    @Override
    public void learn(Position floor, List<Integer> wanted, List<Integer> holders) {}

    @Override
    public void forceRejoin(Reach surveyed, Position floor) {}

    @Override
    public void stopFork(int term) {}

    @Override
    public Reach reach() {
        return Reach.NONE;
    }

    @Override
    public void voteAsFounder() {}

    @Override
    public ReplicaStatus status() {
        return new ReplicaStatus(
                ReplicaStatus.Role.LEADER, 1, 1, 0, 0, List.of(1), List.of(), List.of(), List.of(), false, false);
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
    public boolean isFollowedAmong(List<Integer> servers) {
        return false;
    }

    @Override
    public Gaps gaps() {
        return Gaps.NONE;
    }

    @Override
    public boolean awaitsHolders(Position floor, List<Integer> holders) {
        return false;
    }

    @Override
    public void defend(Position floor) {}

    @Override
    public boolean defendsUntilDirectoryIsRead() {
        return false;
    }

    @Override
    public void noteDirectoryRead() {}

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
