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
    private final OwnCount count;
    private final CheckpointReceiver receiver;
    private final LogPlayer player;
    private final Checkpointer checkpointer;
    private final Runnable stop;
    private final long bytesAtStart;
    private @Nullable Envelope lastOffer;
    private int lastOfferFrom;
    private long leadersCommitIndex;

    Following(
            Context context,
            Raft raft,
            Election election,
            CheckpointReceiver receiver,
            LogPlayer player,
            Checkpointer checkpointer,
            Runnable stop) {

        this.context = context;
        this.raft = raft;
        this.election = election;
        count = new OwnCount(context, raft);
        this.receiver = receiver;
        this.player = player;
        this.checkpointer = checkpointer;
        this.stop = stop;
        bytesAtStart = raft.log().entriesAfter(raft.log().trimmedIndex()).stream()
                .mapToLong(Entry::sizeBytes)
                .sum();
    }

    long leadersCommitIndex() {
        return leadersCommitIndex;
    }

    OwnCount count() {
        return count;
    }

    void receive(int leader, Envelope envelope) {
        int term = envelope.term();
        Message message = envelope.message();
        Message request = message instanceof Message.Offer offer ? offer.beat() : message;
        Message.Append append = request instanceof Message.Beat beat ? beat.asAppend() : (Message.Append) request;
        if (term < raft.term()) {
            context.send(leader, raft.append(leader, term, append));
            return;
        }
        // The library acknowledges all that it has committed without comparing it with the leader's log.
        if (request instanceof Message.Beat beat && refusesAt(new Position(term, beat.openingIndex()))) {
            return;
        }
        if (message instanceof Message.Offer offer) {
            lastOffer = envelope;
            lastOfferFrom = leader;
            leadersCommitIndex = offer.commitIndex();
            onOffer(leader, term, offer);
        } else {
            leadersCommitIndex = append.commitIndex();
            onAppend(leader, term, append, message);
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

    private void onAppend(int leader, int term, Message.Append whole, Message sent) {
        boolean isFarBehind = player.isFarBehind(bytesAtStart) || checkpointer.holdsUpLog();
        Message.Append append = whole.upTo(
                raft.log().last().index() + (isFarBehind ? 0 : raft.log().room()));
        List<Entry> entries = append.entries();
        long overlap = Math.min(committed().index() - append.previous().index(), entries.size());
        if (refusesAt(overlap > 0 ? entries.get((int) overlap - 1).position() : append.previous())) {
            return;
        }
        Message answer = raft.append(leader, term, append);
        if (!(answer instanceof Message.Ack ack)) {
            context.send(leader, answer);
            return;
        }
        if (context.isRejoining() && ack.index() < append.commitIndex()) {
            context.log.raiseWatermark(new Position(committed().term(), append.commitIndex()));
        }
        if (sent instanceof Message.Beat beat && beat.wantsAnswer()) {
            context.send(leader, new Message.Alive());
        }
        if (isFarBehind && entries.size() < whole.entries().size()) {
            // An acknowledgement would bring the same entries again at once. Without one they count as lost.
            context.send(leader, new Message.Alive());
            return;
        }
        // A request without a sequence is one for which the library awaits no answer.
        if (!(sent instanceof Message.Beat beat) || (beat.wantsAnswer() && beat.sequence() != 0)) {
            context.sendWhenSynced(leader, ack, () -> count.onAcknowledged(term, ack.index()));
        }
    }

    /** The offer's beat begins at or before the checkpoint, and the library answers such a beat with its commit index. */
    private void onOffer(int leader, int term, Message.Offer offer) {
        Position committed = committed();
        if (refusesAt(offer.last())) {
            return;
        }
        if (offer.last().index() > committed.index() && offer.terms().excludes(committed)) {
            onContradiction();
            return;
        }
        Message.Append append = offer.beat().asAppend();
        Message answer = raft.append(leader, term, append);
        long index = offer.last().index();
        boolean coversOffer = answer instanceof Message.Ack ack && ack.index() >= index;
        if (!coversOffer && offer.last().equals(raft.log().positionAt(index))) {
            raft.restartAt(index);
            answer = raft.append(leader, term, append);
        } else if (!coversOffer) {
            context.log.raiseWatermark(new Position(offer.last().term(), offer.commitIndex()));
            // This log may be the last that has some of its entries, and a checkpoint has only their sum.
            long included = lastIncludedIn(offer);
            if (included > raft.commitIndex()) {
                raft.restartAt(included);
                var unused = raft.append(leader, term, append);
            }
            receiver.onOffer(leader, offer, () -> player.releasesLog(included));
            context.send(leader, new Message.Alive());
            return;
        }
        context.sendWhenSynced(leader, answer);
    }

    /** Returns the index up to which the offer shows that this replica's log is committed. */
    private long lastIncludedIn(Message.Offer offer) {
        long index = Math.min(raft.log().last().index(), offer.last().index());
        while (index > raft.commitIndex()
                && !offer.terms().includes(raft.log().entryAt(index).position())) {
            index--;
        }
        return index;
    }

    /** Returns the last entry that this replica holds and knows to be committed. The library forgets that at a start. */
    Position committed() {
        Position saved = context.log.state().committed();
        if (saved.index() > raft.commitIndex() && saved.equals(raft.log().positionAt(saved.index()))) {
            return saved;
        }
        return Objects.requireNonNull(raft.log().positionAt(raft.commitIndex()));
    }

    /** Refuses a leader whose log contradicts what was committed here, as it can if the others run on old disks. */
    private boolean refusesAt(Position leaders) {
        Position committed = committed();
        if (leaders.index() > committed.index()) {
            return false;
        }
        Position own = raft.log().positionAt(leaders.index());
        boolean contradicts = own == null ? leaders.term() > committed.term() : !own.equals(leaders);
        if (contradicts) {
            onContradiction();
        }
        return contradicts;
    }

    private void onContradiction() {

        LOG.error(
                "Group {} went on without commits that this replica holds, so the replica stops. To make it"
                        + " follow the others, save its data folder and start the server with an empty one.",
                context.group);
        context.log.markOutlived(committed());
        stop.run();
    }
}
