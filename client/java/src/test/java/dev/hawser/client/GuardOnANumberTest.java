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
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An old program's guard on a whole number is denied, and a newer program may have stored that number as a decimal. */
class GuardOnANumberTest extends ClientStory {
    private static final Key SLOT = Key.of("slot");
    private static final Update IF_FIVE = Update.set("port", "Hull").onlyIf("fee", 5);

    record Bill(String port, BigDecimal fee, List<BigDecimal> extras) {}

    record OldBill(String port, int fee, List<Integer> extras) {
        OldBill {
            if (fee < 0) {
                throw new AssertionError("a negative fee");
            }
        }
    }

    @BeforeEach
    void showAFeeOfOne() {
        showFee("1");
        confirmView();
        loop.passMillis(1);
    }

    @Test
    void theBodyRunsAgainIfTheGuardHoldsForAScaleThatTheCopyHadYetToShow() {
        var call = update(IF_FIVE);
        Attempt blind = submitted();
        assertThat(blind.parts().get(0).reads()).isEmpty();
        deny(blind, Denial.Reason.GUARD_FAILED, 7);

        showFee("5.00");
        confirmView();

        Attempt second = submitted();
        assertThat(second.parts().get(0).guards()).allMatch(guard -> guard.holdsFor(bill("5.00")));
        gateway.send(new ToProcess.Committed(second.id(), second.number(), 110), end(110));
        assertThat(done(call)).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void alsoForANumberInAListAndADenialThatNamesNoKey() {
        update(Update.set("port", "Hull").onlyIf("extras", List.of(5)));
        gateway.send(new ToProcess.Denied(submitted().id(), 1, 7, Denial.of(Denial.Reason.GUARD_FAILED)));

        showFee("5.00");
        confirmView();

        assertThat(submitted().number()).isEqualTo(2);
    }

    @Test
    void aFalseGuardEndsAfterOneRunThoughItsKeyKeepsChanging() {
        var call = update(IF_FIVE);
        deny(submitted(), Denial.Reason.GUARD_FAILED, 7);

        // A view that may be older than the denial shows nothing, either way.
        showFee("5.00");
        showFee("6.00");
        assertThat(call).isNotDone();
        showFee("7.00");
        confirmView();

        assertFailedAfterOneRun(call);
    }

    @Test
    void aGuardOnNoNumberFailsAtOnce() {
        var call = update(Update.set("fee", 2).onlyIf("port", "Kiel"));
        deny(submitted(), Denial.Reason.GUARD_FAILED, 7);

        assertFailedAfterOneRun(call);
    }

    @Test
    void soDoesOneWhoseKeyWasRead() {
        var call = client.runAsync(TransactionOptions.DEFAULT, tx -> {
            ObjectMapper.of(OldBill.class).update(Raw.writer(tx, "yard"), SLOT, IF_FIVE);
            read(tx, "yard", "slot");
        });
        deny(submitted(), Denial.Reason.GUARD_FAILED, 7);

        assertFailedAfterOneRun(call);
    }

    @Test
    void aViewThatStandsStillIsAwaitedForASecond() {
        var call = update(IF_FIVE);
        deny(submitted(), Denial.Reason.GUARD_FAILED, 7);
        loop.passMillis(1_100);

        assertFailedAfterOneRun(call);
    }

    @Test
    void andNotBeyondTheDeadline() {
        var call = update(TransactionOptions.DEFAULT.withDeadline(Duration.ofMillis(100)), IF_FIVE);
        deny(submitted(), Denial.Reason.GUARD_FAILED, 7);
        loop.passMillis(100);

        assertFailedAfterOneRun(call);
    }

    @Test
    void manyDenialsAskForOneProbe() {
        gateway.takeAll(ToGateway.Probe.class);
        for (int i = 0; i < 10; i++) {
            update(IF_FIVE);
            deny(submitted(), Denial.Reason.GUARD_FAILED, 7);
            loop.passMillis(1);
        }

        assertThat(gateway.takeAll(ToGateway.Probe.class)).hasSize(1);
    }

    @Test
    void anErrorInARecordsConstructorDoesNotStopTheClient() {
        var call = update(IF_FIVE);
        deny(submitted(), Denial.Reason.GUARD_FAILED, 7);
        showFee("-1");
        confirmView();

        assertThat(call).isDone();
        showFee("5");
        update(IF_FIVE);
        assertThat(submitted().number()).isEqualTo(1);
    }

    /** The newer program has stored 5.00, but the view takes two seconds to show it. */
    @Test
    @ExpectedToFail(value = "journal/bugs/a-guard-trips-over-a-new-scale.md", withExceptions = AssertionError.class)
    void aTrueGuardHoldsHoweverLateTheViewShowsItsScale() {
        update(IF_FIVE);
        deny(submitted(), Denial.Reason.GUARD_FAILED, 7);
        loop.passMillis(2_000);

        showFee("5.00");
        confirmView();

        assertThat(submitted().number()).isEqualTo(2);
    }

    private CompletableFuture<? extends Outcome<?>> update(Update update) {
        return update(TransactionOptions.DEFAULT, update);
    }

    private CompletableFuture<? extends Outcome<?>> update(TransactionOptions options, Update update) {
        return client.runAsync(
                options, tx -> ObjectMapper.of(OldBill.class).update(Raw.writer(tx, "yard"), SLOT, update));
    }

    private void showFee(String fee) {
        long time = client.snapshot().time() + 1;
        gateway.send(entry(YARD, time, foreign(time), new Change.Put(SLOT, bill(fee))), end(time));
    }

    private static byte[] bill(String fee) {
        return ObjectMapper.of(Bill.class).encode(new Bill("Oslo", new BigDecimal(fee), List.of(new BigDecimal(fee))));
    }

    private void assertFailedAfterOneRun(CompletableFuture<? extends Outcome<?>> call) {
        assertThat(done(call)).isInstanceOfSatisfying(Outcome.Aborted.class, aborted -> {
            assertThat(aborted.reason()).isEqualTo(AbortReason.GUARD_FAILED);
            assertThat(aborted.attempts()).isEqualTo(1);
        });
        assertNothingSubmitted();
    }
}
