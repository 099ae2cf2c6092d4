package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Outcome;
import dev.hawser.Resolution;
import dev.hawser.SharedMap;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.client.HawserClient;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.Json;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** One follower confirms a commit that neither other replica has applied. Every kind of request that begins then must find it. */
class RequestsAheadOfTheLeaderTest {
    record Box(String number) {}

    enum Site {
        LEADER,
        FOLLOWER_AHEAD,
        FOLLOWER_BEHIND
    }

    enum Ending {
        LEADER_CATCHES_UP,
        LEADER_DIES,
        FOLLOWER_AHEAD_DIES
    }

    private static final Box MOVED = new Box("moved");

    private final Scenario story =
            new Scenario(Shapes.of(Shape.plain(3, 3, 1).withGatewaysOnStores(), 1, 500, Shapes.alwaysCrowded()));
    private final SimulatedServer leader = story.leaderOf("share0");
    private final List<SimulatedServer> followers = story.cluster.stores().stream()
            .filter(store -> !store.equals(leader))
            .toList();
    private final List<Runnable> heldBack = new ArrayList<>();

    static Stream<Arguments> everyCase() {
        return Stream.of(Site.values())
                .flatMap(site -> Stream.of(Ending.values()).map(ending -> Arguments.of(site, ending)));
    }

    @ParameterizedTest
    @MethodSource("everyCase")
    void eachFindsTheCommit(Site site, Ending ending) {
        var writer = new Writer(story, story.shares, List.of(followers.get(0)));
        List<SimulatedServer> gateway = List.of(site == Site.LEADER ? leader : followers.get(site.ordinal() - 1));
        SimulatedClient reader = story.cluster.connect(story.cluster.newClient(0, gateway), story.shares);
        SimulatedClient remote = story.cluster.connect(story.cluster.newClient(0, gateway), List.of());
        SimulatedClient opener = story.cluster.connect(story.cluster.newClient(0, gateway), List.of());
        SharedMap<String, Box> written = writer.share("share0").map("slots", Box.class);
        SharedMap<String, Box> open = reader.share("share0").map("slots", Box.class);
        SharedMap<String, Box> unopened =
                story.await(remote.findRemote("share0")).map("slots", Box.class);
        var index = new IndexDefinition("numbers", "share0", "slots", "number", false);
        story.await(writer.client.hawser().adminAsync("create-index", Json.write(index)));
        writer.repeat("crowd", tx -> writer.rewrite(tx, "share0", "crowd"));
        story.passMillis(1_000);
        writer.stop();
        story.passMillis(20);
        TransactionId id = writer.client.hawser().newTransactionId();
        Runnable mend = holdBackReplication();

        long time = timeOf(story.await(writer.client
                .hawser()
                .runAsync(TransactionOptions.DEFAULT.withId(id), tx -> written.put(tx, "slot", MOVED))));

        assertThat(story.leaderOf("share0")).isEqualTo(leader);
        HawserClient near = reader.hawser();
        HawserClient far = remote.hawser();
        Map<String, CompletableFuture<Boolean>> finds = new TreeMap<>();
        finds.put("read", near.transactAsync(tx -> open.get(tx, "slot")).thenApply(done -> saw(done, time)));
        finds.put(
                "read-unopened",
                far.transactAsync(tx -> unopened.get(tx, "slot")).thenApply(done -> saw(done, time)));
        finds.put(
                "read-another", near.transactAsync(tx -> open.get(tx, "never")).thenApply(done -> timeOf(done) > time));
        finds.put(
                "read-after-token",
                near.transactAsync(TransactionOptions.DEFAULT.after(time), tx -> open.get(tx, "slot"))
                        .thenApply(done -> saw(done, time)));
        finds.put(
                "read-and-write",
                near.transactAsync(tx -> {
                            open.put(tx, "other", new Box("other"));
                            return open.get(tx, "slot");
                        })
                        .thenApply(done -> saw(done, time)));
        finds.put(
                "blind-write",
                far.runAsync(tx -> unopened.put(tx, "blind", new Box("blind"))).thenApply(done -> timeOf(done) > time));
        finds.put(
                "guard",
                far.runAsync(tx -> {
                            unopened.onlyIfVersion(tx, "slot", null);
                            unopened.put(tx, "guarded", new Box("guarded"));
                        })
                        .thenApply(Outcome.Aborted.class::isInstance));
        finds.put("fetch", far.fetchAsync(read -> MOVED.equals(unopened.get(read, "slot"))));
        finds.put("find", far.findAsync("numbers", MOVED.number()).thenApply(matches -> matches.size() == 1));
        finds.put(
                "resolve",
                far.resolveAsync(id).thenApply(found -> found instanceof Resolution.Committed it && it.time() == time));
        finds.put(
                "open",
                opener.open(List.of("share0"))
                        .thenApply(shares -> MOVED.equals(shares.get(0)
                                .map("slots", Box.class)
                                .get(opener.hawser().snapshot(), "slot"))));
        finds.put("present", far.feeds().present("*", 0).thenApply(present -> present.latest() >= time));
        story.passMillis(15);

        mend.run();
        if (ending == Ending.LEADER_CATCHES_UP) {
            heldBack.forEach(Runnable::run);
        } else {
            SimulatedServer victim = ending == Ending.LEADER_DIES ? leader : followers.get(0);
            victim.cutPower();
            story.passMillis(1_000);
            victim.start();
        }
        finds.values().removeIf(story::await);
        assertThat(finds.keySet()).as("the requests that missed it").isEmpty();
    }

    /** From the next attempt on, the leader hears no follower, and the second follower hears no leader. */
    private Runnable holdBackReplication() {
        var hasAttempt = new AtomicBoolean();
        return story.cluster.meshes().tap((from, to, parcel) -> {
            if (Wiretap.unpack(to, parcel).stream().anyMatch(ToGroup.Validate.class::isInstance)) {
                hasAttempt.set(true);
            }
            boolean passes = !hasAttempt.get()
                    || to.kind() != Mailbox.Kind.RAFT
                    || to.number() != 1
                    || to.server() == followers.get(0).id();
            if (!passes) {
                heldBack.add(() -> story.cluster.meshes().deliverLate(from, to, parcel));
            }
            return passes;
        });
    }

    private static boolean saw(Outcome<?> outcome, long time) {
        return timeOf(outcome) > time && MOVED.equals(((Outcome.Committed<?>) outcome).value());
    }

    private static long timeOf(Outcome<?> outcome) {
        return ((Outcome.Committed<?>) outcome).time();
    }
}
