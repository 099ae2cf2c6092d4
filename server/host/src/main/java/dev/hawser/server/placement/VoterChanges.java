package dev.hawser.server.placement;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.replication.Replica;
import dev.hawser.replication.ReplicaStatus;
import dev.hawser.replication.ReplicaStatus.Role;
import dev.hawser.replication.log.Position;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.GroupEntry;
import dev.hawser.server.directory.Layout;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a leader's group to the voters that the directory wants, and tells the directory when it has them. It belongs to the replica's loop. */
final class VoterChanges {
    private static final Logger LOG = LoggerFactory.getLogger(VoterChanges.class);

    private final Control control;
    private final int group;
    private final Loop loop;
    private final Replica replica;
    private final GroupService service;
    private final ReplicationTimer proposals;
    private final SingleFlight checking = new SingleFlight();
    private final SingleFlight settling = new SingleFlight();
    private boolean closed;

    VoterChanges(
            Control control, int group, Loop loop, Replica replica, GroupService service, ReplicationTimer proposals) {
        this.control = control;
        this.group = group;
        this.loop = loop;
        this.replica = replica;
        this.service = service;
        this.proposals = proposals;
    }

    void pursue(ReplicaStatus status, GroupEntry entry) {
        if (mustSettle(entry) || !hasWantedVoters(status, entry)) {
            stepOnFreshDirectory(status.term());
        }
    }

    /** An old copy could undo a move that has finished, so the voters change only on a fresh one. */
    void stepOnFreshDirectory(int term) {
        checking.run(answer -> control.refresh(answer.on(loop)), fresh -> step(fresh, term));
    }

    void close() {
        closed = true;
    }

    /** The directory is fresh only for the term in which it was asked for, as another leader may have ended a later move since. */
    private void step(Directory fresh, int term) {
        ReplicaStatus status = replica.status();
        if (!leads(status, term) || fresh.layout().isRetired(group)) {
            return;
        }
        GroupEntry entry = fresh.layout().group(group);
        if (lacksWatermarkOf(fresh)) {
            // A leader that has merely been deposed looks the same, but has no majority.
            proposals.proveLead(replica, () -> stopAsRival(term));
        } else if (!hasWantedVoters(status, entry)) {
            replica.moveTowards(entry.wanted());
        } else if (mustSettle(entry) && !needsFormerHolders(entry, fresh.layout())) {
            // A leader that has been deposed may not know it, and its old voters may be the ones that are wanted again.
            proposals.proveLead(replica, () -> settle(entry, status.term()));
        }
    }

    /**
     * Tells whether the group has moved by entries that this replica lacks. If it leads all the same, it was started from an old disk. Its
     * term may be the higher, so it must neither serve nor reach the true replicas.
     */
    boolean lacksWatermarkOf(Directory directory) {
        return group != Directory.GROUP
                && !replica.hasApplied(directory.layout().group(group).watermark());
    }

    /** Once the move has ended they may be removed, and a removed server is not listened to. */
    private boolean needsFormerHolders(GroupEntry entry, Layout layout) {
        return entry.led() && service.awaitsHistory(layout);
    }

    private void stopAsRival(int term) {
        if (leads(replica.status(), term)) {

            LOG.error(
                    "Group {} has moved to other servers, but the replica here has gone on from an old copy. The replica"
                            + " stops, and keeps its files: see 'hawser status'.",
                    group);
            replica.stop();
        }
    }

    private void settle(GroupEntry entry, int term) {
        ReplicaStatus status = replica.status();
        if (leads(status, term) && hasWantedVoters(status, entry)) {
            // A leader has applied the entry that opened its term, so the last that it has applied is of that term.
            var settle = new Command.Settle(group, entry.move(), new Position(status.term(), status.appliedIndex()));
            settling.run(answer -> control.submit(settle, answer.on(loop)));
        }
    }

    private boolean leads(ReplicaStatus status, int term) {
        return !closed && status.role() == Role.LEADER && status.term() == term;
    }

    private static boolean mustSettle(GroupEntry entry) {
        return !entry.led() || entry.isMoving();
    }

    private static boolean hasWantedVoters(ReplicaStatus status, GroupEntry entry) {
        return status.learners().isEmpty()
                && status.voters().stream().sorted().toList().equals(entry.wanted());
    }
}
