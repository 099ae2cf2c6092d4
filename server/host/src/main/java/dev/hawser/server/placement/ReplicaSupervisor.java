package dev.hawser.server.placement;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.replication.Replica;
import dev.hawser.replication.ReplicaStatus;
import dev.hawser.replication.ReplicaStatus.Role;
import dev.hawser.replication.log.Position;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Command.MergeStep;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.GroupEntry;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks after one running replica, on that replica's loop. It passes on what the directory says, and discards a replica that is
 * obsolete. While the replica leads, it drives {@link VoterChanges}, {@link LeadTransfers}, and the group's part in moves and merges.
 */
final class ReplicaSupervisor {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaSupervisor.class);
    private static final int FOUNDERS_PATIENCE_TICKS = 20;
    private static final int STUCK_TICKS = 20;

    private final Control control;
    private final int group;
    private final Loop loop;
    private final GroupService service;
    private final Replica replica;
    private final ReplicationTimer proposals;
    private final BooleanSupplier mayElect;
    private final Consumer<ReplicaStatus> onStatus;
    private final LeadTransfers transfers;
    private final VoterChanges voterChanges;
    private final Timer timer;
    private final SingleFlight reading = new SingleFlight();
    private final Set<Command> telling = new HashSet<>();
    private long appliedAtLastTick;
    private int stuckTicks;
    private boolean hasReadAfresh;
    private boolean closed;

    ReplicaSupervisor(
            Control control,
            int group,
            Loop loop,
            GroupService service,
            Replica replica,
            ReplicationTimer proposals,
            BooleanSupplier mayElect,
            Consumer<ReplicaStatus> onStatus) {
        this.control = control;
        this.group = group;
        this.loop = loop;
        this.service = service;
        this.replica = replica;
        this.proposals = proposals;
        this.mayElect = mayElect;
        this.onStatus = onStatus;
        transfers = new LeadTransfers(control, group, loop, replica);
        voterChanges = new VoterChanges(control, group, loop, replica, service, proposals);
        timer = loop.every(control.paths().silence().tickMicros(), this::tick);
        passOnWatermark();
    }

    ReplicaReport report(long overdueIndex) {
        return new ReplicaReport(group, replica.status(), overdueIndex, replica.last(), service.report());
    }

    /** Hears that this server has never run the replica before. If not all the founders turn up, a majority of such runs starts the group. */
    void noteFirstRun() {
        loop.schedule(control.paths().silence().microsOf(FOUNDERS_PATIENCE_TICKS), () -> {
            if (!closed && replica.status().leader() == 0) {
                replica.voteAsFounder();
            }
        });
    }

    void stopFork(String witness) {
        replica.stopFork(witness);
    }

    /** Gives up leadership now, and whenever it comes back. */
    void beginStopping() {
        transfers.beginStopping();
        tick();
    }

    /**
     * Discards a replica that the directory does not give to this server, and tells whether it did. A directory that was
     * rolled back knows nothing of the replica either. So unless it has told this server to leave, its watermark must cover
     * all that was committed here. Neither shows that the group has not lost those commits, so a replica of the group must say
     * that it has them. A replica that has stopped, or has been outlived, may hold their last copy, and always stays.
     */
    boolean discardIfObsolete(boolean toldToLeave, GroupEntry entry) {
        if (replica.status().role() == Role.STOPPED) {
            return false;
        }
        Position watermark = entry.watermark();
        Position committed = replica.committed();
        boolean covered = watermark.term() >= committed.term() && watermark.index() >= committed.index();
        if (replica.isOutlived() || !(toldToLeave || covered)) {
            LOG.error(
                    "The directory does not give group {} to this server, but the replica here has commits that the group"
                            + " may lack. The replica stops, and keeps its files: see 'hawser status'.",
                    group);
            replica.stop();
            return false;
        }
        if (!replica.isKeptBy(entry.holders())) {
            return false;
        }
        return discard("moved");
    }

    /** Discards a replica of a retired group, and tells whether it did. One that may hold the last copy of some commits stays, as above. */
    boolean discardRetired() {
        if (replica.isOutlived()) {
            replica.stop();
        }
        return replica.status().role() != Role.STOPPED && discard("been merged");
    }

    private boolean discard(String reason) {
        LOG.info("Discarding this server's replica of group {}, which has {}", group, reason);
        replica.discard();
        close();
        return true;
    }

    void close() {
        if (!closed) {
            closed = true;
            timer.cancel();
            voterChanges.close();
            service.close();
        }
    }

    private void tick() {
        ReplicaStatus status = replica.status();
        onStatus.accept(status);
        replica.rankLast(RoundTrips.slowerOf(
                status.voters().stream()
                        .filter(voter -> voter != status.leader())
                        .toList(),
                control));
        watchProgress(status);
        passOnWatermark();
        Directory directory = control.copy().latest();
        if (status.role() != Role.LEADER
                || directory == null
                || directory.layout().isRetired(group)) {
            transfers.tickAsFollower(status.leader());
            return;
        }
        if (voterChanges.lacksWatermarkOf(directory)) {
            voterChanges.stepOnFreshDirectory(status.term());
            return;
        }
        service.pursueMoves().forEach(share -> tell(new Command.EndMove(share.id(), share.moves() + 1, group)));
        service.pursueMerge(directory).forEach(merged -> tell(new MergeStep.Retire(merged)));
        voterChanges.pursue(status, directory.layout().group(group));
        transfers.tickAsLeader(status, directory.layout(), stuckTicks >= STUCK_TICKS);
    }

    private void watchProgress(ReplicaStatus status) {
        stuckTicks = proposals.mayApply() || status.appliedIndex() > appliedAtLastTick ? 0 : stuckTicks + 1;
        appliedAtLastTick = status.appliedIndex();
        if (stuckTicks == STUCK_TICKS) {
            LOG.warn("The replica of group {} stands still until the disk has taken its history", group);
        }
    }

    /** The server's own copy of the directory may be as old as the replica's files, so the first word is a fresh one. */
    void passOnWatermark() {
        Directory directory = control.copy().latest();
        if (directory != null && !closed) {
            // Until the directory knows of its first leader, an added group could start again from empty disks.
            GroupEntry entry = directory.layout().group(group);
            service.holdBack(
                    (entry.addedIn() != 0 && !entry.led()) || directory.layout().isRetired(group));
        }
        if (directory != null && !closed) {
            service.keepIndexesOf(directory);
        }
        if (group != Directory.GROUP && !hasReadAfresh) {
            reading.run(answer -> control.refresh(answer.on(loop)), fresh -> {
                hasReadAfresh = true;
                passOnWatermark();
            });
        } else if (directory != null && !closed) {
            service.learn(directory.shares());
        }
        // The directory's own group would wait for itself, so it goes by the newest version that has been heard.
        boolean hasReadDirectory = group == Directory.GROUP || hasReadAfresh;
        if (hasReadDirectory
                && directory != null
                && !closed
                && mayElect.getAsBoolean()
                && !directory.layout().isRetired(group)) {
            replica.learn(directory.layout().group(group).watermark());
        }
    }

    private void tell(Command news) {
        if (telling.add(news)) {
            Answer<Directory> answer = Answer.of(directory -> telling.remove(news), problem -> telling.remove(news));
            control.submit(news, answer.on(loop));
        }
    }
}
