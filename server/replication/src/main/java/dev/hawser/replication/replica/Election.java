package dev.hawser.replication.replica;

import dev.hawser.replication.log.Position;
import dev.hawser.replication.message.Envelope;
import dev.hawser.replication.message.Message;
import dev.hawser.replication.message.Message.Ballot;
import dev.hawser.replication.raft.Raft;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a replica stands for election, and whom it backs. A candidate first polls the voters, and begins a term
 * only if it would win, so a replica that was cut off or has just started disturbs nobody.
 */
final class Election {
    private static final Logger LOG = LoggerFactory.getLogger(Election.class);
    private static final int MAX_DOUBLINGS = 3;

    private final Context context;
    private final Raft raft;
    private final Consumer<Map<Integer, Long>> onWon;
    private final Map<Integer, Long> heardAtMicros = new TreeMap<>();
    private @Nullable Tally tally;
    private long deadlineMicros;
    private long askedAtMicros;
    private int lostInARow;
    private int votesBeingSynced;
    private boolean hasReportedLoss;
    private boolean retired;

    Election(Context context, Raft raft, Consumer<Map<Integer, Long>> onWon) {
        this.context = context;
        this.raft = raft;
        this.onWon = onWon;
    }

    void retire() {
        retired = true;
    }

    void heardFrom(int server) {
        heardAtMicros.put(server, context.listenedMicros());
    }

    List<Integer> silentVoters() {
        long sinceMicros = context.listenedMicros() - 2 * timeoutMicros();
        return raft.members().voters().stream()
                .filter(voter ->
                        voter != context.self && heardAtMicros.getOrDefault(voter, Long.MIN_VALUE) < sinceMicros)
                .toList();
    }

    /** Gives the leader, present or expected, a full timeout. Voters wait their turn, so that votes seldom split. */
    void waitForLeader() {
        tally = null;
        int rank = 0;
        for (int voter : raft.members().voters()) {
            if (voter == context.self) {
                break;
            }
            rank += voter == raft.leader() ? 0 : 1;
        }
        deadlineMicros = context.listenedMicros() + timeoutMicros() + rank * context.settings.heartbeatMicros();
        if (raft.leader() != 0) {
            lostInARow = 0;
        }
    }

    void onStepDown() {
        // Having given up of its own accord, in its own term, it is the best candidate for a unanimous election.
        if (context.log.state().votedFor() == context.self) {
            deadlineMicros = context.listenedMicros();
        } else {
            waitForLeader();
        }
    }

    void tick() {
        long now = context.listenedMicros();
        if (votesBeingSynced > 0) {
            return;
        }
        if (now >= deadlineMicros) {
            if (raft.leader() != 0) {
                raft.follow(raft.term());
            }
            if (mayStand()) {
                deadlineMicros = now + 2 * timeoutMicros();
                canvass(begin(Ballot.POLL, Map.of()));
            }
        } else if (tally != null
                && tally.ballot() == Ballot.POLL
                && now - askedAtMicros >= context.settings.heartbeatMicros()) {
            canvass(tally);
        }
    }

    void onRequest(int candidate, Envelope envelope, Message.VoteRequest request) {
        boolean isPoll = request.ballot() == Ballot.POLL;
        int term = isPoll ? envelope.term() + 1 : envelope.term();
        // The library repeats a vote without looking at the log again, but a candidate may since have lost its own.
        boolean termIsOpen = term > raft.term()
                || (term == raft.term() && context.log.state().votedFor() == 0);
        if (!termIsOpen || !mayBack(request.last())) {
            context.send(candidate, new Message.Vote(request.round(), false));
        } else if (isPoll) {
            boolean granted = !outranks(candidate, request.last()) && raft.poll(candidate, term, request.last());
            context.send(candidate, new Message.Vote(request.round(), granted));
        } else if (raft.vote(candidate, term, request.last(), request.ballot() == Ballot.ELECTION)) {
            context.sendWhenSynced(candidate, new Message.Vote(request.round(), true));
            tally = null;
            afterSyncingVote(this::waitForLeader);
        } else {
            context.send(candidate, new Message.Vote(request.round(), false));
        }
    }

