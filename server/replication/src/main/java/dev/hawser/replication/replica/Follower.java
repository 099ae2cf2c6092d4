package dev.hawser.replication.replica;

import dev.hawser.replication.checkpoint.StoredCheckpoint;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.message.Envelope;
import dev.hawser.replication.message.Message;
import dev.hawser.replication.raft.Raft;
import org.jspecify.annotations.Nullable;

/**
 * What a leader knows of one follower, and the one append that it has in flight to it.
 *
 * <p>A follower that restarted may have voted in a later term and forgotten it, so its acknowledgements do not count at
 * first. The leader appends a fresh entry. Once a majority of the others has committed that, no such vote can win an
 * election any more, and the follower counts again. It may vote as soon as it holds that entry itself.
 */
final class Follower {
    private static final int MAX_DOUBLINGS = 3;
    private static final long NONE = Long.MAX_VALUE;

    private final Context context;
    private final Raft raft;
    private final int server;

    private @Nullable Long incarnation;
    private boolean rejoining;
    private boolean counts = true;
    private long freshIndex = NONE;

    private long ackedIndex;
    private long toldCommitIndex;
    private long heardAtMicros;
    private long sentAtMicros;
    private @Nullable Flight flight;
    private int resends;

    /** An append or offer that awaits its answer. It carries the entries after one index and up to another. */
    private record Flight(long sequence, long afterIndex, long lastIndex, long sentAtMicros) {}

    Follower(Context context, Raft raft, int server) {
        this.context = context;
        this.raft = raft;
        this.server = server;
        this.heardAtMicros = context.listenedMicros();
    }

    /** Tells whether its acknowledgements count, as is presumed until it answers. */
    boolean counts() {
        return counts || raft.commitIndex() >= freshIndex;
    }

    long countedIndex() {
        return counts() ? ackedIndex : 0;
    }

    long ackedIndex() {
        return ackedIndex;
    }

    boolean wasHeardWithin(long micros) {
        return context.listenedMicros() - heardAtMicros <= micros;
    }

    /** Tells whether it lives, votes, and keeps up to within a few entries. */
    boolean isFit() {
        return ackedIndex > 0
                && !rejoining
                && wasHeardWithin(context.settings.electionTimeoutMicros())
                && raft.commitIndex() - ackedIndex <= context.settings.checkpointEntries() / 100 + 1;
    }

    boolean needsFreshEntry() {
        return rejoining && freshIndex == NONE;
    }

    void setFreshEntry(long index) {
        freshIndex = index;
    }

    /**
     * Notes who answered.
     *
     * @param electedLeader whether this incarnation took part in a unanimous election of this leader
     */
    void onHeard(Envelope envelope, boolean electedLeader) {
        heardAtMicros = context.listenedMicros();
        boolean restarted = incarnation != null && incarnation != envelope.incarnation();
        if (incarnation == null || restarted) {
            incarnation = envelope.incarnation();
            rejoining = true;
            counts = electedLeader;
            freshIndex = NONE;
        }
        if (!envelope.rejoining()) {
            rejoining = false;
            counts = true;
        }
        if (restarted) {
            ackedIndex = 0;
            toldCommitIndex = 0;
            resends = 0;
            flight = null;
            raft.probe(server, raft.log().last().index());
        }
    }

    void onAck(Message.Ack ack) {
        if (ack.index() > raft.log().last().index()) {
            return;
        }
        ackedIndex = Math.max(ackedIndex, ack.index());
        if (flight == null) {
            return;
        }
        // An answer without progress means that its log is full. The resend timer then sets the pace.
        boolean tookSome = ack.sequence() == flight.sequence() && ackedIndex > flight.afterIndex();
        if (tookSome || ackedIndex >= flight.lastIndex()) {
            flight = null;
            resends = 0;
            raft.sendAfter(server, ackedIndex);
        }
    }

    void onMismatch(Message.Mismatch mismatch) {
        if (flight != null && mismatch.sequence() == flight.sequence()) {
            long index = Math.min(raft.log().lastPossibleMatch(mismatch.hint()).index(), flight.afterIndex() - 1);
            flight = null;
            raft.probe(server, Math.max(index, 0));
        }
    }

    void send(Message.Append append) {
        long afterIndex = append.previous().index();
        long lastIndex = afterIndex + append.entries().size();
        flight = new Flight(append.sequence(), afterIndex, lastIndex, context.listenedMicros());
        toldCommitIndex = Math.min(append.commitIndex(), lastIndex);
        transmit(append);
    }

    /** Offers a checkpoint, or with none to offer yet, arranges to be asked again. */
    void offer(long sequence, @Nullable StoredCheckpoint checkpoint) {
        flight = new Flight(sequence, ackedIndex, Long.MAX_VALUE, context.listenedMicros());
        resends = 0;
        if (checkpoint != null) {
            transmit(new Message.Offer(
                    sequence, checkpoint.header().last(), checkpoint.sizeBytes(), raft.commitIndex()));
        }
    }

    boolean lacksCommitIndex() {
        return toldCommitIndex < Math.min(raft.commitIndex(), ackedIndex);
    }

    void beat(boolean wantsAnswer) {
        Position committed = raft.log().positionAt(Math.min(raft.commitIndex(), ackedIndex));
        toldCommitIndex = Math.max(toldCommitIndex, Math.min(raft.commitIndex(), ackedIndex));
        var beat = new Message.Beat(committed == null ? Position.START : committed, wantsAnswer);
        if (wantsAnswer) {
            transmit(beat);
        } else {
            context.send(server, beat);
        }
    }

    void readmitIfDue() {
        if (rejoining && incarnation != null && Math.min(ackedIndex, raft.commitIndex()) >= freshIndex) {
            context.send(server, new Message.Readmit(incarnation, freshIndex));
        }
    }

    boolean awaitsCommitAfter(long index) {
        return rejoining && freshIndex > index;
    }

    void tick() {
        long now = context.listenedMicros();
        long heartbeatMicros = context.settings.heartbeatMicros();
        // Only a follower that has answered since gets the entries again. A dead one gets nothing but beats.
        if (flight != null
                && heardAtMicros > flight.sentAtMicros()
                && now - flight.sentAtMicros() >= (2 * heartbeatMicros) << Math.min(resends, MAX_DOUBLINGS)) {
            resends++;
            long afterIndex = flight.afterIndex();
            flight = null;
            if (ackedIndex >= afterIndex) {
                raft.sendAfter(server, ackedIndex);
            } else {
                raft.probe(server, afterIndex);
            }
        }
        if (now - sentAtMicros >= heartbeatMicros) {
            beat(true);
        }
    }

    /**
     * Sends new entries on the heels of those in flight, if the follower holds all before them. The library would wait
     * for the answer first. The new flight stands for both: if the first is lost, the second meets a mismatch.
     */
    void sendAhead() {
        boolean inStep = resends == 0 && ackedIndex > 0;
        if (flight != null
                && inStep
                && flight.afterIndex() == ackedIndex
                && flight.lastIndex() < raft.log().last().index()) {
            raft.sendAfter(server, flight.lastIndex());
        }
    }

    private void transmit(Message message) {
        sentAtMicros = context.listenedMicros();
        context.send(server, message);
    }
}
