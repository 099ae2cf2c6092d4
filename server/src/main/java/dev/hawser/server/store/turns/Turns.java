package dev.hawser.server.store.turns;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.store.state.ClaimTable;
import dev.hawser.server.store.state.Command;
import dev.hawser.server.store.state.GroupState;
import dev.hawser.server.store.state.Obstacle;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets losers retry one at a time, oldest first, on a view that is fresh enough to win.
 *
 * <p>A ticket waits behind the youngest older ticket that it conflicts with. With none, it is at the front, and is
 * granted once the attempts that could still spoil it have been decided. From the moment that it queues, it holds off
 * younger attempts, so that a wide transaction cannot be starved by a stream of narrow ones.
 */
public final class Turns {
    private static final int MAX_TICKETS = 50_000;
    private static final long LAPSE_MICROS = Micros.ofSeconds(1);

    /** Tickets often arrive a little out of order, and taking a turn back at once would waste a handoff each time. */
    private static final long GRACE_MICROS = Micros.ofMillis(10);

    /** What turns need of their leader. */
    public interface Host {
        long nowMicros();

        /** Returns the attempts that are on their way into the log. */
        Iterable<Command.Validate> admitted();

        void grant(Mailbox lane, ToGroup.QueueForTurn request, long time);

        /** Hears that a ticket waits behind one that is itself waiting. */
        default void onLongQueue() {}
    }

    private final GroupState state;
    private final Host host;
    private final Map<TxId, Ticket> tickets = new LinkedHashMap<>();
    private final ClaimTable<Ticket> claims = new ClaimTable<>();
    private final Set<Ticket> atFront = new LinkedHashSet<>();

    public Turns(GroupState state, Host host) {
        this.state = state;
        this.host = host;
    }

    /** Takes a request, or the repeat of one, and tells whether it is new. */
    public boolean queue(Mailbox lane, ToGroup.QueueForTurn request) {
        Ticket known = tickets.get(request.id());
        if (known != null && known.request.request() >= request.request()) {
            if (known.request.request() == request.request()) {
                renew(known, lane);
            }
            return false;
        }
        leave(request.id(), request.request());
        if (tickets.size() >= MAX_TICKETS) {
            return false;
        }
        var ticket = new Ticket(request, lane, host.nowMicros());
        tickets.put(request.id(), ticket);
        claims.add(ticket.claims(), ticket);
        takePlace(ticket);
        return true;
    }

    /** Ends the id's turn, unless it comes from a later request. */
    public void leave(TxId id, int throughRequest) {
        Ticket ticket = tickets.get(id);
        if (ticket == null || ticket.request.request() > throughRequest) {
            return;
        }
        tickets.remove(id);
        claims.remove(ticket.claims(), ticket);
        atFront.remove(ticket);
        ticket.left = true;
        for (Ticket next : ticket.behind) {
            if (!next.left) {
                takePlace(next);
            }
        }
    }

    public void dropLapsed() {
        long now = host.nowMicros();
        List<TxId> lapsed = tickets.values().stream()
                .filter(ticket -> now - ticket.renewedAtMicros > LAPSE_MICROS)
                .map(ticket -> ticket.request.id())
                .toList();
        lapsed.forEach(id -> leave(id, Integer.MAX_VALUE));
    }

    /** Tells cheaply whether anybody queues in a share that the attempt touches. */
    public boolean concern(Attempt attempt) {
        return claims.concerns(attempt);
    }

    /** Returns the older turn that the attempt must give way to, or null. */
    public @Nullable Obstacle holdOff(Attempt attempt, boolean leavesMarks) {
        Ticket own = tickets.get(attempt.id());
        boolean hasTurn = own != null && own.granted;
        Obstacle obstacle = null;
        for (Claim claim : Claim.of(attempt)) {
            ClaimTable.Held<Ticket> older = claims.find(
                    claim,
                    held -> spoils(claim, leavesMarks, held.claim())
                            && (held.holder().granted || !hasTurn)
                            && held.holder().isOlderThan(attempt.rank(), attempt.id()));
            if (older != null && claim.mode() == Claim.Mode.READ) {
                // The older transaction will overwrite this read, so waiting for it is useless.
                return Obstacle.lasting(Denial.Reason.BLOCKED, claim.share(), older.keySharedWith(claim));
            } else if (older != null) {
                obstacle = Obstacle.passing(claim.share(), older.keySharedWith(claim));
            }
        }
        return obstacle;
    }

