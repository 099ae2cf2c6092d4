package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.wire.Message;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.replication.ReplicationSettings;
import dev.hawser.replication.message.Envelope;
import dev.hawser.replication.message.Message.Synced;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToLane;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.scenarios.Scenario.Sending;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A crowded group's followers know of a commit before their leader does, and pass on the votes that came with its batch. */
class VotesAheadTest {
    private static final int NEWEST = Versions.CLUSTER.newest();

    @Test
    void gatewaysGetTheirVotesThoughTheLeaderHearsNoAcknowledgement() {
        var crowd = new Crowd(3, NEWEST);
        crowd.story
                .cluster
                .meshes()
                .tap((from, to, parcel) ->
                        !crowd.isAcknowledgement(to) || crowd.votesSentAhead().isEmpty());
        crowd.story.passMillis(20);

        assertThat(crowd.votesSentAhead()).isNotEmpty().isSubsetOf(crowd.votes());
    }

    @Test
    void eachVoteIsSentOnce() {
        var crowd = new Crowd(3, NEWEST);
        crowd.story.passMillis(100);

        assertThat(crowd.votesSentAhead()).isNotEmpty();
        assertThat(crowd.votes()).doesNotHaveDuplicates();
    }

    @Test
    void votesThatWentAheadOfALostBatchAreNeverPassedOn() {
        var crowd = new Crowd(3, NEWEST);
        crowd.story.cluster.meshes().tap((from, to, parcel) -> from != crowd.leader || to.kind() != Mailbox.Kind.RAFT);
        crowd.story.passMillis(1_000);

        assertThat(crowd.story.leaderOf("share0").id()).isNotEqualTo(crowd.leader);
        assertThat(crowd.votes()).isNotEmpty().doesNotContainAnyElementsOf(crowd.votesSentAhead());
        crowd.finish();
    }

    @Test
    void aVoteOfAnotherEraOrOfAnEarlierSetOfStoresIsNotPassedOn() {
        var crowd = new Crowd(3, NEWEST);
        crowd.story.passMillis(20);
        Sending seen = crowd.of(ToGroup.PassAhead.class).findFirst().orElseThrow();
        var ahead = (ToGroup.PassAhead) seen.message();
        crowd.finish();

        assertThat(crowd.isPassedOn(seen, ahead.era(), ahead.storeSet())).isTrue();
        assertThat(crowd.isPassedOn(seen, ahead.era() + 1, ahead.storeSet())).isFalse();
        crowd.story.await(crowd.writers.get(0).client.hawser().adminAsync("grow", Json.write(Order.forGroups(2))));
        assertThat(crowd.isPassedOn(seen, ahead.era(), ahead.storeSet())).isFalse();
        assertThat(crowd.isPassedOn(seen, ahead.era(), Integer.MAX_VALUE)).isTrue();
    }

    @Test
    void aLeaderAnswersAHubThatIsAheadOfItWithoutBeingAskedAgain() {
        var crowd = new Crowd(3, NEWEST);
        crowd.story.cluster.meshes().tap((from, to, parcel) -> {
            if (crowd.isAcknowledgement(to)) {
                crowd.story
                        .cluster
                        .timeline()
                        .after(15_000, () -> crowd.story.cluster.meshes().deliverLate(from, to, parcel));
            }
            return !crowd.isAcknowledgement(to);
        });

        crowd.story.await(crowd.writers.get(0).client.open(List.of("another")));

        assertThat(crowd.of(ToGroup.AskCopy.class)).hasSize(1);
    }

    @Test
    void withFiveVotersTheVotesWaitForTheLeadersNotice() {
        var crowd = new Crowd(5, NEWEST);
        crowd.story.passMillis(100);
        crowd.finish();

        assertThat(crowd.words).isZero();
        assertThat(crowd.votesSentAhead()).isNotEmpty().isSubsetOf(crowd.votes());
    }

    @Test
    void aClusterOfVersion10GetsNeitherWordsNorVotesAhead() {
        var crowd = new Crowd(3, Versions.CLUSTER.oldest());
        crowd.story.passMillis(100);

        assertThat(crowd.words).isZero();
        assertThat(crowd.of(ToGroup.PassAhead.class)).isEmpty();
        assertThat(crowd.of(ToGroup.PassOn.class)).isNotEmpty();
    }

    /** Six gateways beside the stores, each with a process that keeps six commits in flight. */
    private static final class Crowd {
        final Scenario story;
        final List<Writer> writers = new ArrayList<>();
        final int leader;
        int words;
        private final List<Sending> sent = new ArrayList<>();

        Crowd(int voters, int version) {
            story = new Scenario(Shape.plain(voters, voters, 1).with(ReplicationSettings.defaults()), 1, version);
            while (story.cluster.gateways().size() < 6) {
                SimulatedServer gateway = story.cluster.addServer(false, true);
                gateway.install(new Versions(Versions.CLUSTER.oldest(), version));
                gateway.start();
            }
            story.cluster.awaitReady();
            story.cluster.gateways().forEach(gateway -> writers.add(new Writer(story, story.shares, List.of(gateway))));
            leader = story.leaderOf("share0").id();
            for (Writer writer : writers) {
                for (int count = 0; count < 6; count++) {
                    String name = writers.indexOf(writer) + "-" + count;
                    writer.repeat("crowd", tx -> writer.rewrite(tx, "share0", name));
                }
            }
            story.passMillis(500);
            story.cluster.meshes().tap((from, to, parcel) -> {
                words += to.kind() == Mailbox.Kind.RAFT
                                && Envelope.decode(parcel).message() instanceof Synced
                        ? 1
                        : 0;
                Wiretap.unpack(to, parcel).forEach(message -> sent.add(new Sending(from, to, message)));
                return true;
            });
        }

        boolean isAcknowledgement(Mailbox to) {
            return to.server() == leader && to.kind() == Mailbox.Kind.RAFT;
        }

        /** Sends a follower some votes again, under other conditions. */
        boolean isPassedOn(Sending seen, long era, int storeSet) {
            var ahead = (ToGroup.PassAhead) seen.message();
            var parcel = new ByteWriter().writeLong(0);
            new ToGroup.PassAhead(
                            ahead.term(), ahead.batch(), era, storeSet, ahead.gateway(), ahead.lane(), ahead.votes())
                    .write(parcel);
            sent.clear();
            story.cluster.meshes().deliverLate(seen.from(), seen.to(), parcel.toArray());
            story.passMillis(10);
            return !votes().isEmpty();
        }

        List<Message> votes() {
            return of(ToLane.Voted.class).map(Sending::message).toList();
        }

        /** Returns those of the first leader. */
        List<Message> votesSentAhead() {
            return of(ToGroup.PassAhead.class)
                    .filter(sending -> sending.from() == leader)
                    .flatMap(sending -> {
                        Slice votes = ((ToGroup.PassAhead) sending.message()).votes();
                        var parcel =
                                new ByteWriter().writeLong(0).writeRaw(votes.array(), votes.offset(), votes.length());
                        return Wiretap.unpack(new Mailbox(leader, Mailbox.Kind.LANE, 0), parcel.toArray()).stream();
                    })
                    .filter(ToLane.Voted.class::isInstance)
                    .toList();
        }

        Stream<Sending> of(Class<? extends Message> kind) {
            return sent.stream().filter(sending -> kind.isInstance(sending.message()));
        }

        void finish() {
            writers.forEach(Writer::stop);
            story.cluster.await(() -> writers.stream().allMatch(Writer::isIdle), 5_000_000, () -> "the writers finish");
        }
    }
}
