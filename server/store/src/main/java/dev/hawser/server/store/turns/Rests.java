package dev.hawser.server.store.turns;

import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.wire.ToGateway.AskTurn;
import dev.hawser.server.store.GroupReport.SlowHolder;
import dev.hawser.server.store.StoreSettings;
import dev.hawser.server.store.claims.ClaimTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Shares a busy key's time between its slow writers and its quick ones. One turn each would give a few slow writers nearly all of it.
 *
 * <p>After a slow turn has kept a quick ticket waiting, its keys rest from slow turns for a time in proportion. A slow ticket that
 * comes to the front meanwhile is put off: it leaves the queues, holds nobody off, and joins again at its old rank when the rest is
 * over. So the oldest slow ticket is served after each rest, and none starves.
 *
 * <p>Slow and quick are relative, so nothing rests among writers that are all alike, however distant. A ticket is judged by the lease
 * that it asked for. That cannot be understated, since a turn ends with its lease. A ticket that lies far from both, the quick and the
 * slow turn, is served during the rest. If its turn is slow too it begins a shorter rest of its own, so rests inside rests soon end.
 *
 * <p>Where processors are short, leases are measured by chance, and those who ask for little are no quicker than the rest. So a turn must
 * also be slow beside what such turns have lately taken.
 */
final class Rests {
    private static final double SMOOTHING = 1.0 / 4;

    /** A look at all who wait would make each turn dearer as the queue grows. */
    private static final int MOST_RIVALS_SEEN = 16;

    private final long lapseMicros;
    private final StoreSettings settings;
    private final Queues queues;
    private final ToLongFunction<List<Claim>> latestWrite;
    private final List<Rest> running = new ArrayList<>();
    private final ClaimTable<Rest> restingKeys = new ClaimTable<>(Comparator.comparingLong(rest -> rest.number));
    private long restsBegun;
    /** How long those turns have lately taken that ask for too little ever to be slow. One in several groups may have waited elsewhere, and does not count. */
    private double quickTurnMicros;

    Rests(Queues queues, ToLongFunction<List<Claim>> latestWrite, StoreSettings settings, long lapseMicros) {
        this.lapseMicros = lapseMicros;
        this.settings = settings;
        this.queues = queues;
        this.latestWrite = latestWrite;
    }

    /** Begins a rest if the turn that has just ended was slow. */
    void onTurnEnded(Ticket holder, long nowMicros) {
        Rest rest = restAfter(holder, nowMicros);
        if (holder.isInOneGroup() && !isSlow(holder, AskTurn.SPARE_LEASE_MICROS)) {
            quickTurnMicros += SMOOTHING * (nowMicros - holder.grantedAtMicros - quickTurnMicros);
        }
        boolean wasSpared = holder.request.isLong() && endSparingOf(holder.request.id());
        if (rest != null) {
            boolean mayBeRobbed = holder.request.isLong() && rest.cause.heldMicros() < leaseOf(holder);
            rest.spared = mayBeRobbed && !wasSpared ? holder.request.id() : null;
            restsBegun++;
            rest.seenWrite = latestWrite.applyAsLong(rest.claims);
            running.add(rest);
            restingKeys.add(rest.claims, rest);
        }
    }

    /** Tells whether some rest has spared the transaction. */
    private boolean endSparingOf(TxId id) {
        List<Rest> sparing =
                running.stream().filter(rest -> id.equals(rest.spared)).toList();
        sparing.forEach(rest -> rest.spared = null);
        return !sparing.isEmpty();
    }

    /** Takes a ticket at the front until a rest is over, and tells whether it had to. */
    boolean putOff(Ticket ticket) {
        if (running.isEmpty() || !ticket.mayBePutOff()) {
            return false;
        }
        SearchRations.Search search = queues.rations.begin(ticket.owner());
        for (Claim claim : search.toLookUp(ticket.claims(), restingKeys)) {
            ClaimTable.Held<Rest> resting = restingKeys.find(claim, search, held -> isMeantFor(held.holder(), ticket));
            if (resting != null) {
                ticket.rest = resting.holder();
                ticket.rest.putOff.add(ticket);
                return true;
            }
        }
        ticket.missedRivals |= search.brokeOff();
        return false;
    }

    /** Ends the rests that are over, and hands back the tickets that they have put off. */
    void endDue(long nowMicros, Consumer<Ticket> rejoin) {
        running.removeIf(rest -> {
            if (nowMicros < rest.endsAtMicros && isInUse(rest, nowMicros)) {
                return false;
            }
            restingKeys.remove(rest.claims, rest);
            for (Ticket ticket : rest.putOff) {
                ticket.rest = null;
                rejoin.accept(ticket);
            }
            return true;
        });
    }

    boolean isEmpty() {
        return running.isEmpty();
    }

