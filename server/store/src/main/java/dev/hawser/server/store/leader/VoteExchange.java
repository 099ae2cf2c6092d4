package dev.hawser.server.store.leader;

import dev.hawser.kernel.commit.Denial;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.memory.Size;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.safety.Tally;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.leader.Batcher.Haste;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.safety.GroupState;
import dev.hawser.server.store.safety.Prepared;
import dev.hawser.server.store.safety.Voter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides attempts on several groups, by swapping votes with the other participants' leaders. There is no coordinator:
 * each group reaches the same decision from the same durable votes, and keeps asking until it has them.
 */
final class VoteExchange {

    private final GroupContext context;
    private final GroupState state;
    private final Batcher batcher;
    private final Margins margins;
    private final long leadingSinceMicros;
    private final Voter voter;
    private final long askMicros;
    private final VoteDelays delays;
    private final Map<AttemptId, Exchange> exchanges = new LinkedHashMap<>();

    /** By group, when it last sent a yes to any attempt. */
    private final Map<Integer, Long> lastYesAtMicros = new HashMap<>();

    VoteExchange(GroupContext context, GroupState state, Voter voter, Batcher batcher, Margins margins) {
        this.margins = margins;
        this.context = context;
        this.state = state;
        this.voter = voter;
        askMicros = context.settings().askForVotesMicros();
        delays = new VoteDelays(askMicros * 3 / 20, askMicros * 5 / 2);
        this.batcher = batcher;
        leadingSinceMicros = context.nowMicros();
        for (Prepared inherited : state.undecided().all()) {
            ask(inherited, exchangeOn(inherited.id()));
        }
    }

    void onOwnVote(AttemptId attempt, List<Integer> groups, Vote vote) {
        for (int group : groups) {
            if (group != context.group()) {
                context.sendToGroup(group, new ToGroup.Ballot(attempt, context.group(), vote, false));
            }
        }
        if (state.undecided().get(attempt) != null) {
            Exchange exchange = exchangeOn(attempt);
            exchange.votedAtMicros = context.nowMicros();
            decideIfReady(attempt, exchange);
        } else if (vote instanceof Vote.Committed) {
            exchanges.remove(attempt);
        }
    }

    /** Returns the votes that have come in on the attempt, if any have. */
    @Nullable
    Tally votesOn(AttemptId attempt) {
        Exchange exchange = exchanges.get(attempt);
        return exchange == null ? null : exchange.tally;
    }

    /** Returns how often {@link #chase} should be called. */
    long chasePeriodMicros() {
        return askMicros / 10;
    }

    /** Tells whether the votes that an attempt lacks are merely late: their groups keep voting on others, and nobody has asked about it. */
    boolean areVotesComing(AttemptId attempt, List<Integer> groups) {
        Exchange exchange = exchanges.get(attempt);
        long sinceMicros = context.nowMicros() - 5 * askMicros;
        return (exchange == null || !exchange.askedByOthers)
                && groups.stream()
                        .allMatch(group -> group == context.group()
                                || lastYesAtMicros.getOrDefault(group, sinceMicros) > sinceMicros);
    }

