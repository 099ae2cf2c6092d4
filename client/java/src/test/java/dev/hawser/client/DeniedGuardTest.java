package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.AbortReason;
import dev.hawser.Outcome;
import dev.hawser.TransactionOptions;
import dev.hawser.Update;
import dev.hawser.client.mapping.ObjectMapper;
import dev.hawser.client.raw.Raw;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.Found;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.values.Values;
import dev.hawser.kernel.wire.ToProcess;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The view stands still, while the leader has an object that another program has stored in another form. */
class DeniedGuardTest extends ClientStory {
    private static final Key SLOT = Key.of("slot");
    private static final Update PAY = Update.set("paid", true);
    private static final Update IF_FIVE = PAY.onlyIf("fee", 5);

    record Charge(BigDecimal fee, byte[] scan) {}

    record OldCharge(int fee, byte[] scan) {}

    record Bill(String port, BigDecimal fee, List<BigDecimal> extras, double tons, Charge last) {}

    record OldBill(
            boolean paid,
            String port,
            int fee,
            List<Integer> extras,
            float tons,
            @Nullable OldCharge last,
            @Nullable List<String> seals) {
        OldBill {
            port = port.toUpperCase(Locale.ROOT);
            if (fee < 0) {
                throw new StackOverflowError("a negative fee");
            }
        }
    }

    @BeforeEach
    void showAnotherBill() {
        var shown = new OldBill(true, "KIEL", 1, List.of(), 1, null, List.of("a"));
        show(ObjectMapper.of(OldBill.class).encode(shown));
    }

    static List<Update> trueGuards() {
        return List.of(
                IF_FIVE,
                PAY.onlyIf("port", "OSLO"),
                PAY.onlyIf("extras", List.of(5)),
                PAY.onlyIf("tons", 12.3f),
                PAY.onlyIf("last", new OldCharge(5, new byte[] {1})),
                PAY.onlyIf("paid", false),
                PAY.onlyIf("seals", List.of()),
                IF_FIVE.onlyIf("port", "OSLO").onlyIf("paid", false));
    }

    static List<Update> falseGuards() {
        return List.of(
                PAY.onlyIf("fee", 6),
                PAY.onlyIf("fee", 1),
                PAY.onlyIf("port", "KIEL"),
                // These are the stored bytes, but the program reads another value.
                PAY.onlyIf("port", "oslo"),
                PAY.onlyIf("tons", 12.4f),
                PAY.onlyIf("last", new OldCharge(5, new byte[] {2})),
                PAY.onlyIf("last", null),
                IF_FIVE.onlyIf("paid", true));
    }

    @ParameterizedTest
    @MethodSource("trueGuards")
    void aTrueGuardPassesAtTheSecondAttemptAndReadsNothing(Update update) {
        var call = update(update);
        denyFor(bill("5.00"));

        Attempt second = submitted();
        assertThat(part(second).reads()).isEmpty();
        assertThat(part(second).guards()).isNotEmpty().allMatch(guard -> guard.holdsFor(bill("5.00")));
        gateway.send(new ToProcess.Committed(second.id(), second.number(), 110), end(110));
        assertThat(done(call)).isInstanceOf(Outcome.Committed.class);
    }

    @ParameterizedTest
    @MethodSource("falseGuards")
    void aFalseGuardFailsAtTheFirstAnswer(Update update) {
        var call = update(update);
        denyFor(bill("5.00"));

        assertFailedAfter(1, call);
    }

    @ParameterizedTest
    @MethodSource("falseGuards")
    void alsoIfTheCopyIsCurrent(Update update) {
        show(bill("5.00"));
        aFalseGuardFailsAtTheFirstAnswer(update);
    }

    @Test
    void alsoIfItsKeyWasRead() {
        var call = client.runAsync(tx -> {
            read(tx, "yard", "slot");
            ObjectMapper.of(OldBill.class).update(Raw.writer(tx, "yard"), SLOT, IF_FIVE);
        });
        deny(submitted(), Denial.Reason.GUARD_FAILED, 7);

        assertFailedAfter(1, call);
    }

    @Test
    void aGuardOnAnAbsentObjectFails() {
        var call = update(PAY);
        denyFor(null);

        assertFailedAfter(1, call);
    }

    @Test
    void aGuardOnADefaultDoesNotPassOverAStoredNull() {
        show(bill("5"));
        update(PAY.onlyIf("seals", List.of()));

        Guard guard = part(submitted()).guards().get(0);
        assertThat(guard.holdsFor(bill("5"))).isTrue();
        assertThat(guard.holdsFor(Fields.merge(bill("5"), Fields.of("seals", Values.NULL))))
                .isFalse();
    }

