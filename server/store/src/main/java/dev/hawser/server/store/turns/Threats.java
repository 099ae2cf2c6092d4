package dev.hawser.server.store.turns;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.server.store.claims.ClaimTable;
import dev.hawser.server.store.log.Obstacle;
import org.jspecify.annotations.Nullable;

/** Finds where attempts and turns would make each other lose. */
final class Threats {
    private final Queues queues;

    Threats(Queues queues) {
        this.queues = queues;
    }

    /** Returns the older turn that the attempt must give way to, or null. */
    @Nullable
    Obstacle olderTurn(Attempt attempt, @Nullable Ticket own, boolean leavesMarks) {
        ClaimTable<Seniority> rivals = own != null && own.hasBeenGranted() ? queues.grantedClaims : queues.allClaims;
        var seniority = own != null ? own.seniority : new Seniority(attempt.rank(), attempt.id(), null);
        Obstacle spoiled = null;
        boolean doomed = false;
        SearchRations.Search search = searchFor(attempt);
        for (Claim claim : search.toLookUp(Claim.of(attempt), rivals)) {
            if (spoiled == null && (leavesMarks || claim.mode() != Claim.Mode.READ)) {
                ClaimTable.Held<Seniority> older =
                        rivals.findLastBefore(seniority, claim, search, turn -> spoils(claim, leavesMarks, turn));
                spoiled = older == null ? null : Obstacle.passing(claim.share(), older.keySharedWith(claim));
            }
            if (!doomed && claim.mode() == Claim.Mode.READ) {
                doomed =
                        rivals.findLastBefore(seniority, claim, search, turn -> turn.mode() != Claim.Mode.READ) != null;
            }
        }
        // If an older transaction is going to overwrite what this one read, waiting for it is useless.
        return spoiled != null && doomed ? new Obstacle(spoiled.denial(), false) : spoiled;
    }

    /**
     * Returns the long turn under way that the attempt would spoil, or null. An older attempt may spoil a usual turn, as one of the two
     * must lose and a rerun is cheap. A long body would have to run again, with all other writers waiting once more. An attempt that
     * has a turn of its own is never held off so, since the queues have already put it first.
     */
    @Nullable
    Obstacle longTurn(Attempt attempt, @Nullable Ticket own, boolean leavesMarks) {
        if (!queues.grantedLongClaims.mayMeet(attempt) || (own != null && own.hasBeenGranted())) {
            return null;
        }
        SearchRations.Search search = searchFor(attempt);
        for (Claim claim : search.toLookUp(Claim.of(attempt), queues.grantedLongClaims)) {
            ClaimTable.Held<Seniority> holder =
                    queues.grantedLongClaims.find(claim, search, held -> spoils(claim, leavesMarks, held.claim()));
            if (holder != null) {
                return Obstacle.lasting(Denial.Reason.BLOCKED, claim.share(), holder.keySharedWith(claim));
            }
        }
        return null;
    }

    /** Turns are only advice, so an attempt that would take too long to compare with them is taken to spoil none. */
    private SearchRations.Search searchFor(Attempt attempt) {
        return queues.rations.begin(attempt.id().owner());
    }

    /**
     * Tells whether an attempt's claim could make a turn's holder lose. Without marks, only a write of what the holder
     * reads can. Holding off more would turn writers that never conflict into losers, who would then hold off the next.
     */
    static boolean spoils(Claim attempt, boolean leavesMarks, Claim turn) {
        if (leavesMarks) {
            return attempt.mode().conflictsWith(turn.mode());
        }
        return turn.mode() == Claim.Mode.READ && attempt.mode() != Claim.Mode.READ;
    }
}
