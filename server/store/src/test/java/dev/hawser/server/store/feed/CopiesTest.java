package dev.hawser.server.store.feed;

import static dev.hawser.server.store.safety.ScriptedGroup.SHARE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.shares.IdRanges;
import dev.hawser.server.store.GroupContext;
import dev.hawser.server.store.LoneServer;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.safety.ScriptedGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopiesTest {
    private final ManualLoop loop = new ManualLoop();
    private final GroupContext context = new LoneServer().contextOn(loop);
    private final List<ToHub> answers = new ArrayList<>();
    private final ScriptedGroup group = new ScriptedGroup();
    private Consumer<ToHub> hub = answers::add;

    CopiesTest() {
        context.courier().open(Mailbox.Kind.HUB, 0, ToHub::read, (from, answer) -> hub.accept(answer));
    }

    @Test
    void copiesThatAHubHasAbandonedKeepNoneFromBeginningOrGoingOn() {
        for (int slot = 0; slot < 600; slot++) {
            group.commit(group.attempt(ScriptedGroup.put(Key.of(slot + "x".repeat(900)))));
        }
        var copies = new Copies(context, group.state(), new FeedTail(1 << 10), 1, () -> false);

        for (int copy = 1; copy <= 300; copy++) {
            assertAnswered(copies, copy, 0);
        }

        assertAnswered(copies, 299, 1);
        assertAnswered(copies, 300, 1);
    }

    /** Forty copies are asked for, each again as soon as a chunk has arrived. That many could take 5 MB in each round trip. */
    @ParameterizedTest
    @CsvSource({"false, 5, 150, 220", "false, 100, 28, 38", "true, 5, 28, 38"})
    void aBusyReplicaGivesCopiesAsFastAsAWindowAllowsUnlessItIsACrowdedLeader(
            boolean isCrowded, int roundTripMillis, int leastMegabytesPerSecond, int mostMegabytesPerSecond) {
        for (int slot = 0; slot < 4_000; slot++) {
            group.commit(group.attempt(ScriptedGroup.put(Key.of(slot + "x".repeat(900)))));
        }
        var copies = new Copies(context, group.state(), new FeedTail(1 << 10), 1, () -> isCrowded);
        copies.onFed(1 << 20);
        copies.tick();
        hub = answer -> {
            var got = (ToHub.CopyChunk) answer;
            loop.schedule(1_000L * roundTripMillis, () -> ask(copies, got.copy(), got.chunk() + 1));
        };

        for (int copy = 1; copy <= 40; copy++) {
            ask(copies, copy, 0);
        }
        loop.passMillis(500);

        assertThat((int) (copies.takeServedBytes() / 500_000))
                .isBetween(leastMegabytesPerSecond, mostMegabytesPerSecond);
    }

    private static void ask(Copies copies, long copy, int chunk) {
        copies.onAsk(LoneServer.ID, new ToGroup.AskCopy(copy, SHARE, 0, 0, chunk, ToGroup.AskCopy.Extent.OBJECTS));
    }

    private void assertAnswered(Copies copies, long copy, int chunk) {
        answers.clear();
        ask(copies, copy, chunk);
        loop.passMillis(10);

        assertThat(answers)
                .as("the answers for chunk %d of copy %d", chunk, copy)
                .singleElement()
                .matches(answer -> answer instanceof ToHub.CopyChunk got && got.chunk() == chunk && !got.last());
    }

    @Test
    void aHubThatAsksForADeletedShareIsToldSoAndGetsNoEmptyCopy() {
        group.commit(group.attempt(ScriptedGroup.put(Key.of("slot"))));
        group.apply(new Command.Delete(SHARE, IdRanges.NONE));

        new Copies(context, group.state(), new FeedTail(1 << 10), 1, () -> false)
                .onAsk(LoneServer.ID, new ToGroup.AskCopy(7, SHARE, 0, 0, 0, ToGroup.AskCopy.Extent.OBJECTS));
        loop.passMillis(10);

        assertThat(answers).containsExactly(new ToHub.NoCopy(context.group(), SHARE));
    }
}