    void onVote(int voter, Envelope envelope, Message.Vote vote) {
        if (tally == null || vote.round() != tally.round()) {
            return;
        }
        if (envelope.term() > raft.term()) {
            raft.follow(envelope.term());
            if (tally.ballot() == Ballot.POLL) {
                deadlineMicros = context.listenedMicros();
            }
            tally = null;
        } else if (vote.granted()) {
            tally.grant(voter, envelope.incarnation(), envelope.rejoining(), envelope.incomplete());
            count(tally);
        }
    }

    void onTakeOver(int from, int term, Message.TakeOver request) {
        if (term == raft.term()
                && from == raft.leader()
                && request.last().equals(raft.log().last())
                && !context.isRejoining()
                && mayStand()) {
            stand(Ballot.HANDOVER, Map.of());
        }
    }

    private boolean mayStand() {
        Position last = raft.log().last();
        return raft.members().voters().contains(context.self)
                && (last.index() > 0 || context.mayBeNew())
                && mayBack(last)
                && raft.log().room() > 0;
    }

    private boolean mayBack(Position last) {
        return !context.isRejoining() || !last.isBefore(context.log.state().floor());
    }

    /** Among equal logs, a cold start goes to the first voter, as founders are listed so as to spread the leaders. */
    private boolean outranks(int candidate, Position last) {
        List<Integer> voters = raft.members().voters();
        return context.isRejoining()
                && last.equals(raft.log().last())
                && mayStand()
                && voters.indexOf(context.self) < voters.indexOf(candidate);
    }

    private Tally begin(Ballot ballot, Map<Integer, Long> polled) {
        tally = new Tally(
                context.loop.random().nextLong(), ballot, raft.term(), raft.members(), context.isRejoining(), polled);
        return tally;
    }

    private void stand(Ballot ballot, Map<Integer, Long> polled) {
        raft.stand();
        Tally round = begin(ballot, polled);
        long startMicros = context.listenedMicros();
        afterSyncingVote(() -> {
            if (round.equals(tally)) {
                // The voters' disks are likely as slow as this one.
                long syncMicros = context.listenedMicros() - startMicros;
                long patienceMicros = (timeoutMicros() / 2) << Math.min(lostInARow++, MAX_DOUBLINGS);
                deadlineMicros = context.listenedMicros()
                        + 2 * syncMicros
                        + patienceMicros
                        + context.loop.random().nextLong(patienceMicros);
                canvass(round);
            }
        });
    }

    /** Stops the election clock while a vote waits for the disk, or slow disks would time out every election. */
    private void afterSyncingVote(Runnable next) {
        votesBeingSynced++;
        context.whenSynced(() -> {
            votesBeingSynced--;
            if (!retired) {
                next.run();
            }
        });
    }

    private void canvass(Tally round) {
        askedAtMicros = context.listenedMicros();
        round.grant(context.self, context.incarnation, context.isRejoining(), context.log.isIncomplete());
        var request = new Message.VoteRequest(
                round.round(), round.ballot(), raft.log().last());
        if (isCurrent(round)) {
            for (int voter : raft.members().voters()) {
                if (!round.granted().contains(voter)) {
                    context.send(voter, request);
                }
            }
        }
        count(round);
    }

    private boolean isCurrent(Tally round) {
        return round.term() == raft.term() && (round.ballot() == Ballot.POLL || raft.isCandidate());
    }

    private void count(Tally round) {
        if (!isCurrent(round)) {
            tally = null;
        } else if (round.isWon() && round.ballot() == Ballot.POLL) {
            stand(Ballot.ELECTION, round.incarnations());
        } else if (round.isWon()) {
            tally = null;
            lostInARow = 0;
            raft.win(round.granted());
            onWon.accept(round.unanimousIncarnations());
        } else if (!round.incompleteMajority().isEmpty() && !hasReportedLoss) {
            hasReportedLoss = true;
            LOG.error(
                    "Group {} stays stopped, because servers {} have dropped damaged data, and so confirmed commits may"
                            + " be lost. See 'When most replicas are damaged' in docs/operations.md.",
                    context.group,
                    round.incompleteMajority());
        }
    }

    private long timeoutMicros() {
        return context.settings.electionTimeoutMicros();
    }
}
