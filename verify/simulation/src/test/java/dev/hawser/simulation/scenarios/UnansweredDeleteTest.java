package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A delete is ordered, and then confirmed with the ticket that the gateway answers. The answers are cut off after either step. */
class UnansweredDeleteTest {
    private final Scenario story = new Scenario(3, 3, 2);
    private final SimulatedClient caller = story.connect("share0");
    private final SimulatedClient other = story.connect("call");

    @Test
    void aDeleteThatLacksItsTicketDeletesNothingUntilItGetsOne() {
        var deleting = caller.hawser().deleteAsync("call", story.idOf("call"));
        Runnable mend = cutAnswersAfter(ToGateway.Delete.class);
        story.passMillis(4_000);
        assertThat(other.share("call").isDeleted()).isFalse();

        mend.run();

        assertThat(story.await(deleting)).isTrue();
        story.passMillis(1_000);
        assertThat(other.share("call").isDeleted()).isTrue();
    }

    @Test
    void oneThatHasBeenConfirmedTakesEffectUnheardAndItsRepeatSparesALaterShare() {
        var deleting = caller.hawser().deleteAsync("call", story.idOf("call"));
        Runnable mend = cutAnswersAfter(ToGateway.Confirm.class);
        story.passMillis(2_000);
        assertThat(other.share("call").isDeleted()).isTrue();
        SimulatedClient creator = story.connect("call");
        assertThat(deleting).isNotDone();

        mend.run();

        assertThat(story.await(deleting)).isTrue();
        story.passMillis(1_000);
        assertThat(creator.share("call").isDeleted()).isFalse();
    }

    private Runnable cutAnswersAfter(Class<? extends ToGateway> request) {
        var cut = new CompletableFuture<Runnable>();
        story.cluster.links().addTap((from, to, fromProcess, bytes) -> {
            if (!cut.isDone() && Wiretap.unpack(fromProcess, bytes).stream().anyMatch(request::isInstance)) {
                cut.complete(story.cluster.network().cut(SimulatedServer::isServer, caller.name()::equals));
            }
        });
        return story.await(cut);
    }
}
