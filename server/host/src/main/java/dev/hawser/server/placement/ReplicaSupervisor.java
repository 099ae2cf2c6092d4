package dev.hawser.server.placement;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Timer;
import dev.hawser.replication.Replica;
import dev.hawser.replication.ReplicaStatus;
import dev.hawser.replication.ReplicaStatus.Role;
import dev.hawser.replication.log.Position;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.GroupEntry;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.Outage;
import dev.hawser.server.peers.Load;
import dev.hawser.server.peers.Paths;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks after one running replica, on that replica's loop. While it leads, the supervisor moves the group towards the
 * voters and the leader that the directory wants, and has it take its part in the moves of shares.
 */
final class ReplicaSupervisor {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaSupervisor.class);
    private static final int FOUNDERS_PATIENCE_TICKS = 20;
    private static final int HAND_OVER_PAUSE_TICKS = 30;
    private static final int FIRST_HAND_OVER_PAUSE_TICKS = 10;
    private static final int URGENT_HAND_OVER_PAUSE_TICKS = 5;
    private static final int SLOW_HOLDERS_PATIENCE_TICKS = 30;
    private static final int RECALLS_AT_ONCE = 16;
    private static final long EXPLANATION_PERIOD_MICROS = Micros.ofSeconds(60);

    private final Control control;
    private final int group;
    private final Loop loop;
    private final GroupService service;
    private final Replica replica;
    private final RoundTimer rounds;
    private final BooleanSupplier mayElect;
    private final Consumer<ReplicaStatus> onStatus;
    private final Timer timer;
    private final SingleFlight checking = new SingleFlight();
    private final SingleFlight reading = new SingleFlight();
    private final SingleFlight settling = new SingleFlight();
    private final Set<Command> telling = new HashSet<>();
    private long nextHandOverMicros;
    private long nextExplanationMicros = Long.MIN_VALUE;
    private long publishedAtMicros;
    private long cpuMicrosAtPublishing;
    private long outageId;
    private long doubtedAtMicros;
    private int doubtedTerm;
    private int clearedTerm;
    private int handOvers;
    private int lastLeader;
    private int lastLeadersTerm;
    private boolean hasReadAfresh;
    private boolean stopping;
    private boolean closed;

    ReplicaSupervisor(
            Control control,
            int group,
            Loop loop,
            GroupService service,
            Replica replica,
            RoundTimer rounds,
            BooleanSupplier mayElect,
            Consumer<ReplicaStatus> onStatus) {
        this.control = control;
        this.group = group;
        this.loop = loop;
        this.service = service;
        this.replica = replica;
        this.rounds = rounds;
        this.mayElect = mayElect;
        this.onStatus = onStatus;
        outageId = loop.random().nextLong();
        nextHandOverMicros = loop.nowMicros();
        timer = loop.every(control.paths().silence().tickMicros(), this::tick);
        passOnFloor();
    }

    ReplicaReport report(long overdueIndex) {
        int self = control.self();
        var outage = new Outage(self, group, outageId, loop.nowMicros(), replica.reach(), replica.floorForForce());
        return new ReplicaReport(
                group,
                replica.status(),
                overdueIndex,
                outage,
                replica.gaps(),
                leads(replica.status(), clearedTerm),
                service.report());
    }

    boolean reaches(Position position) {
        return !replica.reach().last().isBefore(position);
    }

    void publishLoad(Placer placer) {
        Load load = service.takeLoad(placer.periodMicros());
        if (load != null) {
            long cpuMicros = placer.threadCpuMicros();
            long spanMicros = Math.max(1, loop.nowMicros() - publishedAtMicros);
            // A new leader's last reading is from long ago, if it has one.
            boolean isKnown = cpuMicrosAtPublishing > 0 && spanMicros < 2 * placer.periodMicros();
            placer.publish(
                    load.withBusyPercent(isKnown ? (int) (100 * (cpuMicros - cpuMicrosAtPublishing) / spanMicros) : 0));
            cpuMicrosAtPublishing = cpuMicros;
            publishedAtMicros = loop.nowMicros();
        }
    }

    /** Obeys only while the replica is still in the very wait that the operator was shown, a few seconds ago. */
    void forceRejoin(Outage meant) {
        long ageMicros = loop.nowMicros() - meant.reportedAtMicros();
        if (meant.id() != outageId
                || ageMicros > 2 * control.paths().silence().patienceMicros()
                || replica.status().leader() != 0) {
            LOG.info("An order to force this server's replica of group {} is out of date, and is ignored", group);
            return;
        }
        LOG.warn("An operator forces this server's replica of group {} to vote", group);
        outageId++;
        service.onForced();
        replica.forceRejoin(meant.furthest(), meant.floor());
    }

    /** Hears that this server has never run the replica before. If not all the founders turn up, a majority of such runs starts the group. */
    void noteFirstRun() {
        loop.schedule(control.paths().silence().microsOf(FOUNDERS_PATIENCE_TICKS), () -> {
            if (!closed && replica.status().leader() == 0) {
                replica.voteAsFounder();
            }
        });
    }

    /** Gives up leadership now, and whenever it comes back. */
    void beginStopping() {
        stopping = true;
        nextHandOverMicros = loop.nowMicros();
        tick();
    }

    /**
     * Discards a replica that the directory does not give to this server, and tells whether it did. A directory that was
     * rolled back knows nothing of the replica either. So unless it has told this server to leave, its floor must cover
     * all that was committed here. Neither shows that no force has dropped those commits, so a replica of the group must say
     * that it has them. A replica that has stopped, or has been outlived, may hold their last copy, and always stays.
     */
    boolean discardIfObsolete(boolean toldToLeave, GroupEntry entry) {
        if (replica.status().role() == Role.STOPPED) {
            return false;
        }
        Position floor = entry.floor();
        Position committed = replica.committed();
        boolean covered = floor.term() >= committed.term() && floor.index() >= committed.index();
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
        LOG.info("Discarding this server's replica of group {}, which has moved", group);
        replica.discard();
        close();
        return true;
    }

    void close() {
        if (!closed) {
            closed = true;
            timer.cancel();
            service.close();
        }
    }

    private void tick() {
        ReplicaStatus status = replica.status();
        onStatus.accept(status);
        if (status.leader() != 0) {
            outageId++;
            lastLeader = status.leader();
            lastLeadersTerm = status.term();
        }
        passOnFloor();
        Directory directory = control.copy().latest();
        if (directory != null && hasFollowedAStrangerTo(directory)) {
            checking.run(answer -> control.loop().execute(() -> control.client().refresh(answer.on(loop))), fresh -> {
                if (hasFollowedAStrangerTo(fresh)) {
                    stopAsRival();
                }
            });
        }
        if (replica.defendsUntilDirectoryIsRead()) {
            reading.run(
                    answer -> control.loop().execute(() -> control.client().refresh(answer.on(loop))),
                    fresh -> replica.noteDirectoryRead());
        }
        if (status.role() != Role.LEADER || directory == null) {
            if (!stopping) {
                // A server that is stopping hands over before its heartbeat says so, and must not be handed the lead
                // straight back.
                nextHandOverMicros = Math.max(
                        nextHandOverMicros,
                        loop.nowMicros() + control.paths().silence().microsOf(FIRST_HAND_OVER_PAUSE_TICKS));
            }
            return;
        }
        clearedTerm = 0;
        if (isInDoubtBy(directory)) {
            checking.run(
                    answer -> control.loop().execute(() -> control.client().refresh(answer.on(loop))),
                    fresh -> step(fresh, status.term()));
            return;
        }
        if (awaitsHoldersIn(directory)) {
            return;
        }
        clearedTerm = status.term();
        if (service.awaitsDirectory()) {
            reading.run(answer -> control.loop().execute(() -> control.client().refresh(answer.on(loop))), fresh -> {
                // This group and the directory may have lost the same move, of which then only its target knows.
                if (fresh.layout().unheardGroups().isEmpty() && !isInDoubtBy(fresh) && !awaitsHoldersIn(fresh)) {
                    service.learnAfresh(fresh.shares(), fresh.history().risingVersion(), status.term());
                }
            });
        }
        service.pursueMoves().forEach(share -> tell(new Command.EndMove(share.id(), share.moves() + 1, group)));
        movesLostBy(directory).limit(RECALLS_AT_ONCE).forEach(this::tell);
        // Until all groups have been heard, another may turn out to have the share.
        if (directory.history().forces() > 0
                && directory.layout().unheardGroups().isEmpty()) {
            service.deletionsLostBy(directory.shares()).stream()
                    .limit(RECALLS_AT_ONCE)
                    .forEach(share -> tell(new Command.BeginDelete(share)));
        }
        GroupEntry entry = directory.layout().group(group);
        if (entry.unheard()) {
            // A deposed leader may lack moves that its group has.
            rounds.proveLead(replica, () -> {
                if (leads(replica.status(), status.term())
                        && movesLostBy(directory).findAny().isEmpty()) {
                    tell(new Command.NoteHeard(group, directory.history().forces()));
                }
            });
        }
        if (mustSettle(status, entry) || !hasWantedVoters(status, entry)) {
            // An old copy could undo a move that has finished, so the voters change only on a fresh one.
            checking.run(
                    answer -> control.loop().execute(() -> control.client().refresh(answer.on(loop))),
                    fresh -> step(fresh, status.term()));
        }
        if (loop.nowMicros() >= nextHandOverMicros) {
            considerHandOver(status, directory.layout(), entry);
        }
    }

    /** The server's own copy of the directory may be as old as the replica's files, so the first word is a fresh one. */
    void passOnFloor() {
        Directory directory = control.copy().latest();
        if (directory != null && !closed) {
            // Until the directory knows of its first leader, an added group could start again from empty disks.
            GroupEntry entry = directory.layout().group(group);
            service.holdBack(entry.addedIn() != 0 && !entry.led());
            replica.defend(group != Directory.GROUP && entry.move() > 0 ? entry.floor() : Position.START);
        }
        if (group != Directory.GROUP && !hasReadAfresh) {
            reading.run(answer -> control.loop().execute(() -> control.client().refresh(answer.on(loop))), fresh -> {
                hasReadAfresh = true;
                passOnFloor();
            });
        } else if (directory != null && !closed) {
            service.learn(directory.shares());
        }
        // The directory's own group would wait for itself, so it goes by the newest version that has been heard.
        boolean hasReadDirectory = group == Directory.GROUP || hasReadAfresh;
        if (hasReadDirectory && directory != null && !closed && mayElect.getAsBoolean()) {
            GroupEntry entry = directory.layout().group(group);
            replica.learn(entry.floor(), entry.wanted(), entry.holders());
        }
    }

    private Stream<Command.RecallMoves> movesLostBy(Directory directory) {
        return service.movesLostBy(directory.shares()).stream().filter(recall -> recall.changes(directory));
    }

    private void tell(Command news) {
        if (telling.add(news)) {
            Answer<Directory> answer = Answer.of(directory -> telling.remove(news), problem -> telling.remove(news));
            control.loop().execute(() -> control.client().submit(news, answer.on(loop)));
        }
    }

    /** The directory is fresh only for the term in which it was asked for, as another leader may have ended a later move since. */
    private void step(Directory fresh, int term) {
        ReplicaStatus status = replica.status();
        if (!leads(status, term)) {
            return;
        }
        GroupEntry entry = fresh.layout().group(group);
        if (isStrangerTo(fresh)) {
            // A leader that has merely been deposed looks the same, but has no majority.
            rounds.proveLead(replica, () -> stopAsRival(term));
        } else if (isInDoubtBy(fresh)) {
            // A forced log that owes its majority to a server that has left must not pass for the best one in a later
            // force.
            if (isForcedSince(entry, term)
                    && replica.isFollowedAmong(status.voters())
                    && hasWaitedForSlowHolders(term)) {
                stopAsRival(term);
            }
        } else if (!awaitsHoldersIn(fresh)) {
            moveOrSettle(status, entry);
        }
    }

    private void moveOrSettle(ReplicaStatus status, GroupEntry entry) {
        if (!hasWantedVoters(status, entry)) {
            replica.moveTowards(entry.wanted());
        } else if (mustSettle(status, entry)) {
            // A leader that has been deposed may not know it, and its old voters may be the ones that are wanted again.
            rounds.proveLead(replica, () -> settle(entry, status.term()));
        }
    }

    /** A server that has left may merely have acknowledged first. The wait is well within that for which true replicas hold out. */
    private boolean hasWaitedForSlowHolders(int term) {
        if (doubtedTerm != term) {
            doubtedTerm = term;
            doubtedAtMicros = loop.nowMicros();
        }
        return loop.nowMicros() - doubtedAtMicros >= control.paths().silence().microsOf(SLOW_HOLDERS_PATIENCE_TICKS);
    }

    /**
     * Tells whether the group has moved away by entries that this replica lacks. If it leads all the same, it was started from an old disk,
     * as a rule by a force that knew nothing of the move. Its term may be the higher, so it must neither serve nor reach the true replicas.
     */
    private boolean isStrangerTo(Directory directory) {
        GroupEntry entry = directory.layout().group(group);
        if (group == Directory.GROUP || replica.hasApplied(entry.floor())) {
            return false;
        }
        // A force that knows the holders goes on with most of its voters among them.
        List<Integer> voters = replica.status().voters();
        return !entry.holders().contains(control.self())
                || 2 * voters.stream().filter(entry.holders()::contains).count() <= voters.size();
    }

    /**
     * A leader that lacks the floor may go on only with a majority of holders. If it needs a server that has left, the holders may have a
     * leader of their own.
     */
    private boolean isInDoubtBy(Directory directory) {
        GroupEntry entry = directory.layout().group(group);
        return isStrangerTo(directory)
                || (group != Directory.GROUP
                        && !replica.hasApplied(entry.floor())
                        && !replica.isFollowedAmong(entry.holders()));
    }

    /** A majority of holders may be on old disks, so a leader that lacks the floor also waits while another holder has it. */
    private boolean awaitsHoldersIn(Directory directory) {
        GroupEntry entry = directory.layout().group(group);
        return group != Directory.GROUP && replica.awaitsHolders(entry.floor(), entry.holders());
    }

    /** Tells whether this replica has its log from a forced leader that lacks the floor, and whose server the group has left. */
    private boolean hasFollowedAStrangerTo(Directory directory) {
        GroupEntry entry = directory.layout().group(group);
        if (closed || group == Directory.GROUP || !isForcedSince(entry, lastLeadersTerm)) {
            return false;
        }
        Position committed = replica.committed();
        return replica.status().role() == Role.FOLLOWER
                && lastLeader != control.self()
                && !entry.holders().contains(lastLeader)
                && committed.term() == lastLeadersTerm
                && replica.hasApplied(committed)
                && !replica.hasApplied(entry.floor());
    }

    private static boolean isForcedSince(GroupEntry entry, int term) {
        return term - entry.floor().term() >= Replica.TELLING_TERMS;
    }

    private void stopAsRival(int term) {
        if (leads(replica.status(), term)) {
            stopAsRival();
        }
    }

    private void stopAsRival() {
        LOG.error(
                "Group {} has moved to other servers, but the replica here has gone on from an old copy. The replica"
                        + " stops, and keeps its files: see 'hawser status'.",
                group);
        replica.stop();
    }

    private void settle(GroupEntry entry, int term) {
        ReplicaStatus status = replica.status();
        if (leads(status, term) && hasWantedVoters(status, entry)) {
            // A leader has applied the entry that opened its term, so the last that it has applied is of that term.
            var settle = new Command.Settle(group, entry.move(), new Position(status.term(), status.appliedIndex()));
            settling.run(answer -> control.loop().execute(() -> control.client().submit(settle, answer.on(loop))));
        }
    }

    private boolean leads(ReplicaStatus status, int term) {
        return !closed && status.role() == Role.LEADER && status.term() == term;
    }

    private void considerHandOver(ReplicaStatus status, Layout layout, GroupEntry entry) {
        Paths paths = control.paths();
        List<Integer> active = layout.activeStores();
        List<Integer> fit = status.voters().stream()
                .filter(voter -> voter != control.self() && paths.isFitToLead(voter, group))
                .toList();
        List<Integer> welcome = fit.stream()
                .filter(voter -> active.contains(voter) && entry.wanted().contains(voter))
                .toList();
        int preferred = entry.preferredLeader();
        if (stopping) {
            handOver(
                    withTimeToSpare(welcome.isEmpty() ? fit : welcome),
                    control.paths().silence().microsOf(URGENT_HAND_OVER_PAUSE_TICKS));
        } else if (welcome.contains(preferred) && paths.isProvenFor(preferred, group)) {
            handOver(List.of(preferred), control.paths().silence().microsOf(HAND_OVER_PAUSE_TICKS));
        } else if (!active.contains(control.self())
                || (preferred != control.self() && control.slowLeaders().isSlow(control.self()))) {
            handOver(withTimeToSpare(welcome), control.paths().silence().microsOf(HAND_OVER_PAUSE_TICKS));
        } else if (welcome.contains(preferred) && paths.isFarBusier(preferred)) {
            explainWaitFor(preferred);
        }
    }

    /** Leaves out the candidates that are short of processor time, unless all are. */
    private List<Integer> withTimeToSpare(List<Integer> candidates) {
        List<Integer> others = candidates.stream()
                .filter(server -> !control.paths().isFarBusier(server))
                .toList();
        return others.isEmpty() ? candidates : others;
    }

    private void explainWaitFor(int server) {
        if (loop.nowMicros() >= nextExplanationMicros) {
            nextExplanationMicros = loop.nowMicros() + EXPLANATION_PERIOD_MICROS;
            LOG.info("Server {} is short of processor time, so the lead of group {} stays here for now", server, group);
        }
    }

    /** Different groups pick different candidates, and a second try picks another. */
    private void handOver(List<Integer> candidates, long pauseMicros) {
        if (!candidates.isEmpty()) {
            nextHandOverMicros = loop.nowMicros() + pauseMicros;
            replica.handOver(candidates.get(Math.floorMod(group + handOvers++, candidates.size())));
        }
    }

    /** The floor is raised after a force too. The next force then goes on beyond this one's terms, even if no log is left to show them. */
    private static boolean mustSettle(ReplicaStatus status, GroupEntry entry) {
        return !entry.led() || entry.isMoving() || isForcedSince(entry, status.term());
    }

    private static boolean hasWantedVoters(ReplicaStatus status, GroupEntry entry) {
        return status.learners().isEmpty()
                && status.voters().stream().sorted().toList().equals(entry.wanted());
    }
}
