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
import org.junit.jupiter.api.Test;

class CopiesTest {
    private final ManualLoop loop = new ManualLoop();
    private final GroupContext context = new LoneServer().contextOn(loop);
    private final List<ToHub> answers = new ArrayList<>();
    private final ScriptedGroup group = new ScriptedGroup();

    CopiesTest() {
        context.courier().open(Mailbox.Kind.HUB, 0, ToHub::read, (from, answer) -> answers.add(answer));
    }

    @Test
    void copiesThatAHubHasAbandonedKeepNoneFromBeginningOrGoingOn() {
        for (int slot = 0; slot < 600; slot++) {
            group.commit(group.attempt(ScriptedGroup.put(Key.of(slot + "x".repeat(900)))));
        }
        var copies = new Copies(context, group.state(), new FeedTail(1 << 10), 1);

        for (int copy = 1; copy <= 300; copy++) {
            assertAnswered(copies, copy, 0);
        }

        assertAnswered(copies, 299, 1);
        assertAnswered(copies, 300, 1);
    }

    private void assertAnswered(Copies copies, long copy, int chunk) {
        answers.clear();
        copies.onAsk(LoneServer.ID, new ToGroup.AskCopy(copy, SHARE, 0, 0, chunk, ToGroup.AskCopy.Extent.OBJECTS));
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

        new Copies(context, group.state(), new FeedTail(1 << 10), 1)
                .onAsk(LoneServer.ID, new ToGroup.AskCopy(7, SHARE, 0, 0, 0, ToGroup.AskCopy.Extent.OBJECTS));
        loop.passMillis(10);

        assertThat(answers).containsExactly(new ToHub.NoCopy(context.group(), SHARE));
    }
}
