package dev.hawser.server.gateway;

import static dev.hawser.server.gateway.Scene.filler;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.gateway.affinity.AffinitySettings;
import dev.hawser.server.gateway.affinity.GatewayLoad;
import dev.hawser.server.peers.ToGroup;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DearToMoveTest {
    private static final List<String> ADDRESSES = List.of("here:1", "empty:1");

    private final Scene scene = new Scene(
            GatewaySettings.DEFAULT.withAffinity(new AffinitySettings(Micros.ofSeconds(1), 0.125, 16, 200_000)));

    @ParameterizedTest
    @CsvSource({"1000, false, false, true", "300000, false, true, false", "300000, true, true, true"})
    void aProcessWithLargeSharesIsToldSoAndIsReferredOnlyByAStore(
            int bytes, boolean isStore, boolean isDear, boolean isReferred) {
        scene.catalog.gateways = ADDRESSES;
        scene.first.commit(scene.yard, filler("a", bytes));
        for (int others = 0; others < 20; others++) {
            scene.process(scene.yard);
        }
        var process = new ScriptedProcess(scene);
        process.say(new ToGateway.Hello(ToGateway.VERSION, 0, "", 0, List.of()).speakingUpTo(Versions.CLIENT.newest()));
        process.askToOpen(scene.yard);
        scene.runMillis(100);
        process.say(new ToGateway.MayMove(ADDRESSES));

        scene.gateway.hear(List.of(
                new GatewayLoad(1, ADDRESSES.get(0), isStore, true, 42, 0),
                new GatewayLoad(2, ADDRESSES.get(1), false, true, 0, 0)));
        scene.runMillis(3_000);

        assertThat(process.takeOne(ToProcess.Fallbacks.class).dearToMove()).isEqualTo(isDear);
        assertThat(process.take(ToProcess.Referral.class)).hasSize(isReferred ? 1 : 0);
    }

    @Test
    void sharesThatAreStillBeingCopiedCountToo() {
        scene.catalog.gateways = ADDRESSES;
        scene.first.commit(scene.yard, filler("a", 150_000));
        scene.second.servingCopies = false;
        var process = new ScriptedProcess(scene);
        process.say(new ToGateway.Hello(ToGateway.VERSION, 0, "", 0, List.of()).speakingUpTo(Versions.CLIENT.newest()));
        process.askToOpen(scene.yard, scene.berth);
        scene.runMillis(100);
        process.say(new ToGateway.MayMove(ADDRESSES));
        scene.runMillis(1_000);

        assertThat(process.takeOne(ToProcess.Fallbacks.class).dearToMove()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"16, 2", "400, 8"})
    void aLongQueueOfSharesIsCopiedSeveralAtATime(int shares, int atOnce) {
        scene.first.servingCopies = false;
        scene.process().askToOpen(newShares(shares));
        scene.runMillis(100);

        assertThat(scene.first.take(ToGroup.AskCopy.class)).hasSize(atOnce);
    }

    @Test
    void aShareThatAnotherProcessWantsTooDoesNotWaitForAllTheOthers() {
        ShareEntry[] all = newShares(400);
        scene.first.servingCopies = false;
        scene.process().askToOpen(all);
        scene.runMillis(10);
        scene.process().askToOpen(all[399]);
        scene.runMillis(150);

        scene.first.servingCopies = true;
        scene.runMillis(1_000);

        assertThat(scene.first.take(ToGroup.AskCopy.class).stream()
                        .map(ToGroup.AskCopy::share)
                        .distinct()
                        .limit(10))
                .contains(all[399].id());
    }

    private ShareEntry[] newShares(int count) {
        return IntStream.range(0, count)
                .mapToObj(number -> scene.catalog.add("yard-" + number, 1))
                .toArray(ShareEntry[]::new);
    }
}