    /** Returns the slow turns among those that are held now, and those whose rests still run. */
    List<SlowHolder> slowHolders(List<Ticket> granted, long nowMicros) {
        List<SlowHolder> found = new ArrayList<>();
        for (Ticket holder : granted) {
            Rest rest = restAfter(holder, nowMicros);
            if (rest != null) {
                found.add(rest.cause);
            }
        }
        running.forEach(rest -> found.add(rest.cause));
        return found;
    }

    /** A long rest must not shut slow writers out of keys that the quick ones have stopped writing. */
    private boolean isInUse(Rest rest, long nowMicros) {
        if (nowMicros - rest.seenAtMicros < lapseMicros) {
            return true;
        }
        long before = rest.seenWrite;
        rest.seenWrite = latestWrite.applyAsLong(rest.claims);
        rest.seenAtMicros = nowMicros;
        return rest.seenWrite > before;
    }

    /** Returns the rest that the holder would owe if its turn ended now, or null. A usual turn is over too soon to be searched for. */
    private @Nullable Rest restAfter(Ticket holder, long nowMicros) {
        long heldMicros = nowMicros - holder.grantedAtMicros;
        if (heldMicros <= Math.max((double) AskTurn.SPARE_LEASE_MICROS, settings.slowTurnFactor() * quickTurnMicros)
                || !isSlow(holder, AskTurn.SPARE_LEASE_MICROS)) {
            return null;
        }
        Set<Claim> wanted = new LinkedHashSet<>();
        long quickLeaseMicros = Long.MAX_VALUE;
        SearchRations.Search search = queues.rations.begin(holder.owner());
        for (Claim claim : holder.claims()) {
            for (Ticket waiter : youngestRivalsFor(claim, search)) {
                if (isSlow(holder, leaseOf(waiter)) && heldMicros > leaseOf(waiter)) {
                    wanted.add(new Claim(claim.share(), claim.span(), Claim.Mode.WRITE));
                    quickLeaseMicros = Math.min(quickLeaseMicros, leaseOf(waiter));
                }
            }
        }
        if (wanted.isEmpty()) {
            return null;
        }
        Claim first = wanted.iterator().next();
        var cause = new SlowHolder(
                first.share(), first.span().from(), holder.request.label(), holder.lane.mailbox.server(), heldMicros);
        long endsAtMicros = nowMicros + settings.restFactor() * heldMicros;
        return new Rest(restsBegun, cause, List.copyOf(wanted), quickLeaseMicros, nowMicros, endsAtMicros);
    }

    /** A quick ticket begins as the youngest, so a slow turn soon ends while it is among these. */
    private List<Ticket> youngestRivalsFor(Claim claim, SearchRations.Search search) {
        List<Ticket> rivals = new ArrayList<>();
        var untilEnough = new TurnClaims.Query(Clash.CONFLICT, TurnClaims.Among.ALL, rival -> {
            rivals.add(rival);
            return rivals.size() >= MOST_RIVALS_SEEN;
        });
        queues.claims.nearest(queues.claims.footprintOf(List.of(claim)), untilEnough, null, search);
        return rivals;
    }

    /** A rest makes up for a slow turn, so it does not stop those who are quick beside that turn, even if others are quicker still. */
    private boolean isMeantFor(Rest rest, Ticket ticket) {
        return isSlow(ticket, rest.quickLeaseMicros)
                && !ticket.request.id().equals(rest.spared)
                && settings.slowTurnFactor() * leaseOf(ticket) >= rest.cause.heldMicros();
    }

    private boolean isSlow(Ticket ticket, long otherLeaseMicros) {
        return leaseOf(ticket) > settings.slowTurnFactor() * otherLeaseMicros;
    }

    /** A process that asked for no lease at all must not make everybody else look slow. */
    private static long leaseOf(Ticket ticket) {
        return Math.max(AskTurn.SPARE_LEASE_MICROS, ticket.request.leaseMicros());
    }

    /** A time in which some keys are given only to tickets that are not slow. */
    static final class Rest {
        final Set<Ticket> putOff = new LinkedHashSet<>();
        private final long number;
        private final SlowHolder cause;
        private final List<Claim> claims;
        private final long quickLeaseMicros;
        private final long endsAtMicros;

        /** The long transaction that has caused it. If a fault has ended its turn, it has no time to sit the rest out, and gets one more. */
        private @Nullable TxId spared;

        private long seenWrite;
        private long seenAtMicros;

        private Rest(
                long number,
                SlowHolder cause,
                List<Claim> claims,
                long quickLeaseMicros,
                long nowMicros,
                long endsAtMicros) {
            this.number = number;
            this.cause = cause;
            this.claims = claims;
            this.quickLeaseMicros = quickLeaseMicros;
            this.endsAtMicros = endsAtMicros;
            seenAtMicros = nowMicros;
        }
    }
}
