package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Outcome;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A call that runs out of time is told where the time went. It is a conflict only if a rival took it. */
class MissedDeadlineTest extends ClientStory {
    @BeforeEach
    void keepTheViewFresh() {
        gateway.keepsViewFresh = true;
    }

    @Test
    void aRivalThatKeepsTheKeyIsAConflict() {
        var call = rewriteSlot("!");
        deny(submitted(), Denial.Reason.CONFLICT, 7);

        assertEndsWith(call, "CONFLICT", "slot");
    }

    @Test
    void soItIsInAQuietProcessWhoseLastCommitsWereSlowLongAgo() {
        int time = 100;
        for (int tookMillis : new int[] {1, 1, 400, 400}) {
            var earlier = rewriteSlot("!");
            Attempt attempt = submitted();
            loop.passMillis(tookMillis);
            commit(attempt, ++time);
            assertThat(done(earlier)).isInstanceOf(Outcome.Committed.class);
            loop.passMillis(200);
        }
        loop.passMillis(60_000);

        aRivalThatKeepsTheKeyIsAConflict();
    }

    @Test
    void aViewThatStandsStillIsNoConflict() {
        gateway.keepsViewFresh = false;
        var call = rewriteSlot("!");
        deny(submitted(), Denial.Reason.CONFLICT, 7);

        assertEndsWith(call, "STALE_VIEW");
    }

    @Test
    void aViewThatStandsStillCannotTellThatNothingChanged() {
        gateway.keepsViewFresh = false;

        assertEndsWith(client.transactAsync(tx -> read(tx, "yard", "slot") + tx.<String>awaitChange()), "STALE_VIEW");
    }

    @Test
    void aProcessThatLacksItsOwnLastCommitHasNoRivalHoweverShortItsDeadlines() {
        var earlier = rewriteSlotWithin(100);
        gateway.send(new ToProcess.Committed(submitted().id(), 1, 105));
        loop.passMillis(100);
        assertThat(earlier).isDone();

        var call = rewriteSlotWithin(100);
        deny(submitted(), Denial.Reason.CONFLICT, 7);

        assertEndsWith(call, "STALE_VIEW");
    }

    @Test
    void aLinkThatIsTooSlowForASecondTryIsNoConflict() {
        gateway.roundTripMillis = 400;
        loop.passMillis(2_000);
        var call = rewriteSlotWithin(1_000);
        Attempt attempt = submitted();
        loop.passMillis(400);
        deny(attempt, Denial.Reason.CONFLICT, 7);

        assertEndsWith(call, "SLOW_LINK", "400 ms");
    }

    @Test
    void theTimeForWhichAGatewayHoldsAPulseIsNoPartOfTheRoundTrip() {
        gateway.roundTripMillis = 420;
        gateway.pulseHeldMillis = 20;
        loop.passMillis(2_000);
        var call = rewriteSlotWithin(1_000);
        Attempt attempt = submitted();
        loop.passMillis(400);
        deny(attempt, Denial.Reason.CONFLICT, 7);

        assertEndsWith(call, "SLOW_LINK", "400 ms");
    }

    @Test
    void aBodyThatOverrunsIsNoConflict() {
        var call = client.runAsync(TransactionOptions.DEFAULT.withDeadline(Duration.ofMillis(500)), tx -> {
            write(tx, "yard", "slot", read(tx, "yard", "slot") + "!");
            loop.freezeMillis(tx.attempt() == 1 ? 100 : 450);
        });
        Attempt first = submitted();
        deny(first, Denial.Reason.CONFLICT, 7);
        gateway.send(new ToProcess.TurnGranted(
                first.id(), gateway.take(ToGateway.AskTurn.class).turn(), 7, 1_000_000));

        assertEndsWith(call, "TOO_LATE", "body", "550 ms");
    }

    @Test
    void anAttemptThatAGroupDidNotGetInTimeIsNoConflict() {
        var call = rewriteSlot("!");
        gateway.send(new ToProcess.Denied(submitted().id(), 1, 7, Denial.of(Denial.Reason.ABANDONED)));

        assertEndsWith(call, "UNAVAILABLE");
    }

    private CompletableFuture<? extends Outcome<?>> rewriteSlotWithin(long millis) {
        return client.runAsync(
                TransactionOptions.DEFAULT.withDeadline(Duration.ofMillis(millis)),
                tx -> write(tx, "yard", "slot", read(tx, "yard", "slot") + "!"));
    }

    private void assertEndsWith(CompletableFuture<? extends Outcome<?>> call, String... words) {
        loop.passMillis(10_000);
        assertThatThrownBy(() -> done(call).orThrow()).hasMessageContainingAll(words);
    }
}
