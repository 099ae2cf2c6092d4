package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.TransactionOptions;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.wire.ToGateway;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The gateway answers, but the view has stood still for two seconds, as when the group of one open share is down. */
class StandingViewTest extends ClientStory {
    private final List<CompletableFuture<? extends Outcome<?>>> calls = new ArrayList<>();

    @BeforeEach
    void standStill() {
        loop.passMillis(2_000);
    }

    @Test
    void onlyAFewCallsThatReadAndWriteAreSentAndTheOthersRunOnTheViewThatEndsIt() {
        startRewrites(100);
        assertThat(gateway.takeAll(ToGateway.Submit.class)).hasSize(4);

        gateway.send(end(200));

        assertThat(gateway.takeAll(ToGateway.Submit.class))
                .hasSize(96)
                .allMatch(submit -> submit.attempt().snapshot() == 200);
    }

    @Test
    void callsThatNeedNoFreshViewAreNotHeldBack() {
        startRewrites(100);
        gateway.takeAll(ToGateway.Submit.class);

        client.runAsync(tx -> write(tx, "berth", "blind", "x"));
        client.transactAsync(tx -> read(tx, "berth", "slot"));
        client.runAsync(
                TransactionOptions.DEFAULT.untilDurable(), tx -> write(tx, "berth", "a", read(tx, "berth", "a")));

        assertThat(gateway.takeAll(ToGateway.Submit.class)).hasSize(3);
    }

    @Test
    void aLoserAsksForItsTurnOnlyOnceTheViewMovesAndKeepsItsRank() {
        rewriteSlot("!");
        deny(submitted(), Denial.Reason.CONFLICT, 7);
        loop.passMillis(3_000);
        assertThat(gateway.takeAll(ToGateway.AskTurn.class)).isEmpty();

        gateway.send(end(200));

        assertThat(gateway.take(ToGateway.AskTurn.class).rank()).isEqualTo(7);
    }

    @Test
    void aLongStandstillLeavesNoPileOfCallsToWorkOff() {
        for (int step = 0; step < 800; step++) {
            startRewrites(5);
            loop.passMillis(10);
        }

        assertThat(calls).filteredOn(call -> !call.isDone()).hasSizeLessThan(50);
        assertThat(calls)
                .filteredOn(CompletableFuture::isDone)
                .allMatch(call -> isRefused(call, RefusalReason.STALE_VIEW));

        gateway.send(end(200));
        gateway.takeAll(ToGateway.Submit.class);
        startRewrites(100);
        assertThat(gateway.takeAll(ToGateway.Submit.class)).hasSize(100);
    }

    @Test
    void noFurtherBodiesRunOnceAThousandCallsWaitForTheView() {
        int[] runs = {0};
        for (int i = 0; i < 3_000; i++) {
            String key = "key" + i;
            calls.add(client.runAsync(tx -> write(tx, "yard", key, read(tx, "yard", key) + runs[0]++)));
            loop.settle();
        }
        assertThat(runs[0]).isLessThan(1_100);

        gateway.send(end(200));

        assertThat(gateway.takeAll(ToGateway.Submit.class)).hasSize(3_000);
    }

    @Test
    void thoseThatWaitAreRefusedOnceTheirShareIsKnownToBeDown() {
        startRewrites(100);
        gateway.unavailable = List.of(YARD);
        loop.passMillis(400);

        assertThat(calls.subList(4, 100)).allMatch(call -> isRefused(call, RefusalReason.UNAVAILABLE));
    }

    private void startRewrites(int count) {
        for (int i = 0; i < count; i++) {
            String key = "key" + calls.size();
            calls.add(client.runAsync(tx -> write(tx, "yard", key, read(tx, "yard", key) + "!")));
            loop.settle();
        }
    }

    private static boolean isRefused(CompletableFuture<? extends Outcome<?>> call, RefusalReason reason) {
        return call.getNow(null) instanceof Outcome.Refused<?> refused && refused.reason() == reason;
    }
}