    @Test
    void aSecondOtherFormHasTheKeyRead() {
        update(IF_FIVE);
        denyFor(bill("5.0"));
        denyFor(bill("5.00"));

        assertThat(part(submitted()).reads()).containsExactly(SLOT);
    }

    @Test
    void soDoesADenialWithoutTheObjectAndThenTheLeadersWordIsFinal() {
        var call = update(IF_FIVE);
        deny(submitted(), Denial.Reason.GUARD_FAILED, 7);

        Attempt second = submitted();
        assertThat(part(second).reads()).containsExactly(SLOT);
        gateway.send(new ToProcess.Denied(second.id(), 2, 7, new Denial(Denial.Reason.GUARD_FAILED, YARD, SLOT)));
        assertFailedAfter(2, call);
    }

    @Test
    void aDenialThatNeverNamesItsKeyIsFinalAllTheSame() {
        var call = update(IF_FIVE);
        deny(submitted(), Denial.Reason.GUARD_FAILED, 7);

        for (int number = 2; number <= 4; number++) {
            gateway.send(new ToProcess.Denied(submitted().id(), number, 7, Denial.of(Denial.Reason.GUARD_FAILED)));
        }
        assertFailedAfter(4, call);
    }

    @Test
    void andADenialThatNamesNoKey() {
        update(IF_FIVE);
        gateway.send(new ToProcess.Denied(submitted().id(), 1, 7, Denial.of(Denial.Reason.GUARD_FAILED)));

        assertThat(part(submitted()).reads()).containsExactly(SLOT);
    }

    @Test
    void aCallThatHasNoTimeToTryAgainIsRefusedAndNotAborted() {
        var call = update(TransactionOptions.DEFAULT.withDeadline(Duration.ofMillis(100)), IF_FIVE);
        loop.passMillis(98);
        denyFor(bill("5.00"));
        loop.passMillis(100);

        assertThat(done(call)).isInstanceOf(Outcome.Refused.class);
    }

    @Test
    void aGuardAfterTheTransactionsOwnWriteIsJudgedOnThatAsItIsRead() {
        for (String port : List.of("OSLO", "oslo")) {
            client.runAsync(tx -> {
                Raw.writer(tx, "berth").write(new Change.Put(SLOT, bill("5.00")));
                ObjectMapper.of(OldBill.class).update(Raw.writer(tx, "berth"), SLOT, IF_FIVE.onlyIf("port", port));
            });
            Attempt attempt = submitted();

            assertThat(part(attempt).guards().isEmpty()).isEqualTo(port.equals("OSLO"));
            deny(attempt, Denial.Reason.FENCED, 7);
        }
    }

    @Test
    void anErrorInARecordsConstructorDoesNotStopTheClient() {
        update(IF_FIVE);
        denyFor(bill("-1"));

        assertThat(part(submitted()).reads()).containsExactly(SLOT);
    }

    private void denyFor(byte @Nullable [] object) {
        Attempt attempt = submitted();
        assertThat(part(attempt).guards()).anyMatch(guard -> !guard.holdsFor(object));
        var denial = new Denial(Denial.Reason.GUARD_FAILED, YARD, SLOT, new Found(object));
        gateway.send(new ToProcess.Denied(attempt.id(), attempt.number(), 7, denial));
    }

    private static Part part(Attempt attempt) {
        return attempt.parts().get(0);
    }

    private CompletableFuture<? extends Outcome<?>> update(Update update) {
        return update(TransactionOptions.DEFAULT, update);
    }

    private CompletableFuture<? extends Outcome<?>> update(TransactionOptions options, Update update) {
        return client.runAsync(
                options, tx -> ObjectMapper.of(OldBill.class).update(Raw.writer(tx, "yard"), SLOT, update));
    }

    private void show(byte[] object) {
        long time = client.snapshot().time() + 1;
        gateway.send(entry(YARD, time, foreign(time), new Change.Put(SLOT, object)), end(time));
    }

    private static byte[] bill(String text) {
        var fee = new BigDecimal(text);
        return ObjectMapper.of(Bill.class)
                .encode(new Bill("oslo", fee, List.of(fee), 12.3, new Charge(fee, new byte[] {1})));
    }

    private void assertFailedAfter(int runs, CompletableFuture<? extends Outcome<?>> call) {
        assertThat(done(call)).isInstanceOfSatisfying(Outcome.Aborted.class, aborted -> {
            assertThat(aborted.reason()).isEqualTo(AbortReason.GUARD_FAILED);
            assertThat(aborted.attempts()).isEqualTo(runs);
        });
        assertNothingSubmitted();
    }
}
