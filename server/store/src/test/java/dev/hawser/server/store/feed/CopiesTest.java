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
    @Test
    void aHubThatAsksForADeletedShareIsToldSoAndGetsNoEmptyCopy() {
        var loop = new ManualLoop();
        GroupContext context = new LoneServer().contextOn(loop);
        List<ToHub> answers = new ArrayList<>();
        context.courier().open(Mailbox.Kind.HUB, 0, ToHub::read, (from, answer) -> answers.add(answer));
        var group = new ScriptedGroup();
        group.commit(group.attempt(ScriptedGroup.put(Key.of("slot"))));
        group.apply(new Command.Delete(SHARE, IdRanges.NONE));

        new Copies(context, group.state(), new FeedTail(1 << 10), 1)
                .onAsk(LoneServer.ID, new ToGroup.AskCopy(7, SHARE, 0, 0, 0, ToGroup.AskCopy.Extent.OBJECTS));
        loop.passMillis(10);

        assertThat(answers).containsExactly(new ToHub.NoCopy(context.group(), SHARE));
    }
}
