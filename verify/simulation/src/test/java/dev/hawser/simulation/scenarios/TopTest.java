package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.hawser.SharedMap;
import dev.hawser.TransactionOptions;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Top;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The command {@code top} names who fills the cluster, and who loses to whom. */
class TopTest {
    private final Scenario story = new Scenario(3, 3, 2);
    private final SimulatedClient operator = story.connect();

    @Test
    void aFloodIsNamedWithinFiveSecondsAndForgottenAfterAMinute() {
        story.passMillis(3_000);
        var clerks = new Writers(story, 2).repeat("gate", (writer, tx) -> {
            writer.share("share0").counter("arrivals").add(tx, 1);
        });
        var flood = new Writers(story, 1).repeat("optimise", (writer, tx) -> {
            writer.share("share1").queue("plans", String.class).append(tx, "x".repeat(4_000));
        });
        story.passMillis(2_000);
        flood.finish();
        clerks.finish();
        story.passMillis(2_500);

        Top top = top();
        assertThat(top.senders())
                .extracting(Top.Sender::label, Top.Sender::commits)
                .startsWith(tuple("optimise", (long) flood.commits()), tuple("gate", (long) clerks.commits()));
        assertThat(top.senders().get(0).bytes()).isBetween(4_000L * flood.commits(), 4_100L * flood.commits());
        assertThat(top.shares().get(0).share()).isEqualTo("share1");
        assertThat(top.shares().get(0).growthBytes()).isBetween(4_000L * flood.commits(), 4_300L * flood.commits());
        assertThat(top.contention()).isEmpty();

        story.passMillis(61_000);
        assertThat(top().senders()).isEmpty();
        assertThat(top().shares().get(0))
                .isEqualTo(new Top.Share(
                        "share1",
                        story.stage.groupOf("share1"),
                        top.shares().get(0).bytes(),
                        0));
    }

    @Test
    void aWinnerAtAnotherGatewayIsNamedAndTheLosersOwnKeyIsNotBlamed() {
        var first = story.cluster.addServer(false, true);
        var second = story.cluster.addServer(false, true);
        first.start();
        second.start();
        story.cluster.awaitReady();
        new Writers(story, 1, List.of(first)).repeat("drive", (writer, tx) -> {
            writer.share("share0").map("cranes", Integer.class).put(tx, "QC1", writer.commits);
        });
        new Writers(story, 1, List.of(second)).repeat("plan", (writer, tx) -> {
            SharedMap<String, Integer> cranes = writer.share("share0").map("cranes", Integer.class);
            writer.share("share0").map("plans", String.class).put(tx, "mine", "at " + cranes.get(tx, "QC1"));
        });
        story.passMillis(2_000);

        assertThat(top().contention()).singleElement().satisfies(key -> {
            assertThat(key.share() + " " + key.key()).isEqualTo("share0 cranes/QC1");
            assertThat(key.losers()).extracting(Top.Rival::label).contains("plan");
            assertThat(key.winners()).extracting(Top.Rival::label).containsExactly("drive");
        });
    }

    @Test
    void aServerThatIsDownIsSaidToBeMissing() {
        SimulatedServer extra = story.cluster.addServer(false, true);
        extra.start();
        story.cluster.awaitReady();
        extra.kill();
        story.await(operator.hawser()
                .runAsync(
                        TransactionOptions.labelled("lift"),
                        tx -> operator.share("share0").counter("lifts").add(tx, 1)));

        Top top = top();
        assertThat(top.uncounted()).containsExactly(extra.id());
        assertThat(top.senders()).extracting(Top.Sender::label).contains("lift");
    }

    private Top top() {
        return Json.read(story.await(operator.hawser().adminAsync("top", "{}")), Top.class);
    }
}
