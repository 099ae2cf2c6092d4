package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.checker.history.Fate;
import dev.hawser.checker.history.ListId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.simulation.cluster.Forgery;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.workload.Job;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Stories in which a message arrives at the one moment when it could do harm, which random seeds do not hit. */
class LateMessagesTest {
    /** Each run of a gateway numbers its rounds from a random start, so several runs leave both higher and lower ones. */
    private static final int RESTARTS = 6;

    @Test
    void answersToAGatewaysEarlierRunsDoNotLetAShareOpenWithoutAConfirmedCommit() {
        var story = new Scenario(Shape.plain(3, 3, 1).withGatewaysOnStores());
        SimulatedServer restarted = story.cluster.server(3);
        SimulatedClient writer = connectTo(story, story.cluster.server(1));
        List<Runnable> answers = keepAnswersTo(story, restarted);

        for (int run = 0; run < RESTARTS; run++) {
            List<Runnable> earlierAnswers = List.copyOf(answers);
            restarted.kill();
            restarted.start();
            story.cluster.awaitReady();
            // While this process is there, the gateway keeps a copy of the share, which is about to fall behind.
            SimulatedClient holder = connectTo(story, restarted);
            Runnable mend = Wiretap.lose(story.cluster, (to, message) -> isHubOf(restarted, to));
            ListId list = story.newLists(story.shares).get(0);
            story.append(writer, List.of(list));

            earlierAnswers.forEach(Runnable::run);
            SimulatedClient reader = story.cluster.newClient(0, List.of(restarted));
            var lengthOnOpening = reader.open(story.shares).thenApply(shares -> story.length(reader, list));
            story.passMillis(200);
            mend.run();

            assertThat(story.await(lengthOnOpening)).isEqualTo(1);
            holder.hawser().close();
            reader.hawser().close();
        }
        story.recoverAndJudge(writer);
    }

    @Test
    void answersToAGatewaysEarlierRunsDoNotMakeItReadyWhileItHearsNoGroup() {
        var story = new Scenario(3, 3, 1);
        SimulatedServer gateway = story.gateway();
        List<Runnable> answers = keepAnswersTo(story, gateway);
        story.passMillis(500);

        for (int run = 0; run < RESTARTS; run++) {
            List<Runnable> earlierAnswers = List.copyOf(answers);
            assertThat(earlierAnswers).isNotEmpty();
            Runnable mend = Wiretap.lose(story.cluster, (to, message) -> isHubOf(gateway, to));
            gateway.kill();
            gateway.start();
            story.passMillis(500);

            earlierAnswers.forEach(Runnable::run);

            assertThat(story.cluster.timeline().runUntil(gateway::isReady, Micros.ofSeconds(1)))
                    .as("the gateway says that it is ready")
                    .isFalse();
            mend.run();
            story.cluster.awaitReady();
        }
    }

    @Test
    void guardsThatHeldOneAfterTheOtherButNeverTogetherDoNotPassAReadOnlyAttempt() {
        var story = new Scenario(3, 3, 2);
        SimulatedClient keeper = story.connect();
        Forgery asker = story.await(keeper.prepareForgery(story.shares));
        giveTheOnlyTokenTo(story, keeper, "share0");
        int lateGroup = story.stage.groupOf("share1");
        Runnable mend = Wiretap.lose(
                story.cluster, (to, message) -> message instanceof ToGroup.Check && to.number() == lateGroup);

        var verdict = asker.require(
                keeper.hawser().newTransactionId(), keeper.hawser().snapshot().time(), "tokens", 1);
        story.passMillis(50);
        giveTheOnlyTokenTo(story, keeper, "share1");
        assertThat(verdict)
                .as("the first group has found the token, and the second has yet to look")
                .isNotDone();
        mend.run();

        assertThat(story.await(verdict)).isInstanceOf(ToProcess.Denied.class);
    }

    @Test
    void aNewLeaderCommitsNothingAtATimeThatItsPredecessorHasPledged() {
        var story = new Scenario(1, 1, 1);
        SimulatedServer store = story.leaderOf("share0");
        SimulatedClient sender = story.connect();
        SimulatedClient watcher = story.connect();
        List<ListId> lists = story.newLists(story.shares);
        // The attempt leaves before the pledge, so it tells nobody how far the old leader's clock had got.
        List<Runnable> parts = Wiretap.keep(story.cluster, (to, message) -> message instanceof ToGroup.Validate);
        Runnable mendParts = Wiretap.lose(story.cluster, (to, message) -> message instanceof ToGroup.Validate);
        Job job = story.startAppending(sender, lists);
        story.passMillis(10);
        Runnable deliverPart = parts.get(0);

        long pledged = pledgeFarAheadAndLosePower(story, store);
        story.passMillis(300);
        assertThat(watcher.hawser().snapshot().time()).isEqualTo(pledged);

        // Having lost its clock, and hearing no other, the server takes the time from its log.
        Runnable mendPath = story.cluster
                .network()
                .partition(store.host()::equals, story.gateway().host()::equals);
        store.start();
        for (int millis = 0; millis < 1_000; millis++) {
            deliverPart.run();
            story.passMillis(1);
        }
        mendPath.run();
        mendParts.run();
        story.recoverAndJudge(sender, watcher);

        assertThat(job.fate()).isEqualTo(Fate.COMMITTED);
        assertThat(job.time()).isGreaterThan(pledged);
    }

    /** Makes the leader's clock race, so that each batch is stamped long before it is applied, and returns the pledge. */
    private static long pledgeFarAheadAndLosePower(Scenario story, SimulatedServer leader) {
        long[] pledged = {0};
        Runnable stopTapping = story.cluster.meshes().tap((from, to, parcel) -> {
            for (var message : Wiretap.unpack(to, parcel)) {
                if (message instanceof ToHub.Feed feed) {
                    pledged[0] = feed.closed().last();
                    leader.cutPower();
                }
            }
            return true;
        });
        while (leader.isUp()) {
            story.cluster.jumpClock(leader.process(), Micros.ofMillis(5));
            story.cluster.timeline().runFor(20);
        }
        stopTapping.run();
        return pledged[0];
    }

    private static void giveTheOnlyTokenTo(Scenario story, SimulatedClient keeper, String owner) {
        var outcome = story.await(keeper.hawser().runAsync(tx -> {
            for (String share : story.shares) {
                keeper.share(share).counter("tokens").set(tx, share.equals(owner) ? 1 : 0);
            }
        }));
        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
    }

    private static List<Runnable> keepAnswersTo(Scenario story, SimulatedServer gateway) {
        return Wiretap.keep(story.cluster, (to, message) -> isHubOf(gateway, to) && message instanceof ToHub.Latest);
    }

    private static boolean isHubOf(SimulatedServer gateway, Mailbox mailbox) {
        return mailbox.server() == gateway.id() && mailbox.kind() == Mailbox.Kind.HUB;
    }

    private static SimulatedClient connectTo(Scenario story, SimulatedServer gateway) {
        SimulatedClient client = story.cluster.newClient(0, List.of(gateway));
        story.await(client.open(story.shares));
        return client;
    }
}
