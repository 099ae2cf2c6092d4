package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Outcome;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A body that throws, or that waits for a change, has judged by a copy that may lack a confirmed commit. */
class StaleJudgementTest extends ClientStory {
    @Test
    void anExceptionIsPassedOnOnceTheReadsBehindItHaveCommitted() {
        List<Long> durableAt = new ArrayList<>();
        var call = fillSlot(TransactionOptions.DEFAULT.onDurable(durableAt::add));
        Attempt reads = submitted();
        assertThat(reads.writesNothing()).isTrue();
        assertThat(call).isNotDone();

        gateway.send(new ToProcess.Committed(reads.id(), 1, 100));

        assertThatThrownBy(() -> done(call)).hasRootCauseMessage("taken");
        assertThat(durableAt).isEmpty();
    }

    @Test
    void aBodyThatThrewOnAStaleReadRunsAgain() {
        var call = fillSlot(TransactionOptions.DEFAULT);
        Attempt reads = submitted();
        deny(reads, Denial.Reason.CONFLICT, 7);
        int request = gateway.take(ToGateway.AskTurn.class).turn();
        gateway.send(
                entry(YARD, 101, foreign(1), put("slot", "empty")),
                end(101),
                new ToProcess.TurnGranted(reads.id(), request, 7, 1_000_000));

        commit(submitted(), 102);

        assertThat(done(call)).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aBodyThatAStaleReadHasMadeTooLargeRunsAgain() {
        var call = writeTooMuchWhileSlotIsFull();
        assertThat(call).isNotDone();
        Attempt reads = submitted();
        deny(reads, Denial.Reason.CONFLICT, 7);
        int request = gateway.take(ToGateway.AskTurn.class).turn();
        gateway.send(
                entry(YARD, 101, foreign(1), put("slot", "empty")),
                end(101),
                new ToProcess.TurnGranted(reads.id(), request, 7, 1_000_000));

        commit(submitted(), 102);

        assertThat(done(call)).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aBodyIsTooLargeOnceTheReadsBehindThatHaveCommitted() {
        var call = writeTooMuchWhileSlotIsFull();
        Attempt reads = submitted();
        assertThat(reads.writesNothing()).isTrue();

        gateway.send(new ToProcess.Committed(reads.id(), 1, 100));

        assertThatThrownBy(() -> done(call).orThrow()).hasMessageContainingAll("TOO_LARGE", "several objects");
    }

    @Test
    void aShortWaitIsRefusedUnlessItsReadsAreKnownToBeCurrent() {
        var unchecked = awaitSlot(200);
        loop.passMillis(300);
        assertThatThrownBy(() -> done(unchecked).orThrow()).hasMessageContaining("STALE_VIEW");
        gateway.takeAll(ToGateway.Submit.class);

        var checked = awaitSlot(200);
        gateway.send(new ToProcess.Committed(submitted().id(), 1, 100));
        loop.passMillis(300);
        assertThatThrownBy(() -> done(checked).orThrow()).hasMessageContaining("NOTHING_CHANGED");
    }

    @Test
    void aLongWaitLearnsThatFromTheView() {
        gateway.keepsViewFresh = true;
        var call = awaitSlot(5_000);
        loop.passMillis(5_100);

        assertThatThrownBy(() -> done(call).orThrow()).hasMessageContaining("NOTHING_CHANGED");
        assertNothingSubmitted();
    }

    @Test
    void aBodyThatAStaleReadHasLedToADeletedShareRunsAgainUnderANewIdIfItHadToResolveItsOwn() {
        var call = resolveAfterDeletion(TransactionOptions.DEFAULT);

        Attempt second = submitted();
        commit(second, 102);

        assertThat(done(call)).isInstanceOf(Outcome.Committed.class);
        assertThat(second.id().birth()).as("the birth of its id").isEqualTo(101);
    }

    @Test
    void suchABodyIsAbortedIfThatIdIsTheApplications() {
        var call = resolveAfterDeletion(TransactionOptions.DEFAULT.withId(client.newTransactionId()));

        assertThatThrownBy(() -> done(call).orThrow()).hasMessageContaining("FENCED");
    }

    @Test
    void suchABodyRunsAgainIfItsOnlyCopyWasRefused() {
        var call = loadBerthWhileSlotIsFull(TransactionOptions.DEFAULT);
        emptySlotAndDeleteBerth(submitted());

        commit(submitted(), 102);

        assertThat(done(call)).isInstanceOf(Outcome.Committed.class);
    }

    private CompletableFuture<? extends Outcome<?>> resolveAfterDeletion(TransactionOptions options) {
        var call = loadBerthWhileSlotIsFull(options);
        Attempt first = submitted();
        reconnect();
        gateway.takeAll(ToGateway.Submit.class);
        emptySlotAndDeleteBerth(first);
        int request = gateway.take(ToGateway.Resolve.class).request();
        gateway.send(new ToProcess.Resolved(request, ToProcess.Resolution.NOTHING_WRITTEN, 0, 0));
        return call;
    }

    private CompletableFuture<? extends Outcome<?>> loadBerthWhileSlotIsFull(TransactionOptions options) {
        return client.runAsync(
                options, tx -> write(tx, read(tx, "yard", "slot").equals("full") ? "berth" : "yard", "a", "box"));
    }

    private void emptySlotAndDeleteBerth(Attempt refused) {
        gateway.send(
                entry(YARD, 101, foreign(1), put("slot", "empty")),
                end(101),
                new ToProcess.Deleted(List.of(BERTH), 0),
                new ToProcess.Refused(refused.id(), 1, problem(Problem.Code.NO_SUCH_SHARE)));
    }

    private CompletableFuture<? extends Outcome<?>> fillSlot(TransactionOptions options) {
        return client.runAsync(options, tx -> {
            write(tx, "yard", "log", "tried");
            if (read(tx, "yard", "slot").equals("full")) {
                throw new IllegalStateException("taken");
            }
        });
    }

    private CompletableFuture<? extends Outcome<?>> writeTooMuchWhileSlotIsFull() {
        return client.runAsync(tx ->
                write(tx, "yard", "log", "x".repeat(read(tx, "yard", "slot").equals("full") ? 2_000_000 : 1)));
    }

    private CompletableFuture<Outcome<String>> awaitSlot(long millis) {
        return client.transactAsync(
                TransactionOptions.DEFAULT.withDeadline(Duration.ofMillis(millis)),
                tx -> read(tx, "yard", "slot").equals("full") ? tx.<String>awaitChange() : "free");
    }
}