    void onBallot(int server, ToGroup.Ballot ballot) {
        if (!ballot.asking() && ballot.vote() instanceof Vote.Yes) {
            lastYesAtMicros.put(ballot.group(), context.nowMicros());
        }
        Exchange exchange = exchanges.get(ballot.attempt());
        if (exchange != null && !ballot.asking() && !exchange.tally.hasYesFrom(ballot.group())) {
            delays.onVote(ballot.group(), context.nowMicros() - exchange.startedAtMicros);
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
        if (finished || (exchanges.size() >= context.sizeOf(Size.VOTE_EXCHANGES) && !exchanges.containsKey(attempt))) {
            return;
        }
        Exchange exchange = exchangeOn(attempt);
        exchange.tally.add(ballot.group(), ballot.vote());
        exchange.askedByOthers |= ballot.asking();
        decideIfReady(attempt, exchange);
    }

    void onNewLeaderOf(int group) {
        for (Prepared prepared : state.undecided().all()) {
            if (prepared.groups().contains(group)) {
                ask(prepared, exchangeOn(prepared.id()));
            }
        }
    }

    /** Chases missing votes, parks what has waited too long, and gives up on attempts that never came. */
    void chase() {
        long now = context.nowMicros();
        Set<Integer> lostGroups = new HashSet<>();
        exchanges.entrySet().removeIf(entry -> {
            Prepared prepared = state.undecided().get(entry.getKey());
            Exchange exchange = entry.getValue();
            if (exchange.closing) {
                return false;
            }
            if (prepared != null) {
                chase(prepared, exchange, lostGroups, now);
                return false;
            }
            if (now - exchange.startedAtMicros < patienceMicros(entry.getKey(), exchange)) {
                return false;
            }
            if (exchange.askedByOthers) {
                abandon(entry.getKey(), exchange);
            }
            return !exchange.askedByOthers;
        });
    }

    private void chase(Prepared prepared, Exchange exchange, Set<Integer> lostGroups, long now) {
        long patienceMicros = votePatienceMicros(prepared, exchange);
        long repeatMicros = prepared.isParked() ? 5 * askMicros : Math.max(askMicros, patienceMicros);
        long askPeriodMicros = exchange.asked ? repeatMicros : patienceMicros;
        if (now - exchange.askedAtMicros >= askPeriodMicros) {
            ask(prepared, exchange);
        }
        if (!prepared.isParked() && !exchange.parking && isOverdue(prepared, exchange, lostGroups, now)) {
            park(prepared, exchange);
        }
        if (prepared.isParked() || exchange.parking) {
            missingGroups(prepared, exchange).forEach(lostGroups::add);
        }
    }

    private void park(Prepared prepared, Exchange exchange) {
        exchange.parking = true;
        batcher.log(new Command.Park(prepared.id(), prepared.isWide()), Haste.NEXT, Batcher.Callback.NONE);
    }

    private Stream<Integer> missingGroups(Prepared prepared, Exchange exchange) {
        return prepared.groups().stream()
                .filter(group -> group != context.group() && !exchange.tally.hasYesFrom(group));
    }

    /** Returns the least patience with any group whose vote is missing. */
    private long votePatienceMicros(Prepared prepared, Exchange exchange) {
        long least = 5 * askMicros;
        for (int group : prepared.groups()) {
            if (group != context.group() && !exchange.tally.hasYesFrom(group)) {
                least = Math.min(least, delays.patienceMicros(group, batcher.lastReplicationMicros()));
            }
        }
        return least;
    }

    /**
     * Goes by cluster time, so that the wait does not begin again under each new leader. That can leap, so this leader
     * must also have given the others one chance to answer.
     *
     * <p>Gateways go on sending attempts until they notice that a group is lost. So one that waits for a group for which an older one
     * has been parked gets less time, or the last of them would hold the views back for that much longer.
     */
    private boolean isOverdue(Prepared prepared, Exchange exchange, Set<Integer> lostGroups, long now) {
        long parkAfterMicros = context.settings().parkAfterMicros();
        if (!lostGroups.isEmpty() && missingGroups(prepared, exchange).anyMatch(lostGroups::contains)) {
            parkAfterMicros -= parkAfterMicros / 3;
        }
        return context.clock().now() - prepared.proposal() >= parkAfterMicros
                && now - exchange.startedAtMicros >= Math.min(parkAfterMicros, askMicros);
    }

    /** Returns how long an attempt that others ask about may take to get here, before this group votes no on it. */
    private long patienceMicros(AttemptId attempt, Exchange exchange) {
        long forLargePartMicros = 6 * askMicros;
        if (exchange.askedByOthers && exchange.startedAtMicros - leadingSinceMicros < forLargePartMicros) {
            // After a failover the askers have waited long already, and a living gateway resends at once.
            return askMicros * 4 / 5;
        }
        // A transaction that is too large for the patience gets more of it with each attempt, and so gets through.
        return forLargePartMicros * Math.min(attempt.ordinal(), 5);
    }

    /** Logs a no, unless the attempt slips in first. Then tells those who wait. */
    private void abandon(AttemptId attempt, Exchange exchange) {
        exchange.closing = true;
        batcher.log(new Command.Deny(attempt, Denial.of(Denial.Reason.ABANDONED)), Haste.NEXT, vote -> {
            exchange.closing = false;
            if (state.undecided().get(attempt) != null) {
                decideIfReady(attempt, exchange);
                return;
            }
            exchanges.remove(attempt);
            var ballot = new ToGroup.Ballot(attempt, context.group(), Objects.requireNonNull(vote), false);
            exchange.tally.yeses().forEach(group -> context.sendToGroup(group, ballot));
        });
    }

    private void ask(Prepared prepared, Exchange exchange) {
        exchange.asked = true;
        exchange.askedAtMicros = context.nowMicros();
        var ballot = new ToGroup.Ballot(prepared.id(), context.group(), state.voteOn(prepared), true);
        for (int group : prepared.groups()) {
            // One that has voted is asked again too: it may have heard from a group that cannot be reached from here.
            if (group != context.group()) {
                context.sendToGroup(group, ballot);
                if (!exchange.tally.hasYesFrom(group)) {
                    sendByDetour(group, ballot);
                }
            }
        }
    }

    private void sendByDetour(int to, ToGroup.Ballot ballot) {
        List<Integer> groups = context.roster().dataGroups();
        if (groups.size() > 2) {
            int via;
            do {
                via = groups.get(context.loop().random().nextInt(groups.size()));
            } while (via == to || via == context.group());
            context.sendToGroup(via, new ToGroup.Detour(via, to, ballot));
        }
    }

    private void decideIfReady(AttemptId attempt, Exchange exchange) {
        Prepared prepared = state.undecided().get(attempt);
        if (prepared == null || exchange.closing) {
            return;
        }
        Command decision = voter.decision(prepared, exchange.tally);
        exchange.closing = decision != null;
        if (decision instanceof Command.Commit commit) {
            margins.onVotesIn(context.nowMicros() - exchange.votedAtMicros);
            if (commit.time() > prepared.proposal() && commit.time() > batcher.stamp()) {
                batcher.log(Voter.announcing(commit), Haste.LINGER, Batcher.Callback.NONE);
            }
            batcher.logAt(commit.time(), commit, unused -> exchanges.remove(attempt));
        } else if (decision != null) {
            batcher.log(decision, Haste.NEXT, unused -> exchanges.remove(attempt));
        }
    }

    private Exchange exchangeOn(AttemptId attempt) {
        return exchanges.computeIfAbsent(attempt, unused -> new Exchange(context.nowMicros()));
    }

    /** The other groups' votes on one attempt, and what this leader has done to get them. */
    private static final class Exchange {
        final Tally tally = new Tally();
        final long startedAtMicros;
        boolean asked;
        long askedAtMicros;
        long votedAtMicros;
        boolean askedByOthers;
        boolean parking;

        /** Whether the command that ends the attempt is on its way into the log. */
        boolean closing;

        Exchange(long nowMicros) {
            startedAtMicros = nowMicros;
            askedAtMicros = nowMicros;
            votedAtMicros = nowMicros;
        }
    }
}
