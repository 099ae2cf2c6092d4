package dev.hawser.server.store.turns;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.commit.PlainParts;
import dev.hawser.server.store.log.Obstacle;
import dev.hawser.server.store.turns.TurnClaims.Query;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds where attempts and turns would make each other lose. */
final class Threats {
    private final Queues queues;

    Threats(Queues queues) {
        this.queues = queues;
    }

    /** Returns the older turn that the attempt must give way to, or null. One that rides passes those that still wait, as a holder does. */
    @Nullable
    Obstacle olderTurn(Attempt attempt, @Nullable Ticket own, boolean leavesMarks, boolean rides) {
        boolean isGranted = rides || (own != null && (own.hasBeenGranted() || own.isBeingRaced()));
        var seniority = own != null ? own.seniority : new Seniority(attempt.rank(), attempt.id(), null);
        TurnClaims.Footprint footprint = queues.claims.footprintOf(attempt);
        SearchRations.Search search = searchFor(attempt);
        TurnClaims.Rival spoiled =
                queues.claims.nearest(footprint, among(isGranted, Clash.spoiling(leavesMarks)), seniority, search);
        if (spoiled == null) {
            return null;
        }
        // If an older transaction is going to overwrite what this one read, waiting for it is useless.
        TurnClaims.Footprint reads = attempt.parts() instanceof PlainParts ? footprint : readsOf(attempt);
        return queues.claims.nearest(reads, among(isGranted, Clash.READS_WHAT_IT_WRITES), seniority, search) == null
                ? Obstacle.passing(spoiled.share(), spoiled.key())
                : Obstacle.lasting(Denial.Reason.BLOCKED, spoiled.share(), spoiled.key());
    }

    /** A guard claims to read its key too, but it is judged at the commit, so an earlier write does not doom it. */
    private TurnClaims.Footprint readsOf(Attempt attempt) {
        List<Claim> reads = new ArrayList<>();
        for (Part part : attempt.parts()) {
            part.reads().forEach(read -> reads.add(new Claim(part.share(), read, Claim.Mode.READ)));
        }
        return queues.claims.footprintOf(Claim.withoutOverlaps(reads));
    }

    /** Tells whether the attempt writes what the holder of a turn reads. */
    boolean writesReadOf(Attempt attempt, Ticket holder) {
        Query itsReads = Query.granted(Clash.WRITES_WHAT_IT_READS, holder::equals);
        return queues.claims.nearest(queues.claims.footprintOf(attempt), itsReads, null, searchFor(attempt)) != null;
    }

    private static Query among(boolean onlyGranted, Clash clash) {
        return onlyGranted ? Query.granted(clash, ticket -> true) : Query.holding(clash);
    }

    /**
     * Returns the long turn under way that the attempt would spoil, or null. An older attempt may spoil a usual turn, as one of the two
     * must lose and a rerun is cheap. A long body would have to run again, with all other writers waiting once more. An attempt that
     * has a turn of its own is never held off so, since the queues have already put it first.
     */
    @Nullable
    Obstacle longTurn(Attempt attempt, @Nullable Ticket own, boolean leavesMarks) {
        if (!queues.hasLongTurns() || (own != null && own.hasBeenGranted())) {
            return null;
        }
        TurnClaims.Rival holder = queues.claims.nearest(
                queues.claims.footprintOf(attempt),
                Query.granted(Clash.spoiling(leavesMarks), ticket -> ticket.request.isLong()),
                null,
                searchFor(attempt));
        return holder == null ? null : Obstacle.lasting(Denial.Reason.BLOCKED, holder.share(), holder.key());
    }

    /** Returns a holder of a hot key that is sure to lose now that the attempt commits, or null. */
    @Nullable
    Ticket racerBeatenBy(Attempt attempt) {
        TurnClaims.Rival beaten = queues.claims.nearest(
                queues.claims.footprintOf(attempt),
                Query.granted(Clash.WRITES_WHAT_IT_READS, ticket -> ticket.isInOneGroup() && Leases.isRaced(ticket)),
                null,
                searchFor(attempt));
        return beaten == null ? null : beaten.ticket();
    }

    /** Turns are only advice, so an attempt that would take too long to compare with them is taken to spoil none. */
    private SearchRations.Search searchFor(Attempt attempt) {
        return queues.rations.begin(attempt.id().owner());
    }

    /** See {@link Clash#spoiling}. */
    static boolean spoils(Claim attempt, boolean leavesMarks, Claim turn) {
        return Clash.spoiling(leavesMarks).isBetween(attempt, turn);
    }
}
