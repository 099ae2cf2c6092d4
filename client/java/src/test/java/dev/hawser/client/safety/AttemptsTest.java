package dev.hawser.client.safety;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.TransactionId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AttemptsTest {
    private static final TransactionId ID = new TransactionId(0, 1, 1);
    private static final Outcome<?> REFUSED = new Outcome.Refused<>(ID, RefusalReason.UNAVAILABLE, "");

    private final Attempts attempts = new Attempts();

    @BeforeEach
    void sendAnAttemptThatWrites() {
        attempts.open(1, true);
        attempts.beforeSendingCopy();
    }

    @Test
    void theOutcomeIsUnknownUntilEveryCopyHasBeenRefused() {
        attempts.beforeSendingCopy();

        attempts.onCopyRefused(1);
        assertThat(attempts.isOutcomeUnknown()).isTrue();
        attempts.onCopyRefused(1);
        assertThat(attempts.isOutcomeUnknown()).isFalse();
    }

    @Test
    void answersToAnEarlierAttemptChangeNothing() {
        assertThat(attempts.onDenied(1)).isTrue();
        attempts.open(attempts.nextNumber(), true);
        attempts.beforeSendingCopy();

        assertThat(attempts.onDenied(1)).isFalse();
        assertThat(attempts.onCopyRefused(1)).isFalse();
        assertThat(attempts.isOutcomeUnknown()).isTrue();
    }

    @Test
    void noAttemptBeginsWhileAnotherMayCommit() {
        assertThatThrownBy(() -> attempts.open(2, true)).isInstanceOf(AssertionError.class);
    }

    @Test
    void whatMayHaveBeenAppliedCannotBeReportedAsRefused() {
        assertThatThrownBy(() -> attempts.onReported(REFUSED)).isInstanceOf(AssertionError.class);
        attempts.onCommitted(1);
        assertThatThrownBy(() -> attempts.onReported(REFUSED)).isInstanceOf(AssertionError.class);
    }

    @Test
    void noCopyIsSentOnceTheCallerHasBeenTold() {
        attempts.onReported(new Outcome.Unknown<>(ID, ""));

        assertThatThrownBy(attempts::beforeSendingCopy).isInstanceOf(AssertionError.class);
    }
}
