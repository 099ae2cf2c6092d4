package dev.hawser.server.gateway;

import static dev.hawser.server.gateway.Scene.add;
import static dev.hawser.server.gateway.Scene.filler;
import static dev.hawser.server.gateway.Scene.set;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.peers.ToGroup;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a gateway does while its loop for copies does not get round to its work. */
class CopiesLoopTest {
    private final Scene scene = new Scene(
            GatewaySettings.DEFAULT.withTail(Micros.ofSeconds(2), 100_000).withTailBudget(100_000));
    private final ShareEntry yard = scene.yard;

    @Test
    void framesAndOpensDoNotWaitForAFold() {
        ScriptedProcess watcher = scene.process(yard);
        scene.copies.hold();
        for (long n = 1; n <= 5; n++) {
            scene.first.commit(yard, add("n", 1));
            scene.runMillis(20);
            assertThat(watcher.counters(yard)).isEqualTo(Map.of("n", n));
            scene.runMillis(4_000);
        }
        assertThat(scene.report().tailBytes()).isPositive();
        assertThat(scene.process(yard).counters(yard)).isEqualTo(Map.of("n", 5L));

        scene.copies.release();
        scene.runMillis(2_000);
        assertThat(scene.report().tailBytes()).isZero();
        assertThat(scene.process(yard).counters(yard)).isEqualTo(Map.of("n", 5L));
    }

    @Test
    void theHubFoldsATailItselfThatOutgrowsItsLimitAndNoEntryIsFoldedTwice() {
        scene.process(yard);
        scene.copies.hold();
        for (int i = 0; i < 100; i++) {
            scene.first.commit(yard, filler("large", 30_000), add("n", 1));
            scene.runMillis(100);
            assertThat(scene.report().tailBytes()).isLessThan(400_000);
        }

        scene.copies.release();
        scene.runMillis(5_000);
        assertThat(scene.process(yard).counters(yard)).containsEntry("n", 100L);
    }

    @Test
    void aChunkThatWaitsToBeLoadedHoldsUpNoFrameAndIsNotAskedForAgain() {
        ScriptedProcess watcher = scene.process(scene.gate);
        scene.first.commit(yard, set("a", 1));
        scene.first.take(ToGroup.AskCopy.class);
        ScriptedProcess opener = scene.process();
        scene.copies.hold();
        opener.askToOpen(yard);
        scene.runMillis(3_000);
        scene.first.commit(scene.gate, set("b", 2));
        scene.runMillis(20);

        assertThat(watcher.counters(scene.gate)).isEqualTo(Map.of("b", 2L));
        assertThat(opener.take(ToProcess.Opened.class)).isEmpty();
        assertThat(scene.first.take(ToGroup.AskCopy.class)).hasSize(1);

        scene.copies.release();
        scene.runMillis(200);
        assertThat(opener.counters(yard)).isEqualTo(Map.of("a", 1L));
    }

    @Test
    void aChunkOfAFormerLeaderIsForgottenOnceItIsLoaded() {
        scene.first.commit(yard, set("a", 1));
        ScriptedProcess opener = scene.process();
        scene.copies.hold();
        opener.askToOpen(yard);
        scene.runMillis(20);
        scene.first.servingCopies = false;
        scene.first.failOver();
        scene.runMillis(20);

        scene.copies.release();
        scene.runMillis(200);
        assertThat(opener.take(ToProcess.Opened.class)).isEmpty();

        scene.first.servingCopies = true;
        scene.runMillis(1_000);
        assertThat(opener.counters(yard)).isEqualTo(Map.of("a", 1L));
    }
}
