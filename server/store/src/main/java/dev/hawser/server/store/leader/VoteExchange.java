package dev.hawser.server.store.leader;

import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.state.Command;
import dev.hawser.server.store.state.GroupState;
import dev.hawser.server.store.state.Prepared;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides attempts on several groups, by swapping votes with the other participants' leaders. There is no coordinator:
 * each group reaches the same decision from the same durable votes, and keeps asking until it has them.
 */
final class VoteExchange {
    private static final long ASK_PERIOD_MICROS = Micros.ofMillis(100);
    private static final long PARKED_ASK_PERIOD_MICROS = Micros.ofMillis(500);
    private static final int MAX_TALLIES = 200_000;

    /** How long a large part may take to get here after the votes on the small ones. */
    private static final long PATIENCE_MICROS = Micros.ofMillis(600);

    /** After a failover the askers have waited long already, and a living gateway resends at once. */
    private static final long NEW_LEADER_PATIENCE_MICROS = Micros.ofMillis(80);

    private final GroupContext context;
    private final GroupState state;
    private final Batcher batcher;
    private final Stamps stamps;
    private final long leadingSinceMicros;
    private final VoteDelays delays = new VoteDelays();
    private final Map<AttemptId, Tally> tallies = new LinkedHashMap<>();

    VoteExchange(GroupContext context, GroupState state, Batcher batcher, Stamps stamps) {
        this.stamps = stamps;
        this.context = context;
        this.state = state;
        this.batcher = batcher;
        leadingSinceMicros = context.nowMicros();
        for (Prepared inherited : state.undecided().all()) {
            ask(inherited, tallyOf(inherited.id()));
        }
    }

    void onOwnVote(AttemptId attempt, List<Integer> groups, Vote vote) {
        for (int group : groups) {
            if (group != context.group()) {
                context.sendToGroup(group, new ToGroup.Ballot(attempt, context.group(), vote, false));
            }
        }
        if (state.undecided().get(attempt) != null) {
            Tally tally = tallyOf(attempt);
            tally.votedAtMicros = context.nowMicros();
            decideIfReady(attempt, tally);
        } else if (vote instanceof Vote.Committed) {
            tallies.remove(attempt);
        }
    }

    /** Returns the votes that have come in on the attempt, if any have. */
    @Nullable
    Tally votesOn(AttemptId attempt) {
        return tallies.get(attempt);
    }

    void onBallot(int server, ToGroup.Ballot ballot) {
        Tally tally = tallies.get(ballot.attempt());
        if (tally != null && !ballot.asking() && !tally.yeses().contains(ballot.group())) {
            delays.onVote(ballot.group(), context.nowMicros() - tally.startedAtMicros);
        }
        // A new leader's questions can overtake the news that it leads.
        take(ballot, answer -> context.courier().send(new Mailbox(server, Mailbox.Kind.GROUP, ballot.group()), answer));
    }

    void onDetour(ToGroup.Detour detour) {
        if (detour.to() != context.group()) {
            context.sendToGroup(detour.to(), detour);
            return;
        }
        int asker = detour.ballot().group();
        take(
                detour.ballot(),
                answer -> context.sendToGroup(detour.via(), new ToGroup.Detour(detour.via(), asker, answer)));
    }

    private void take(ToGroup.Ballot ballot, Consumer<ToGroup.Ballot> answer) {
        AttemptId attempt = ballot.attempt();
        Vote own = ballot.asking() ? state.voteOn(attempt) : null;
        if (own != null) {
            answer.accept(new ToGroup.Ballot(attempt, context.group(), own, false));
        }
        boolean finished = own != null && !(own instanceof Vote.Yes);
        if (finished || (tallies.size() >= MAX_TALLIES && !tallies.containsKey(attempt))) {
            return;
        }
        Tally tally = tallyOf(attempt);
        tally.add(ballot.group(), ballot.vote());
        tally.askedByOthers |= ballot.asking();
        decideIfReady(attempt, tally);
    }

    void onNewLeaderOf(int group) {
        for (Prepared prepared : state.undecided().all()) {
            if (prepared.groups().contains(group)) {
                ask(prepared, tallyOf(prepared.id()));
            }
        }
    }

    /** Chases missing votes, parks what has waited too long, and gives up on attempts that never came. */
    void chase() {
        long now = context.nowMicros();
        tallies.entrySet().removeIf(entry -> {
            Prepared prepared = state.undecided().get(entry.getKey());
            Tally tally = entry.getValue();
            if (tally.closing) {
                return false;
            }
            if (prepared != null) {
                chase(prepared, tally, now);
                return false;
            }
            if (now - tally.startedAtMicros < patienceMicros(entry.getKey(), tally)) {
                return false;
            }
            if (tally.askedByOthers) {
                abandon(entry.getKey(), tally);
            }
            return !tally.askedByOthers;
        });
    }

