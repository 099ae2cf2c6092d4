package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A gateway asks a distant process to move, and the next is ready just while an attempt with little time left is on its way. */
class AnswerDuringAMoveTest {
    private static final TransactionOptions HASTY = TransactionOptions.DEFAULT.withDeadline(Duration.ofMillis(300));

    private final Scenario story = new Scenario(Shape.plain(3, 3, 2).withGatewaysOnStores());
    private final Writers crowd = new Writers(story, 24);
    private final SimulatedServer gateway = story.cluster.gateways().get(2);

    @Test
    void aReferralLeavesNoOutcomeUnknown() {
        gateway.kill();
        story.passMillis(3_000);
        moveAway();
        gateway.start();

        commitsAndThenMovesAfter(ToProcess.Referral.class);
    }

    @Test
    void aPlannedStopLeavesNoOutcomeUnknown() {
        moveAway();
        story.passMillis(5_000);
        story.cluster.timeline().after(1, gateway::stop);

        commitsAndThenMovesAfter(ToProcess.Closing.class);
    }

    @Test
    void aPlannedStopLeavesNoOutcomeUnknownToAProcessThatIsAlwaysInAHurry() {
        Writer writer =
                crowd.all.stream().filter(this::isAtTheGateway).findFirst().orElseThrow();
        moveAway();
        story.cluster.gateways().stream()
                .filter(other -> other != gateway)
                .forEach(other -> story.cluster.links().lengthen(other.process().host(), Micros.ofMillis(30)));
        story.passMillis(5_000);
        List<String> moved = notingMoves();
        List<CompletableFuture<? extends Outcome<?>>> calls = new ArrayList<>();

        gateway.stop();
        for (int i = 0; i < 500 && !moved.contains(writer.client.name()); i++) {
            calls.add(writer.client.hawser().runAsync(HASTY, tx -> {
                writer.share("share0").counter("n").add(tx, 1);
            }));
            story.passMillis(20);
        }
        story.passMillis(1_000);

        assertThat(calls).noneMatch(call -> call.getNow(null) instanceof Outcome.Unknown);
    }

    @Test
    void aPlannedStopHoldsABusyProcessBackSoBrieflyThatCallsOfSevenRoundTripsAllCommitInView() {
        assertAllCommitInViewDuringAStop(Duration.ofMillis(560));
    }

    @Test
    void aPlannedStopFailsNoCallWhoseDeadlineIsShorterThanAMove() {
        assertAllCommitInViewDuringAStop(Duration.ofMillis(160));
    }

    @Test
    void norDoesItWhileAnotherShareOfTheProcessIsUnavailable() {
        story.cluster.silenceGroup(story.stage.groupOf("share1"));

        assertAllCommitInViewDuringAStop(Duration.ofMillis(160));
    }

