package dev.hawser.replication.replica;

import dev.hawser.replication.log.Members;
import dev.hawser.replication.log.Operation;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.message.Envelope;
import dev.hawser.replication.message.Message;
import dev.hawser.replication.raft.Raft;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** One term as leader: counts acknowledgements, keeps followers informed, and gives up when it cannot commit. */
final class Leadership implements Raft.Sender {
    /** A busy leader's next append brings the commit index sooner than this, and saves a message. */
    private static final long COMMIT_NOTICE_MICROS = 2_000;

    private static final int APPEND_ENTRY_SIZES = 4;
    private static final int STUCK_DISK_TIMEOUTS = 5;

    private final Context context;
    private final Raft raft;
    private final Checkpointer checkpointer;
    private final Map<Integer, Long> unanimousIncarnations;
    private final Proposals proposals;
    private final long openingIndex;
    private final Map<Integer, Follower> followers = new TreeMap<>();
    private long writtenIndex;
    private long syncedIndex;

    /** When the disk last made progress, or had nothing to do. */
    private long syncedAtMicros;

    private long committedAtTick;
    private long committedTwoTicksAgo;
    private boolean noticePlanned;
    private int successor;
    private boolean successorAsked;
    private long handoverEndMicros;
    private boolean ended;

    Leadership(Context context, Raft raft, Checkpointer checkpointer, Map<Integer, Long> unanimousIncarnations) {
        this.context = context;
        this.raft = raft;
        this.checkpointer = checkpointer;
        this.unanimousIncarnations = unanimousIncarnations;
        this.proposals = new Proposals(raft, context.settings);
        this.openingIndex = raft.log().last().index();
        trackMembers();
    }

    void end() {
        ended = true;
    }

    void propose(byte[] command) {
        proposals.add(command);
    }

    void handOver(int server) {
        // Nothing is appended until the successor holds the whole log, so it must nearly do so already.
        if (successor == 0
                && isFitVoter(server)
                && server != context.self
                && follower(server).ackedIndex() >= committedTwoTicksAgo
                && !raft.isChangingMembers()) {
            successor = server;
            successorAsked = false;
            handoverEndMicros = context.listenedMicros() + context.settings.electionTimeoutMicros();
        }
    }

    void moveTowards(List<Integer> voters) {
        // A change is safe only after a commit in this term, and after the change before it.
        if (voters.isEmpty()
                || raft.commitIndex() < openingIndex
                || raft.isChangingMembers()
                || successor != 0
                || raft.log().room() == 0) {
            return;
        }
        Members next = Moves.next(raft.members(), voters, context.self, this::isFit);
        if (!next.voters().contains(context.self)) {
            next.voters().forEach(this::handOver);
        } else if (!next.equals(raft.members())) {
            raft.replicate(next);
            trackMembers();
        }
    }

    void onAnswer(int from, Envelope envelope) {
        Follower follower = followers.get(from);
        if (follower == null || envelope.term() < raft.term()) {
            return;
        }
        if (envelope.term() > raft.term()) {
            raft.follow(envelope.term());
            return;
        }
        follower.onHeard(envelope, Objects.equals(unanimousIncarnations.get(from), envelope.incarnation()));
        if (follower.needsFreshEntry() && raft.log().room() > 0) {
            follower.setFreshEntry(raft.replicate(new Operation.Noop()).index());
        }
        // What the library has just sent must be known as in flight before an answer is matched against it.
        drain();
        if (envelope.message() instanceof Message.Ack ack) {
            follower.onAck(ack);
            commit();
        } else if (envelope.message() instanceof Message.Mismatch mismatch) {
            follower.onMismatch(mismatch);
        } else if (envelope.message() instanceof Message.Spoiled spoiled
                && raft.log().room() > 0
                && checkpointer.spoil(spoiled.index())) {
            raft.replicate(new Operation.Noop());
        }
        follower.readmitIfDue();
    }

