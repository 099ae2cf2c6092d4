package dev.hawser.server.store.turns;

import dev.hawser.kernel.commit.Claim;
import dev.hawser.server.store.claims.ClaimTable;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each ticket in its place: behind an older one, at the front, or granted.
 *
 * <p>Writers of one key go strictly by age. Otherwise a ticket waits only for older ones that are at the front or granted,
 * and passes those that are themselves waiting. If it did not, one slow turn would hold up its neighbours, they theirs,
 * and so on through the share. Nobody starves: a ticket is never placed behind a younger one, and at the front it holds
 * off all who are younger.
 *
 * <p>No step here searches a queue. One that did would slow the leader just when queues grow, and so make them grow more.
 */
final class Queues {
    /** All who wait directly for a ticket are placed anew when it leaves. Beyond so many, they line up by age. */
    private static final int MAX_ABREAST = 16;

    final ClaimTable<Seniority> allClaims = newTable();
    final ClaimTable<Seniority> frontClaims = newTable();
    final ClaimTable<Seniority> grantedClaims = newTable();
    final ClaimTable<Seniority> grantedLongClaims = newTable();

    final SearchRations rations;

    /** The tickets whose turns may have come since they were last looked at. Some may have left the front since. */
    private final Deque<Ticket> due = new ArrayDeque<>();

    Queues(SearchRations rations) {
        this.rations = rations;
    }

    private static ClaimTable<Seniority> newTable() {
        return new ClaimTable<>(Seniority::rank, Comparator.<Seniority>naturalOrder());
    }

    void join(Ticket ticket) {
        allClaims.add(ticket.claims(), ticket.seniority);
        takePlace(ticket);
    }

    /** Takes a ticket out of the queues, into one of the stages that lie outside them, and returns those who were directly behind it. */
    List<Ticket> leave(Ticket ticket, Ticket.Stage outside) {
        if (ticket.isInQueues()) {
            allClaims.remove(ticket.claims(), ticket.seniority);
        }
        moveTo(outside, ticket);
        if (ticket.ahead != null) {
            ticket.ahead.behind.remove(ticket);
            ticket.ahead = null;
        }
        List<Ticket> freed = List.copyOf(ticket.behind);
        ticket.behind.clear();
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
            due.add(ticket);
        }
    }

    boolean hasDue() {
        return !due.isEmpty();
    }

    /** Returns the ticket at the front that was woken longest ago, or null. It needs no other look until it is woken again. */
    @Nullable
    Ticket takeDue() {
        for (Ticket ticket = due.poll(); ticket != null; ticket = due.poll()) {
            ticket.isDue = false;
            if (ticket.stage == Ticket.Stage.AT_FRONT) {
                return ticket;
            }
        }
        return null;
    }

    Ticket ticketOf(ClaimTable.Held<Seniority> held) {
        return Objects.requireNonNull(held.holder().ticket());
    }

    private void takePlace(Ticket ticket) {
        if (!queueBehindOlder(ticket)) {
            moveTo(Ticket.Stage.AT_FRONT, ticket);
        }
    }

    private boolean queueBehindOlder(Ticket ticket) {
        Ticket ahead = aheadOf(ticket);
        if (ahead == null) {
            return false;
        }
        ahead.behind.add(ticket);
        ticket.ahead = ahead;
        ticket.hasBeenBehind = true;
        moveTo(Ticket.Stage.BEHIND, ticket);
        return true;
    }

    private @Nullable Ticket aheadOf(Ticket ticket) {
        Ticket ahead = nearestOlder(ticket, allClaims, Queues::bothWrite);
        if (ahead != null) {
            return ahead;
        }
        ahead = nearestOlder(ticket, frontClaims, Claim.Mode::conflictsWith);
        if (ahead == null) {
            ahead = nearestOlder(ticket, grantedClaims, Claim.Mode::conflictsWith);
        }
        boolean crowded = ahead != null && ahead.behind.size() >= MAX_ABREAST;
        return crowded ? nearestOlder(ticket, allClaims, Claim.Mode::conflictsWith) : ahead;
    }

    private static boolean bothWrite(Claim.Mode own, Claim.Mode other) {
        return own == Claim.Mode.WRITE && other == Claim.Mode.WRITE;
    }

    private @Nullable Ticket nearestOlder(
            Ticket ticket, ClaimTable<Seniority> among, BiPredicate<Claim.Mode, Claim.Mode> clash) {
        ClaimTable.Held<Seniority> nearest = null;
        SearchRations.Search search = rations.begin(ticket.owner());
        for (Claim claim : search.toLookUp(ticket.claims(), among)) {
            // A claim that no writer would clash with has nothing to look for.
            if (clash.test(claim.mode(), Claim.Mode.WRITE)) {
                nearest = among.later(
                        nearest,
                        among.findLastBefore(
                                ticket.seniority, claim, search, other -> clash.test(claim.mode(), other.mode())));
            }
        }
        ticket.missedRivals |= search.brokeOff();
        return nearest == null ? null : ticketOf(nearest);
    }

    private void moveTo(Ticket.Stage stage, Ticket ticket) {
        if (ticket.stage == Ticket.Stage.AT_FRONT) {
            frontClaims.remove(ticket.claims(), ticket.seniority);
        } else if (ticket.stage == Ticket.Stage.GRANTED) {
            ticket.olderWaiters.forEach(this::wake);
            grantedClaims.remove(ticket.claims(), ticket.seniority);
            if (ticket.request.isLong()) {
                grantedLongClaims.remove(ticket.claims(), ticket.seniority);
            }
        }
        ticket.stage = stage;
        if (ticket.missedRivals && ticket.isInQueues()) {
            allClaims.remove(ticket.claims(), ticket.seniority);
            ticket.claims = List.of();
        }
        if (stage == Ticket.Stage.AT_FRONT) {
            wake(ticket);
            frontClaims.add(ticket.claims(), ticket.seniority);
        } else if (stage == Ticket.Stage.GRANTED) {
            grantedClaims.add(ticket.claims(), ticket.seniority);
            if (ticket.request.isLong()) {
                grantedLongClaims.add(ticket.claims(), ticket.seniority);
            }
        }
    }
}
