package dev.hawser.client.transaction;

import dev.hawser.client.transaction.Admission.Load;

/** What a {@link Call} is waiting for. */
enum Stage {
    /** The sole use of its id, which another process minted. Its body has not run yet. */
    ADOPTING,
    /** The view to reach the time that it is ordered after. Its body has not run yet. */
    AWAITING_TOKEN,
    /** Its {@link Admission}, and a session to send on. Its body may not have run yet. */
    QUEUED,
    /** Its body, which runs or is about to. */
    RUNNING,
    /** The answer to its attempt. */
    SENT,
    /** Earlier calls that write the same entries, or may: see {@link OrderWaits}. */
    IN_ORDER,
    /** Other calls of this process that use the same keys. */
    IN_LINE,
    AWAITING_TURN,
    /** The frames that came with its turn to be published. Until then a rerun would only lose again. */
    HELD_BACK,
    /** Objects of a share that is not open. */
    FETCHING,
    AWAITING_CHANGE,
    IN_DOUBT,
    /** A share that was unavailable when its process was paused, and may be back by now. */
    AWAITING_SHARE,
    /** The gateway's notice of a deletion that has denied it. Until then, opening the name would give the dead share. */
    AWAITING_DELETION,
    /** The view to hold its commit. */
    COMMITTED,
    DONE;

    boolean isInFlight() {
        return this == SENT || this == COMMITTED;
    }

    /** Tells whether a call in this stage waits behind others of its own process. */
    boolean isInLine() {
        return this == IN_ORDER || this == IN_LINE;
    }

    Load load() {
        if (this == AWAITING_TURN) {
            return Load.AWAITING_TURN;
        }
        return this == RUNNING || isInFlight() ? Load.IN_FLIGHT : Load.NONE;
    }

    /** Tells whether a call in this stage is past its admission. */
    boolean isLetIn() {
        return this != ADOPTING && this != AWAITING_TOKEN && this != QUEUED;
    }

    /** Tells whether any new view may end the wait. */
    boolean watchesView() {
        return this == AWAITING_TOKEN
                || this == HELD_BACK
                || this == AWAITING_CHANGE
                || this == AWAITING_SHARE
                || this == AWAITING_DELETION;
    }
}