    void tick() {
        long patienceMicros = 2 * context.settings.electionTimeoutMicros();
        long able = raft.members().voters().stream()
                .map(followers::get)
                .filter(voter -> voter == null || (voter.counts() && voter.wasHeardWithin(patienceMicros)))
                .count();
        if (able < raft.members().majority()) {
            raft.follow(raft.term());
            return;
        }
        followers.values().forEach(Follower::tick);
        committedTwoTicksAgo = committedAtTick;
        committedAtTick = raft.commitIndex();
        if (context.listenedMicros() >= handoverEndMicros) {
            successor = 0;
        }
        if (context.listenedMicros() - syncedAtMicros > STUCK_DISK_TIMEOUTS * context.settings.electionTimeoutMicros()
                && raft.commitIndex() > syncedIndex) {
            // The followers commit without this server's disk only until the window is full.
            raft.members().voters().forEach(this::handOver);
        }
    }

    /** Appends, sends and writes what the step has made ready. The leader's fsync runs beside its followers'. */
    void flush() {
        if (ended || !raft.isLeader()) {
            return;
        }
        if (successor == 0) {
            proposals.append(Math.min(raft.commitIndex(), syncedIndex));
        }
        drain();
        followers.values().forEach(Follower::sendAhead);
        drain();
        Position last = raft.log().last();
        if (last.index() > writtenIndex) {
            syncedAtMicros = writtenIndex == syncedIndex ? context.listenedMicros() : syncedAtMicros;
            writtenIndex = last.index();
            context.whenSynced(() -> onSynced(last.index()));
        }
        if (successor != 0
                && !successorAsked
                && raft.commitIndex() == last.index()
                && follower(successor).ackedIndex() == last.index()) {
            successorAsked = true;
            context.send(successor, new Message.TakeOver(last));
        }
    }

    @Override
    public void sendEntries(int to, Message.Append append) {
        follower(to).send(append);
    }

    @Override
    public void sendCheckpoint(int to, long sequence) {
        follower(to).offer(sequence, checkpointer.toOffer());
    }

    private void drain() {
        raft.drain(this, (long) APPEND_ENTRY_SIZES * context.settings.entryBytes());
    }

    private void onSynced(long index) {
        if (!ended) {
            syncedIndex = index;
            syncedAtMicros = context.listenedMicros();
            commit();
        }
    }

    private void commit() {
        // With four or six voters the library would commit on half, so it sees no more than a true majority holds.
        List<Integer> voters = raft.members().voters();
        long[] held = new long[voters.size()];
        Arrays.setAll(
                held,
                i -> voters.get(i) == context.self
                        ? syncedIndex
                        : follower(voters.get(i)).countedIndex());
        Arrays.sort(held);
        long majorityIndex = held[held.length - raft.members().majority()];
        long before = raft.commitIndex();
        raft.commit(syncedIndex, server -> Math.min(follower(server).countedIndex(), majorityIndex));

        if (Math.min(raft.commitIndex(), syncedIndex) >= openingIndex) {
            context.readmit();
        }
        for (Follower follower : followers.values()) {
            if (follower.awaitsCommitAfter(before)) {
                follower.readmitIfDue();
            }
        }
        planCommitNotice();
    }

    private void planCommitNotice() {
        if (!noticePlanned) {
            noticePlanned = true;
            context.loop.schedule(COMMIT_NOTICE_MICROS, () -> context.step(this::sendCommitNotices));
        }
    }

    void sendCommitNotices() {
        noticePlanned = false;
        for (Follower follower : followers.values()) {
            if (!ended && follower.lacksCommitIndex()) {
                follower.beat(false);
            }
        }
    }

    private void trackMembers() {
        List<Integer> members = raft.members().all();
        followers.keySet().retainAll(members);
        for (int member : members) {
            if (member != context.self) {
                followers.computeIfAbsent(member, server -> new Follower(context, raft, server));
            }
        }
    }

    private boolean isFitVoter(int server) {
        return raft.members().voters().contains(server) && isFit(server);
    }

    private boolean isFit(int server) {
        return server == context.self || follower(server).isFit();
    }

    private Follower follower(int server) {
        return Objects.requireNonNull(followers.get(server));
    }
}
