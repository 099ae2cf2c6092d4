package dev.hawser.checker;

import dev.hawser.checker.Anomaly.Kind;
import dev.hawser.checker.history.Fate;

/** Checks that each transaction has one outcome, and took effect once if that is a commit and never otherwise. */
final class OutcomeCheck {
    private final History history;
    private final Findings findings;

    OutcomeCheck(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
    }

    void run() {
        for (ListHistory list : history.lists()) {
            for (int position = 0; position < list.length(); position++) {
                checkValue(list, position);
            }
        }
        for (Transaction transaction : history.transactions()) {
            checkAnswersAgree(transaction);
            if (transaction.hasCommitted() && transaction.lastAttempt != null) {
                checkNothingLost(transaction.lastAttempt);
            }
        }
    }

    private void checkValue(ListHistory list, int position) {
        long value = list.valueAt(position);
        Attempt attempt = list.appenderAt(position);
        if (attempt == null) {
            findings.add(Kind.GARBAGE_READ, "%s holds %d, which nobody appended", list, value);
            return;
        }
        Transaction writer = attempt.transaction();
        Transaction.Answer denial = writer.denial();
        if (list.positionOf(value) != position) {
            findings.add(Kind.DOUBLED_COMMIT, "%s holds %d twice, from %s", list, value, writer);
        } else if (denial != null) {
            Kind kind = denial.fate() == Fate.REFUSED ? Kind.REFUSED_BUT_APPLIED : Kind.ABORTED_READ;
            findings.add(kind, "%s holds %d from %s, which was %s", list, value, writer, denial);
        } else if (attempt.isLast()) {
            writer.wasSeen = true;
        } else {
            Kind kind = writer.confirmedNanos == Transaction.NEVER ? Kind.ABORTED_READ : Kind.DOUBLED_COMMIT;
            findings.add(kind, "%s holds %d from an attempt of %s whose body then ran again", list, value, writer);
        }
    }

    private void checkAnswersAgree(Transaction transaction) {
        boolean deniedToo = transaction.denial() != null;
        for (Transaction.Answer answer : transaction.answers) {
            if (answer.fate() == Fate.COMMITTED && (deniedToo || answer.time() != transaction.time)) {
                findings.add(Kind.DISAGREEING_OUTCOMES, "%s was %s", transaction.id, transaction.answers);
                return;
            }
        }
    }

    private void checkNothingLost(Attempt attempt) {
        for (Attempt.Appended append : attempt.appends()) {
            ListHistory list = append.list();
            int position = list.positionOf(append.value());
            if (position < 0) {
                list.unseenWriters.add(attempt.transaction());
            }
            if (list.settledLength >= 0 && (position < 0 || position >= list.settledLength)) {
                findings.add(
                        Kind.LOST_COMMIT,
                        "%s committed, but in the end %s lacks its value %d",
                        attempt.transaction(),
                        list,
                        append.value());
            }
        }
    }
}