    @Test
    void norWhileTheProcessIsOpeningAShare() {
        assertAllCommitInViewDuringAStop(Duration.ofMillis(160), writer -> {
            Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.AskCopy);
            var unused = writer.client.open(List.of("large"));
            story.passMillis(500);
        });
    }

    @Test
    void norIfThatShareJoinsWhileTheNextSessionBegins() {
        assertAllCommitInViewDuringAStop(Duration.ofMillis(160), writer -> {
            List<Object> opens = new ArrayList<>();
            story.cluster.links().addTap((from, to, fromProcess, bytes) -> {
                boolean isCandidateReady = to.equals(writer.client.name())
                        && !from.equals(gateway.process().host())
                        && Wiretap.unpack(fromProcess, bytes).stream().anyMatch(ToProcess.Pulse.class::isInstance);
                if (isCandidateReady && opens.add(to) && opens.size() == 1) {
                    story.cluster.timeline().after(1, () -> opens.add(writer.client.open(List.of("large"))));
                }
            });
        });
    }

    @Test
    void norIfItHasThousandsOpen() {
        assertAllCommitInViewDuringAStop(Duration.ofMillis(160), writer -> {
            story.await(writer.client.open(
                    IntStream.range(0, 2_048).mapToObj(i -> "more" + i).toList()));
            story.passMillis(500);
        });
    }

    private void assertAllCommitInViewDuringAStop(Duration deadline) {
        assertAllCommitInViewDuringAStop(deadline, writer -> {});
    }

    private void assertAllCommitInViewDuringAStop(Duration deadline, Consumer<Writer> beforeTheStop) {
        Writer writer =
                crowd.all.stream().filter(this::isAtTheGateway).findFirst().orElseThrow();
        moveAway();
        story.passMillis(5_000);
        beforeTheStop.accept(writer);
        List<CompletableFuture<Outcome<Void>>> calls = new ArrayList<>();

        gateway.stop();
        for (int i = 0; i < 100; i++) {
            calls.add(writer.client.hawser().runAsync(HASTY.withDeadline(deadline), tx -> {
                writer.share("share0").counter("n").add(tx, 1);
            }));
            story.passMillis(20);
        }
        story.passMillis(1_000);

        assertThat(isAtTheGateway(writer)).isFalse();
        assertThat(calls)
                .map(call -> call.getNow(null))
                .allMatch(outcome -> outcome instanceof Outcome.Committed<?> committed && committed.inView());
    }

    @Test
    void aCallThatBeginsDuringAMoveCommitsIfItHasARoundTrip() {
        assertThat(outcomesWhileDialling(100, writer -> gateway.stop())).allMatch(Outcome.Committed.class::isInstance);
    }

    @Test
    void aCallThatBeginsAfterABreakIsNotSentTooLateForItsAnswer() {
        assertThat(outcomesWhileDialling(50, writer -> story.cluster.links().reset(writer.client.name())))
                .anyMatch(Outcome.Committed.class::isInstance)
                .filteredOn(outcome -> !(outcome instanceof Outcome.Committed))
                .isNotEmpty()
                .allMatch(outcome ->
                        outcome instanceof Outcome.Refused<?> refused && refused.reason() == RefusalReason.UNAVAILABLE);
    }

    private List<Outcome<?>> outcomesWhileDialling(int shortestMillis, Consumer<Writer> cause) {
        Writer writer =
                crowd.all.stream().filter(this::isAtTheGateway).findFirst().orElseThrow();
        moveAway();
        story.passMillis(5_000);
        List<String> moved = notingMoves();
        story.cluster.timeline().after(1, () -> cause.accept(writer));
        story.cluster.await(() -> moved.contains(writer.client.name()), Micros.ofSeconds(5), () -> "the process moves");

        List<CompletableFuture<? extends Outcome<?>>> calls = new ArrayList<>();
        for (int millis = shortestMillis; millis <= 500; millis += 25) {
            calls.add(writer.client.hawser().runAsync(HASTY.withDeadline(Duration.ofMillis(millis)), tx -> {
                writer.share("share0").counter("n").add(tx, 1);
            }));
        }
        story.passMillis(1_000);

        return calls.stream().<Outcome<?>>map(story::await).toList();
    }

    private boolean isAtTheGateway(Writer writer) {
        return story.cluster
                .links()
                .peerOf(writer.client.name())
                .orElseThrow()
                .equals(gateway.process().host());
    }

    /** Returns a list that gets each process that begins a main session from now on. */
    private List<String> notingMoves() {
        List<String> moved = new ArrayList<>();
        story.cluster.links().addTap((from, to, fromProcess, bytes) -> {
            for (var message : Wiretap.unpack(fromProcess, bytes)) {
                if (message instanceof ToGateway.Hello hello && hello.role() == ToGateway.Hello.Role.ORDINARY) {
                    moved.add(from);
                }
            }
        });
        return moved;
    }

    private void moveAway() {
        crowd.all.forEach(writer -> story.cluster.links().lengthen(writer.client.name(), Micros.ofMillis(40)));
    }

    private void commitsAndThenMovesAfter(Class<? extends ToProcess> request) {
        List<String> asked = new ArrayList<>();
        story.cluster.links().addTap((from, to, fromProcess, bytes) -> {
            if (Wiretap.unpack(fromProcess, bytes).stream().anyMatch(request::isInstance)) {
                asked.add(to);
            }
        });
        story.cluster.await(() -> !asked.isEmpty(), Micros.ofSeconds(30), () -> "a process is asked to move");
        List<String> moved = notingMoves();
        Writer writer = crowd.all.stream()
                .filter(each -> each.client.name().equals(asked.get(0)))
                .findFirst()
                .orElseThrow();

        // The request, the candidate's welcome and its pulse take 200 ms.
        var call = writer.client.hawser().runAsync(HASTY, tx -> {
            writer.thinkMillis(160);
            writer.share("share0").counter("n").add(tx, 1);
        });

        assertThat(story.await(call)).isInstanceOf(Outcome.Committed.class);
        story.passMillis(1_000);
        assertThat(moved).contains(writer.client.name());
    }
}
