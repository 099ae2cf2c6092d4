package dev.hawser.server.gateway;

import static dev.hawser.server.gateway.Scene.filler;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.gateway.affinity.AffinitySettings;
import dev.hawser.server.gateway.affinity.GatewayLoad;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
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

    /** Slow chunks show that the replica or its link is full, and many hubs with eight each would then never end a copy. */
    @ParameterizedTest
    @CsvSource({"16, 5, 2", "400, 5, 8", "400, 80, 2"})
    void aLongQueueOfSharesIsCopiedSeveralAtATimeIfChunksComeQuickly(int shares, int chunkMillis, int atOnce) {
        ShareEntry[] all = newShares(shares);
        for (ShareEntry share : all) {
            scene.first.commit(
                    share,
                    IntStream.range(0, 20)
                            .mapToObj(key -> filler("k" + key, 200))
                            .toArray(Change[]::new));
        }
        Set<Long> underWay = new HashSet<>();
        var counts = new IntSummaryStatistics();
        scene.network = message -> {
            if (!(message instanceof ToHub.CopyChunk chunk)) {
                return List.of(0L);
            }
            if (chunk.last()) {
                underWay.remove(chunk.copy());
            } else {
                underWay.add(chunk.copy());
            }
            counts.accept(underWay.size());
            return List.of(Micros.ofMillis(chunkMillis));
        };

        scene.process().askToOpen(all);
        scene.runMillis(100L * chunkMillis);

        assertThat(counts.getMax()).isEqualTo(atOnce);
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
