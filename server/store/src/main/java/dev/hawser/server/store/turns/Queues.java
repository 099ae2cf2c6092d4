package dev.hawser.server.store.turns;

import dev.hawser.server.store.turns.TurnClaims.Among;
import dev.hawser.server.store.turns.TurnClaims.Query;
import dev.hawser.server.store.turns.TurnClaims.Rival;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each ticket in its place: behind an older one, at the front, or granted.
 *
 * <p>Writers of one key go by age, unless the older waits in another share. Otherwise a ticket waits only for older ones that are at the front or granted,
 * and passes those that are themselves waiting. If it did not, one slow turn would hold up its neighbours, they theirs,
 * and so on through the share. Nobody starves: a ticket is never placed behind a younger one, and at the front it holds
 * off all who are younger.
 *
 * <p>No step here searches a queue. One that did would slow the leader just when queues grow, and so make them grow more.
 */
final class Queues {
    /** All who wait directly for a ticket are placed anew when it leaves. Beyond so many, they line up by age. */
    private static final int MAX_ABREAST = 16;

    private static final Query WRITERS = Query.holding(Clash.BOTH_WRITE);
    private static final Query HOLDING = Query.holding(Clash.CONFLICT);
    private static final Query AT_FRONT = new Query(Clash.CONFLICT, Among.LEADING, ticket -> !ticket.hasBeenGranted());
    private static final Query LEADING = new Query(Clash.CONFLICT, Among.LEADING, ticket -> true);

    final TurnClaims claims = new TurnClaims();
    final SearchRations rations;

    /** The tickets whose turns may have come since they were last looked at. Some may have left the front since. */
    private final Deque<Ticket> due = new ArrayDeque<>();

    /** The same for hot keys, which go first. */
    private final Deque<Ticket> hotDue = new ArrayDeque<>();

    private int longTurns;

    Queues(SearchRations rations) {
        this.rations = rations;
    }

    boolean hasLongTurns() {
        return longTurns > 0;
    }

    void join(Ticket ticket) {
        claims.add(ticket);
        takePlace(ticket);
    }

    /** Takes a ticket out of the queues, into one of the stages that lie outside them, and returns those who were directly behind it. */
    List<Ticket> leave(Ticket ticket, Ticket.Stage outside) {
        moveTo(outside, ticket);
        if (ticket.ahead != null) {
            ticket.ahead.behind.remove(ticket);
            ticket.ahead = null;
        }
        List<Ticket> freed = ticket.behind.takeAll();
        for (Ticket next : freed) {
            next.ahead = null;
            takePlace(next);
        }
        return freed;
    }

    /** Grants a ticket at the front, unless an older one has come there since. */
    boolean tryGrant(Ticket ticket) {
        if (queueBehindOlder(ticket)) {
            return false;
        }
        moveTo(Ticket.Stage.GRANTED, ticket);
        return true;
    }

    /** Has a ticket at the front looked at again. */
    void wake(Ticket ticket) {
        if (!ticket.isDue && ticket.stage == Ticket.Stage.AT_FRONT) {
            ticket.isDue = true;
            (ticket.kind == TurnKind.ORDINARY ? due : hotDue).add(ticket);
        }
    }

    boolean hasHotDue() {
        return !hotDue.isEmpty();
    }

    boolean hasDue() {
        return !due.isEmpty() || hasHotDue();
    }

    /** Returns the ticket at the front that was woken longest ago, or null. It needs no other look until it is woken again. */
    @Nullable
    Ticket takeDue() {
        while (hasDue()) {
            Ticket ticket = (hasHotDue() ? hotDue : due).remove();
            ticket.isDue = false;
            if (ticket.stage == Ticket.Stage.AT_FRONT) {
                return ticket;
            }
        }
        return null;
    }

    /** Returns a ticket with a claim that clashes with one of this one's, or null. */
    @Nullable
    Rival rivalOf(Ticket ticket, Query query, @Nullable Seniority limit) {
        SearchRations.Search search = rations.begin(ticket.owner());
        Rival nearest = claims.nearest(ticket.footprint, query, limit, search);
        ticket.missedRivals |= search.brokeOff();
        return nearest;
    }

    private void takePlace(Ticket ticket) {
        if (!queueBehindOlder(ticket)) {
            moveTo(Ticket.Stage.AT_FRONT, ticket);
        }
    }

    private boolean queueBehindOlder(Ticket ticket) {
        Rival ahead = aheadOf(ticket);
        if (ahead == null) {
            return false;
        }
        ahead.ticket().behind.add(ticket, 0);
        ticket.ahead = ahead.ticket();
        ticket.waitsIn = ahead.share();
        ticket.hasBeenBehind = true;
        moveTo(Ticket.Stage.BEHIND, ticket);
        return true;
    }

    private @Nullable Rival aheadOf(Ticket ticket) {
        Rival ahead = rivalOf(ticket, WRITERS, ticket.seniority);
        if (ahead != null) {
            return ahead;
        }
        ahead = rivalOf(ticket, LEADING, ticket.seniority);
        if (ahead != null && ahead.ticket().hasBeenGranted()) {
            ahead = Objects.requireNonNullElse(rivalOf(ticket, AT_FRONT, ticket.seniority), ahead);
        }
        boolean crowded = ahead != null && ahead.ticket().behind.size() >= MAX_ABREAST;
        return crowded ? rivalOf(ticket, HOLDING, ticket.seniority) : ahead;
    }

    private void moveTo(Ticket.Stage stage, Ticket ticket) {
        if (ticket.hasBeenGranted()) {
            ticket.olderWaiters.forEach(this::wake);
            longTurns -= ticket.request.isLong() ? 1 : 0;
        }
        boolean hasLed = ticket.leads();
        ticket.stage = stage;
        boolean keepsClaims = ticket.isInQueues() && !ticket.missedRivals;
        if (hasLed && !(ticket.leads() && keepsClaims)) {
            claims.endLead(ticket);
        }
        if (!keepsClaims) {
            claims.remove(ticket);
        } else if (ticket.leads() && !hasLed) {
            claims.beginLead(ticket);
        }
        if (ticket.missedRivals && ticket.isInQueues()) {
            ticket.claims = List.of();
        }
        longTurns += ticket.hasBeenGranted() && ticket.request.isLong() ? 1 : 0;
        wake(ticket);
    }
}
