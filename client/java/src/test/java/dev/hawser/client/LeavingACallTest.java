package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.UnavailableException;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A caller who leaves a future early either stops the call with nothing written, or is given its outcome after all. */
class LeavingACallTest extends ClientStory {
    private int runs;

    /** The timeouts of a future call the second and the third. */
    static List<Consumer<CompletableFuture<?>>> ways() {
        return List.of(
                call -> call.cancel(true),
                call -> call.completeExceptionally(new TimeoutException()),
                call -> call.complete(null),
                call -> call.completeAsync(() -> null, Runnable::run),
                call -> call.obtrudeException(new TimeoutException()),
                call -> call.minimalCompletionStage().toCompletableFuture().cancel(true),
                call -> call.thenApply(outcome -> outcome).thenRun(() -> {}).cancel(true));
    }

    @ParameterizedTest
    @MethodSource("ways")
    void aCallThatWaitsStops(Consumer<CompletableFuture<?>> leave) {
        var call = take();
        loop.settle();

        leave.accept(call);
        showJob(101);

        assertThat(call).isDone();
        assertNothingSubmitted();
        assertThat(runs).isEqualTo(1);
    }

    @ParameterizedTest
    @MethodSource("ways")
    void aCallThatHasYetToRunNeverDoes(Consumer<CompletableFuture<?>> leave) {
        showJob(101);

        leave.accept(take());

        assertNothingSubmitted();
        assertThat(runs).isZero();
    }

    @ParameterizedTest
    @MethodSource("ways")
    void aCallThatHasSentItsCommitDeliversIt(Consumer<CompletableFuture<?>> leave) {
        showJob(101);
        var call = take();
        Attempt attempt = submitted();

        leave.accept(call);
        assertThat(call).isNotDone();
        commit(attempt, 102);

        assertThat(done(call))
                .isInstanceOfSatisfying(
                        Outcome.Committed.class,
                        committed -> assertThat(committed.value()).isEqualTo("job"));
    }

    @ParameterizedTest
    @MethodSource("ways")
    void aStageThatWaitsForItsThreadGetsTheCommitWheneverItsCallerTriesToLeave(Consumer<CompletableFuture<?>> leave) {
        showJob(101);
        List<Runnable> waiting = new ArrayList<>();
        var call = take();
        var early = call.thenApplyAsync(outcome -> outcome, waiting::add);
        Attempt attempt = submitted();

        leave.accept(early);
        commit(attempt, 102);
        Outcome<String> outcome = done(call);
        var late = call.thenApplyAsync(same -> same, waiting::add);
        leave.accept(early);
        leave.accept(late);
        waiting.forEach(Runnable::run);

        assertThat(early).isCompletedWithValue(outcome);
        assertThat(late).isCompletedWithValue(outcome);
    }

    @Test
    void aStageOfACallThatWroteNothingCanStillBeEnded() {
        var call = client.transactAsync(tx -> "nothing");
        var stuck = call.thenCompose(outcome -> new CompletableFuture<String>());
        done(call);

        assertThat(stuck.cancel(true)).isTrue();
    }

    @Test
    void anUnknownOutcomeNamesTheJobThatItMayHaveTaken() {
        showJob(101);
        var call = take();
        submitted();

        client.close();

        assertThat(((Outcome.Unknown<?>) done(call)).value()).isEqualTo("job");
    }

    @Test
    void ifThatCommitLosesTheCallStopsAfterAll() {
        showJob(101);
        var call = take();
        Attempt attempt = submitted();

        assertThat(call.cancel(true)).isFalse();
        deny(attempt, Denial.Reason.CONFLICT, 7);
        showJob(102);

        assertThat(call).isCancelled();
        assertNothingSubmitted();
        assertThat(runs).isEqualTo(1);
    }

    @Test
    void aCallThatIsCancelledWhileItsBodyRunsSendsNothing() {
        var self = new CompletableFuture<CompletableFuture<?>>();
        self.complete(client.runAsync(tx -> {
            write(tx, "yard", "slot", "taken");
            assertThat(self.join().cancel(true)).isTrue();
        }));

        assertNothingSubmitted();
        assertThat(self.join()).isCancelled();
    }

    @Test
    void anOrderThatHasGoneOutDoesNotClaimToBeCancelled() {
        var order = client.adminAsync("drain", "{}");
        loop.settle();

        assertThat(order.cancel(true)).isFalse();

        assertThat(order).isNotCancelled();
        assertThat(order.handle((reply, failure) -> failure).join()).isInstanceOf(UnavailableException.class);
    }

    @Test
    void aDeletionThatHasNotGoneOutIsCancelled() {
        var deletion = client.deleteAsync("yard", YARD);
        int request = gateway.take(ToGateway.Locate.class).request();

        assertThat(deletion.cancel(true)).isTrue();
        gateway.send(new ToProcess.Located(request, YARD, 1, 1));

        assertThat(gateway.takeAll(ToGateway.Delete.class)).isEmpty();
    }

    private CompletableFuture<Outcome<String>> take() {
        return client.transactAsync(tx -> {
            runs++;
            String found = read(tx, "yard", "slot");
            if (!found.equals("job")) {
                return tx.<String>awaitChange();
            }
            write(tx, "yard", "slot", "taken");
            return found;
        });
    }

    private void showJob(long time) {
        gateway.send(entry(YARD, time, foreign(time), put("slot", "job")), end(time));
    }
}
