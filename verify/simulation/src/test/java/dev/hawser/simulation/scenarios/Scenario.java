package dev.hawser.simulation.scenarios;

import dev.hawser.TransactionOptions;
import dev.hawser.checker.history.ListId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.wire.Message;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHub;
import dev.hawser.simulation.acts.Recovery;
import dev.hawser.simulation.acts.Stage;
import dev.hawser.simulation.cluster.Shape;
import dev.hawser.simulation.cluster.SimulatedClient;
import dev.hawser.simulation.cluster.SimulatedCluster;
import dev.hawser.simulation.cluster.SimulatedServer;
import dev.hawser.simulation.cluster.Wiretap;
import dev.hawser.simulation.workload.Audit;
import dev.hawser.simulation.workload.Job;
import dev.hawser.simulation.workload.Lists;
import dev.hawser.simulation.workload.Plan;
import dev.hawser.simulation.world.Dice;
import dev.hawser.simulation.world.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A healthy cluster with the shipped timings and one share in each group, and the verbs that stories are told in. */
final class Scenario {
    final SimulatedCluster cluster;
    final Stage stage;
    final Audit audit;
    final List<String> shares;
    private final Map<Integer, Integer> leaders = new HashMap<>();
    private boolean followersMayFeed;

    /** A message of the commit protocol, about to be sent. */
    record Sending(int from, Mailbox to, Message message) {
        /** Returns the leader that it is to, or else from. */
        int leader() {
            return message instanceof ToGroup.Validate ? to.server() : from;
        }
    }

    Scenario(int replicas, int stores, int groups) {
        this(Shape.plain(replicas, stores, groups));
    }

    Scenario(Shape shape) {
        this(shape, 1);
    }

    Scenario(Shape shape, long seed) {
        this(shape, seed, Versions.CLUSTER.newest());
    }

    Scenario(Shape shape, long seed, int version) {
        var dice = new Dice(seed);
        cluster = new SimulatedCluster(shape, dice.fork(), new Timeline(null));
        if (version < Versions.CLUSTER.newest()) {
            cluster.startOverAt(version);
        }
        cluster.meshes().tap((from, to, parcel) -> {
            for (Message message : Wiretap.unpack(to, parcel)) {
                followersMayFeed |= message instanceof ToHub.Crowded || message instanceof ToGroup.FedBy;
                if (message instanceof ToHub.Feed feed && !followersMayFeed) {
                    leaders.put(feed.group(), from);
                } else if (message instanceof ToHub.Latest latest && followersMayFeed) {
                    leaders.put(latest.group(), from);
                }
            }
            return true;
        });
        stage = Stage.set(cluster, shape.groups(), dice);
        audit = stage.audit();
        shares = stage.shares();
    }

    SimulatedClient connect(String... some) {
        return cluster.connect(some.length == 0 ? shares : List.of(some));
    }

    SimulatedServer leaderOf(String share) {
        return cluster.server(Objects.requireNonNull(leaders.get(stage.groupOf(share))));
    }

    /** Returns the id of the newest share of this name that a running server knows, or 0. */
    int idOf(String share) {
        return cluster.servers().stream()
                .filter(SimulatedServer::isUp)
                .flatMap(server -> Stream.ofNullable(server.catalog().share(share)))
                .mapToInt(ShareEntry::id)
                .max()
                .orElse(0);
    }

    SimulatedServer gateway() {
        return cluster.gateways().get(0);
    }

    List<ListId> newLists(List<String> in) {
        return in.stream().map(audit.lists()::fresh).toList();
    }

    Job startAppending(SimulatedClient client, List<ListId> lists) {
        return audit.start(
                client, Plan.appending(lists), TransactionOptions.DEFAULT.withDeadline(Duration.ofSeconds(3)));
    }

    Job append(SimulatedClient client, List<ListId> lists) {
        return audit.commit(client, Plan.appending(lists), Stage.RECOVERY_MICROS);
    }

    /** Counts the values in a list, in the client's newest snapshot. */
    int length(SimulatedClient client, ListId list) {
        return Lists.read(client.hawser().snapshot(), client.share(list.share()), list)
                .size();
    }

    /**
     * Does something in place of sending the commit protocol's message with this number, counted from now.
     *
     * @return completes when it has been done
     */
    CompletableFuture<Sending> atStep(int step, Consumer<Sending> action) {
        return atStep(step, Wiretap::isStepOfACommit, action);
    }

    /** Does the same, but counts other messages as steps. */
    CompletableFuture<Sending> atStep(int step, Predicate<Message> isStep, Consumer<Sending> action) {
        var reached = new CompletableFuture<Sending>();
        List<Message> seen = new ArrayList<>();
        cluster.meshes().tap((from, to, parcel) -> {
            for (Message message : Wiretap.unpack(to, parcel)) {
                if (isStep.test(message) && seen.add(message) && seen.size() == step) {
                    var sending = new Sending(from, to, message);
                    action.accept(sending);
                    return !reached.complete(sending);
                }
            }
            return true;
        });
        return reached;
    }

    /** Loses the votes that the share's group sends to other groups, or is sent by them. */
    Runnable loseBallotsOf(String share) {
        int group = stage.groupOf(share);
        return Wiretap.lose(
                cluster,
                (to, message) ->
                        message instanceof ToGroup.Ballot ballot && (ballot.group() == group || to.number() == group));
    }

    /** Loses the votes that the share's group is sent, by any way, so that only the others can decide. */
    Runnable loseBallotsTo(String share) {
        int group = stage.groupOf(share);
        return Wiretap.lose(
                cluster,
                (to, message) -> to.number() == group
                        && (message instanceof ToGroup.Ballot || message instanceof ToGroup.Detour));
    }

    <T> T await(CompletableFuture<T> future) {
        return cluster.await(future, Stage.RECOVERY_MICROS, "the story goes on");
    }

    void passMillis(long millis) {
        cluster.timeline().runFor(Micros.ofMillis(millis));
    }

    /** Restarts all servers without what they have witnessed, so that none can tell that another's disk is old. */
    void restartWithoutWitnesses() {
        cluster.servers().forEach(SimulatedServer::cutPower);
        for (SimulatedServer server : cluster.servers()) {
            server.disk().remove("witness");
            server.start();
        }
    }

    /** Starts whatever is down, demands a full recovery, and has both oracles judge the whole story. */
    void recoverAndJudge(SimulatedClient... survivors) {
        cluster.servers().forEach(SimulatedServer::start);
        new Recovery(stage).play(List.of(survivors));
        audit.judge();
    }
}
