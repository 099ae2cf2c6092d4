package dev.hawser.replication.replica;

import dev.hawser.replication.log.Entry;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.message.Envelope;
import dev.hawser.replication.message.Message;
import dev.hawser.replication.raft.Raft;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers a leader. Only an acknowledgement waits for the disk, so a slow disk is never taken for a dead server. */
final class Following {
    private static final Logger LOG = LoggerFactory.getLogger(Following.class);

    private final Context context;
    private final Raft raft;
    private final Election election;
    private final CheckpointReceiver receiver;
    private final Runnable stop;
    private @Nullable Envelope lastOffer;
    private int lastOfferFrom;
    private long leadersCommitIndex;

    Following(Context context, Raft raft, Election election, CheckpointReceiver receiver, Runnable stop) {
        this.context = context;
        this.raft = raft;
        this.election = election;
        this.receiver = receiver;
        this.stop = stop;
    }

    long leadersCommitIndex() {
        return leadersCommitIndex;
    }

    void receive(int leader, Envelope envelope) {
        int term = envelope.term();
        if (term < raft.term()) {
            context.send(leader, new Message.Alive());
            return;
        }
        if (envelope.message() instanceof Message.Append append) {
            leadersCommitIndex = append.commitIndex();
            onAppend(leader, term, append);
        } else if (envelope.message() instanceof Message.Beat beat) {
            raft.append(leader, term, beat.committed(), beat.committed().index(), List.of());
            if (beat.wantsAnswer()) {
                context.send(leader, new Message.Alive());
            }
        } else if (envelope.message() instanceof Message.Offer offer) {
            lastOffer = envelope;
            lastOfferFrom = leader;
            leadersCommitIndex = offer.commitIndex();
            onOffer(leader, term, offer);
        }
        election.waitForLeader();
    }

    /** Answers the last offer again, now that a checkpoint has arrived, so that the leader goes on at once. */
    void answerOffer() {
        answerOfferMadeTo(this);
    }

    void answerOfferMadeTo(Following earlier) {
        if (earlier.lastOffer != null && earlier.lastOffer.term() == raft.term()) {
            receive(earlier.lastOfferFrom, earlier.lastOffer);
        }
    }

    private void onAppend(int leader, int term, Message.Append append) {
        List<Entry> entries = append.entries();
        long overlap = Math.min(raft.commitIndex() - append.previous().index(), entries.size());
        if (stopsAt(overlap > 0 ? entries.get((int) overlap - 1).position() : append.previous())) {
            return;
        }
        // The library ignores a whole append that begins below its commit index.
        int skipped = (int) Math.max(overlap, 0);
        Position previous = skipped > 0 ? entries.get(skipped - 1).position() : append.previous();
        long matched =
                raft.append(leader, term, previous, append.commitIndex(), entries.subList(skipped, entries.size()));
        if (matched == Raft.MISMATCH) {
            context.send(
                    leader, new Message.Mismatch(append.sequence(), raft.log().lastPossibleMatch(previous)));
        } else {
            if (context.isRejoining() && matched < append.commitIndex()) {
                context.log.raiseFloor(new Position(committed().term(), append.commitIndex()));
            }
            context.sendWhenSynced(leader, new Message.Ack(append.sequence(), matched));
        }
    }

    private void onOffer(int leader, int term, Message.Offer offer) {
        if (stopsAt(offer.last())) {
            return;
        }
        long matched = raft.append(leader, term, offer.last(), offer.last().index(), List.of());
        if (matched == Raft.MISMATCH) {
            context.log.raiseFloor(new Position(offer.last().term(), offer.commitIndex()));
            receiver.onOffer(leader, offer);
        } else {
            context.sendWhenSynced(leader, new Message.Ack(offer.sequence(), matched));
        }
    }

    private Position committed() {
        return Objects.requireNonNull(raft.log().positionAt(raft.commitIndex()));
    }

    /** Stops if the leader's log contradicts what was committed here, as it can after a forced rejoin. */
    private boolean stopsAt(Position leaders) {
        Position committed = committed();
        boolean contradicts = leaders.index() == committed.index()
                ? leaders.term() != committed.term()
                : leaders.index() < committed.index() && leaders.term() > committed.term();
        if (contradicts) {
            LOG.error(
                    "Group {} went on without commits that this replica holds, so the replica stops. To make it"
                            + " follow the others, save its data folder and start the server with an empty one.",
                    context.group);
            stop.run();
        }
        return contradicts;
    }
}
