package dev.hawser.client.safety;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.Outcome;
import dev.hawser.kernel.commit.Attempt;
import org.jspecify.annotations.Nullable;

/**
 * Knows whether one transaction may have been applied. This decides <i>refused</i> against <i>unknown</i>, and keeps a commit
 * from being applied twice.
 *
 * <p>A transaction makes numbered <i>attempts</i>, and may send each in several <i>copies</i>: again after a silence, in a new
 * session, or by another gateway. The argument has four steps.
 *
 * <ol>
 *   <li>The cluster gives all copies of one attempt one verdict, committed or denied, and applies the attempt once at most. So
 *       sending a copy is always safe.
 *   <li>Two different attempts could both commit. So the next attempt begins only after a denial of the one before, or once
 *       step 3 shows that it was not applied. An answer counts only if it names the attempt that is open, since the answer to a copy of an earlier one can come at any time.
 *   <li>A refusal is no verdict. It says that one copy was never passed on, and nothing about the others, and no copy gets
 *       two. So the open attempt may have been applied exactly if it writes, and more copies were sent than refused.
 *   <li>No earlier attempt was applied. So the transaction is <i>committed</i> if the last attempt has that verdict,
 *       <i>unknown</i> if that attempt may have been applied, and otherwise it was not applied. Once its caller has been told,
 *       no copy is sent, so it never will be.
 * </ol>
 *
 * <p>When to send, to wait or to give up is policy, and none of this class's business. Only the connection's loop uses it.
 */
public final class Attempts {
    private enum State {
        /** There has been no attempt, or the last was denied. */
        NONE_OPEN,
        OPEN,
        COMMITTED,
        REPORTED
    }

    private State state = State.NONE_OPEN;
    private int number;
    private boolean writes;
    private int copiesNotRefused;

    /** Numbers the attempts apart from any that the id's minter has made. */
    public void onIdAdopted() {
        invariant(state == State.NONE_OPEN && number == 0, "an id is adopted after attempt %s", number);
        number = Attempt.ADOPTED_BASE;
    }

    /** Returns the number that the next attempt must carry. */
    public int nextNumber() {
        return number + 1;
    }

    /** Opens the next attempt, before its first copy is sent. */
    public void open(int attempt, boolean attemptWrites) {
        invariant(state == State.NONE_OPEN, "an attempt begins while the one before is %s", state);
        invariant(attempt == number + 1, "attempt %d follows attempt %d", attempt, number);
        state = State.OPEN;
        number = attempt;
        writes = attemptWrites;
        copiesNotRefused = 0;
    }

    /** Counts a copy of the open attempt. It must be called before the copy is handed to any link. */
    public void beforeSendingCopy() {
        invariant(state == State.OPEN, "a copy is sent of an attempt that is %s", state);
        copiesNotRefused++;
    }

    /** Takes the verdict that an attempt has committed, and tells whether it is news. */
    public boolean onCommitted(int attempt) {
        return close(attempt, State.COMMITTED);
    }

    /** Takes the verdict that an attempt is denied, and tells whether it is news. Only then may the next begin. */
    public boolean onDenied(int attempt) {
        return close(attempt, State.NONE_OPEN);
    }

    /** Takes the refusal of one copy, and tells whether it was a copy of the open attempt. */
    public boolean onCopyRefused(int attempt) {
        if (!isOpen(attempt)) {
            return false;
        }
        invariant(copiesNotRefused > 0, "attempt %s has more refusals than copies", attempt);
        copiesNotRefused--;
        return true;
    }

    /** Closes an open attempt that cannot have been applied. No copy of it is sent any more, so the next may begin. */
    public void abandon() {
        invariant(state == State.OPEN && !isOutcomeUnknown(), "attempt %s is abandoned, but may be applied", number);
        state = State.NONE_OPEN;
    }

    /** Tells whether the outcome would be unknown, if the transaction ended now. */
    public boolean isOutcomeUnknown() {
        return state == State.OPEN && writes && copiesNotRefused > 0;
    }

    /** Tells whether an attempt that writes has committed. */
    public boolean hasWritten() {
        return state == State.COMMITTED && writes;
    }

    /** Ends the transaction, and checks what its caller is told: an outcome, or with null, that its body threw. */
    public void onReported(@Nullable Outcome<?> outcome) {
        boolean saysCommitted = outcome instanceof Outcome.Committed;
        boolean isTrue = switch (state) {
            // A run that touches nothing commits without an attempt.
            case NONE_OPEN -> !(outcome instanceof Outcome.Unknown);
            case OPEN -> !saysCommitted && (outcome instanceof Outcome.Unknown) == isOutcomeUnknown();
            // A body that threw, or that broke a limit, is believed once its reads have committed.
            case COMMITTED -> saysCommitted || (!writes && (outcome == null || outcome instanceof Outcome.Refused));
            case REPORTED -> false;
        };
        invariant(isTrue, "a caller is told what an attempt that is %s does not show", state);
        state = State.REPORTED;
    }

    private boolean close(int attempt, State next) {
        if (!isOpen(attempt)) {
            return false;
        }
        state = next;
        return true;
    }

    private boolean isOpen(int attempt) {
        return state == State.OPEN && attempt == number;
    }
}