    private void chase(Prepared prepared, Tally tally, long now) {
        long patienceMicros = votePatienceMicros(prepared, tally);
        long repeatMicros =
                prepared.isParked() ? PARKED_ASK_PERIOD_MICROS : Math.max(ASK_PERIOD_MICROS, patienceMicros);
        long askPeriodMicros = tally.asked ? repeatMicros : patienceMicros;
        if (now - tally.askedAtMicros >= askPeriodMicros) {
            ask(prepared, tally);
        }
        if (!prepared.isParked() && !tally.parking && isOverdue(prepared, tally, now)) {
            tally.parking = true;
            batcher.log(new Command.Park(prepared.id()), unused -> {});
        }
    }

    /** Returns the least patience with any group whose vote is missing. */
    private long votePatienceMicros(Prepared prepared, Tally tally) {
        long least = PARKED_ASK_PERIOD_MICROS;
        for (int group : prepared.groups()) {
            if (group != context.group() && !tally.yeses().contains(group)) {
                least = Math.min(least, delays.patienceMicros(group, batcher.lastRoundMicros()));
            }
        }
        return least;
    }

    /**
     * Goes by cluster time, so that the wait does not begin again under each new leader. That can leap, so this leader
     * must also have given the others one chance to answer.
     */
    private boolean isOverdue(Prepared prepared, Tally tally, long now) {
        long parkAfterMicros = context.settings().parkAfterMicros();
        return context.clock().now() - prepared.proposal() >= parkAfterMicros
                && now - tally.startedAtMicros >= Math.min(parkAfterMicros, ASK_PERIOD_MICROS);
    }

    private long patienceMicros(AttemptId attempt, Tally tally) {
        if (tally.askedByOthers && tally.startedAtMicros - leadingSinceMicros < PATIENCE_MICROS) {
            return NEW_LEADER_PATIENCE_MICROS;
        }
        // A transaction that is too large for the patience gets more of it with each attempt, and so gets through.
        return PATIENCE_MICROS * Math.min(attempt.ordinal(), 5);
    }

    /** Logs a no, unless the attempt slips in first. Then tells those who wait. */
    private void abandon(AttemptId attempt, Tally tally) {
        tally.closing = true;
        batcher.log(new Command.Deny(attempt, Denial.of(Denial.Reason.ABANDONED)), vote -> {
            tally.closing = false;
            if (state.undecided().get(attempt) != null) {
                decideIfReady(attempt, tally);
                return;
            }
            tallies.remove(attempt);
            var ballot = new ToGroup.Ballot(attempt, context.group(), Objects.requireNonNull(vote), false);
            tally.yeses().forEach(group -> context.sendToGroup(group, ballot));
        });
    }

    private void ask(Prepared prepared, Tally tally) {
        tally.asked = true;
        tally.askedAtMicros = context.nowMicros();
        var ballot = new ToGroup.Ballot(prepared.id(), context.group(), new Vote.Yes(prepared.proposal()), true);
        for (int group : prepared.groups()) {
            // One that has voted is asked again too: it may have heard from a group that cannot be reached from here.
            if (group != context.group()) {
                context.sendToGroup(group, ballot);
                if (!tally.yeses().contains(group)) {
                    sendByDetour(group, ballot);
                }
            }
        }
    }

    private void sendByDetour(int to, ToGroup.Ballot ballot) {
        int groups = context.roster().groupCount();
        if (groups > 2) {
            int via;
            do {
                via = 1 + context.loop().random().nextInt(groups);
            } while (via == to || via == context.group());
            context.sendToGroup(via, new ToGroup.Detour(via, to, ballot));
        }
    }

    private void decideIfReady(AttemptId attempt, Tally tally) {
        Prepared prepared = state.undecided().get(attempt);
        if (prepared == null || tally.closing) {
            return;
        }
        Command decision = tally.decision(prepared);
        tally.closing = decision != null;
        if (decision instanceof Command.Commit commit) {
            stamps.onVotesIn(context.nowMicros() - tally.votedAtMicros);
            if (commit.time() > prepared.proposal() && batcher.isEarlyFor(commit.time())) {
                batcher.logSoon(new Command.Raise(attempt, commit.time()), unused -> {});
            }
            batcher.logAt(commit.time(), commit, unused -> tallies.remove(attempt));
        } else if (decision != null) {
            batcher.log(decision, unused -> tallies.remove(attempt));
        }
    }

    private Tally tallyOf(AttemptId attempt) {
        return tallies.computeIfAbsent(attempt, unused -> new Tally(context.nowMicros()));
    }
}
