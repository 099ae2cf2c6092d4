package dev.hawser.checker;

import dev.hawser.checker.history.Fate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All that is known of one transaction. */
final class Transaction {
    static final long NO_TIME = -1;
    static final long NEVER = Long.MAX_VALUE;

    final String id;

    /** Its node in the dependency graphs. */
    final int number;

    final List<Answer> answers = new ArrayList<>(1);
    String process = "an unknown process";
    long beganNanos = Long.MIN_VALUE;

    /** The only attempt that may commit, as a body runs again only after a final no. */
    @Nullable
    Attempt lastAttempt;

    /** Whether a read shows one of the last attempt's appends. */
    boolean wasSeen;

    long time = NO_TIME;

    /** When a process first heard that it had committed. */
    long confirmedNanos = NEVER;

    /** What a process was told: an outcome if it is the sender's, or else a resolution. */
    record Answer(String process, long atNanos, Fate fate, long time, boolean isOutcome, boolean inView) {
        @Override
        public String toString() {
            String what = fate == Fate.COMMITTED ? fate + " at time " + time : fate.toString();
            return (isOutcome ? "reported " : "resolved ") + what + " to " + process;
        }
    }

    Transaction(String id, int number) {
        this.id = id;
        this.number = number;
    }

    void hear(Answer answer) {
        answers.add(answer);
        if (answer.fate() == Fate.COMMITTED) {
            time = answer.time();
            confirmedNanos = Math.min(confirmedNanos, answer.atNanos());
        }
    }

    /** Returns an answer which said that it was not applied. */
    @Nullable
    Answer denial() {
        for (Answer answer : answers) {
            if (answer.fate() == Fate.ABORTED || answer.fate() == Fate.REFUSED) {
                return answer;
            }
        }
        return null;
    }

    boolean hasTime() {
        return time != NO_TIME;
    }

    boolean hasCommitted() {
        return wasSeen || confirmedNanos != NEVER;
    }

    boolean isUnresolved() {
        return lastAttempt != null && lastAttempt.appends().length > 0 && !hasCommitted() && denial() == null;
    }

    @Override
    public String toString() {
        return id + " (" + process + (hasTime() ? ", time " + time : "") + ")";
    }
}