    /** Grants the turns that have come. */
    public void grantReady() {
        if (atFront.isEmpty()) {
            return;
        }
        Set<Ticket> threatened = threatened();
        for (Ticket ticket : List.copyOf(atFront)) {
            if (!threatened.contains(ticket) && isClear(ticket)) {
                atFront.remove(ticket);
                // An older ticket may have arrived since this one came to the front.
                if (!queueBehindOlder(ticket)) {
                    ticket.granted = true;
                    ticket.grantedAtMicros = host.nowMicros();
                    sendGrant(ticket);
                }
            }
        }
    }

    public boolean hasWaitingAtFront() {
        return !atFront.isEmpty();
    }

    private void renew(Ticket ticket, Mailbox lane) {
        ticket.lane = lane;
        ticket.renewedAtMicros = host.nowMicros();
        if (ticket.granted) {
            sendGrant(ticket);
        }
    }

    private void takePlace(Ticket ticket) {
        if (!queueBehindOlder(ticket)) {
            atFront.add(ticket);
        }
    }

    private boolean queueBehindOlder(Ticket ticket) {
        List<Ticket> older = new ArrayList<>();
        for (Claim claim : ticket.claims()) {
            claims.forEachOverlapping(claim, held -> {
                if (held.claim().mode().conflictsWith(claim.mode())
                        && held.holder().isOlderThan(ticket)) {
                    older.add(held.holder());
                }
            });
        }
        Optional<Ticket> youngest = older.stream().reduce((a, b) -> a.isOlderThan(b) ? b : a);
        youngest.ifPresent(ahead -> {
            ahead.behind.add(ticket);
            if (!ahead.granted && !atFront.contains(ahead)) {
                host.onLongQueue();
            }
        });
        return youngest.isPresent();
    }

    private boolean isClear(Ticket ticket) {
        long now = host.nowMicros();
        for (Claim claim : ticket.claims()) {
            // A parked attempt may stay for hours. The holder is better told so than left to hold others off.
            boolean marked = state.undecided()
                            .marks()
                            .find(
                                    claim,
                                    held -> held.claim().mode().conflictsWith(claim.mode())
                                            && !held.holder().isParked())
                    != null;
            boolean justGranted = claims.find(
                            claim,
                            held -> held.holder().granted
                                    && now - held.holder().grantedAtMicros < GRACE_MICROS
                                    && held.claim().mode().conflictsWith(claim.mode()))
                    != null;
            if (marked || justGranted) {
                return false;
            }
        }
        return true;
    }

    /** Finds the tickets that an attempt on its way into the log could spoil, in one pass however many are waiting. */
    private Set<Ticket> threatened() {
        Set<Ticket> threatened = new HashSet<>();
        for (Command.Validate admitted : host.admitted()) {
            if (!claims.concerns(admitted.attempt())) {
                continue;
            }
            boolean leavesMarks = admitted.groups().size() > 1;
            for (Claim claim : Claim.of(admitted.attempt())) {
                claims.forEachOverlapping(claim, held -> {
                    if (spoils(claim, leavesMarks, held.claim())) {
                        threatened.add(held.holder());
                    }
                });
            }
        }
        return threatened;
    }

    /**
     * Tells whether an attempt's claim could make a turn's holder lose. Without marks, only a write of what the holder
     * reads can. Holding off more would turn writers that never conflict into losers, who would then hold off the next.
     */
    private static boolean spoils(Claim attempt, boolean leavesMarks, Claim turn) {
        if (leavesMarks) {
            return attempt.mode().conflictsWith(turn.mode());
        }
        return turn.mode() == Claim.Mode.READ && attempt.mode() != Claim.Mode.READ;
    }

    private void sendGrant(Ticket ticket) {
        long time = 0;
        for (Claim claim : ticket.claims()) {
            if (claim.mode() == Claim.Mode.READ) {
                ShareObjects share = state.share(claim.share());
                long written = claim.span() instanceof Key key ? share.lastWriteOf(key) : share.lastWrite();
                time = Math.max(time, Math.max(written, share.horizon()));
            }
        }
        host.grant(ticket.lane, ticket.request, time);
    }
}
