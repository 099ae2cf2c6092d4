package dev.hawser.audit.fault;

import dev.hawser.Hawser;
import dev.hawser.HawserException;
import dev.hawser.audit.client.Endpoint;
import dev.hawser.audit.client.Waits;
import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Condition;
import dev.hawser.audit.record.Event.Topic;
import dev.hawser.launch.LocalCluster;
import dev.hawser.launch.ServerProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Faults of a local cluster whose servers all have proxies between them. Each ends with the cluster whole. */
public final class ServerFaults {
    /** One fewer than the shares, so that two of them have a group in common. */
    public static final int FIRST_GROUPS = 5;

    public enum Kind {
        KILL,
        FREEZE,
        CUT,
        ONE_WAY_CUT,
        BRIDGE,
        SHATTER,
        LOSE_MAJORITY,
        /** With more servers than replicas, this stops only some groups, and leaves commits in doubt. */
        STRAND,
        EMPTY_DISK,
        OLD_DISK,
        POWER_CUT,
        POWER_CUT_AND_OLD_DISK,
        ROLLING_RESTART,
        DRAIN,
        GROW
    }

    private final LocalCluster cluster;
    private final Network network;
    private final Endpoint endpoint;
    private final Diary diary;
    private final Random dice;
    private final Duration patience;
    private final List<ServerProcess> servers;
    private final int minority;
    private int groups = FIRST_GROUPS;

    public ServerFaults(
            LocalCluster cluster,
            int replicas,
            Network network,
            Endpoint endpoint,
            Diary diary,
            Random dice,
            Duration patience) {
        this.cluster = cluster;
        this.network = network;
        this.endpoint = endpoint;
        this.diary = diary;
        this.dice = dice;
        this.patience = patience;
        this.servers = new ArrayList<>(cluster.servers());
        this.minority = replicas / 2;
    }

    /** Returns whether the cluster became whole again. */
    public boolean inflict(Kind kind) {
        Collections.shuffle(servers, dice);
        List<ServerProcess> few = servers.subList(0, minority);
        List<ServerProcess> rest = servers.subList(minority, servers.size());
        String name = kind + " " + names(servers);
        switch (kind) {
            case KILL -> loseMinority(name, () -> few.forEach(ServerProcess::kill));
            case FREEZE -> loseMinority(name, () -> few.forEach(ServerProcess::freeze));
            case CUT -> loseMinority(name, () -> network.cut(names(few), names(rest)));
            case ONE_WAY_CUT ->
                fault(name, () -> {
                    boolean mute = dice.nextBoolean();
                    network.cutOneWay(names(mute ? few : rest), names(mute ? rest : few));
                    hold();
                });
            case BRIDGE ->
                fault(name, () -> {
                    network.cut(names(few), names(rest.subList(1, rest.size())));
                    hold();
                });
            case SHATTER ->
                fault(name, () -> {
                    network.cut(names(servers), names(servers));
                    diary.during(Condition.NO_MAJORITY, name, this::hold);
                });
            case LOSE_MAJORITY ->
                fault(name, () -> {
                    rest.forEach(dice.nextBoolean() ? ServerProcess::freeze : ServerProcess::kill);
                    diary.during(Condition.NO_MAJORITY, name, this::hold);
                });
            case STRAND ->
                fault(name, () -> {
                    servers.subList(0, minority + 1)
                            .forEach(dice.nextBoolean() ? ServerProcess::freeze : ServerProcess::kill);
                    hold();
                    hold();
                });
            case EMPTY_DISK -> fault(name, () -> forget(name, ServerProcess::wipe));
            case OLD_DISK -> fault(name, () -> forget(name, copyDisk(rest.get(0))));
            case POWER_CUT -> fault(name, this::cutPower);
            case POWER_CUT_AND_OLD_DISK ->
                fault(name, () -> {
                    Consumer<ServerProcess> putBack = copyDisk(rest.get(0));
                    Waits.sleep(1500);
                    cutPower();
                    putBack.accept(rest.get(0));
                    rest.subList(0, minority + 1).forEach(ServerProcess::start);
                    diary.during(Condition.FORGETFUL_MAJORITY, name, () -> Waits.sleep(7000));
                });
            case DRAIN ->
                diary.during(Condition.PLANNED_CHANGE, name, () -> {
                    String server = "{\"server\": " + servers.get(0).id() + "}";
                    order("drain", server);
                    order("undrain", server);
                });
            case GROW ->
                diary.during(Condition.PLANNED_CHANGE, name, () -> order("grow", "{\"groups\": " + ++groups + "}"));
            case ROLLING_RESTART ->
                diary.during(Condition.PLANNED_CHANGE, name, () -> {
                    for (ServerProcess server : servers) {
                        server.stop();
                        server.start();
                        server.awaitReady();
                    }
                });
        }
        return mend(name);
    }

    /** Kills a server, adds a new one and removes the dead one. No proxies lead to the new one, so this comes last. */
    public void replaceServer() {
        ServerProcess dead = servers.remove(dice.nextInt(servers.size()));
        String name = "replacing " + Network.server(dead.id());
        diary.during(Condition.ONE_SERVER_LOST, name, () -> {
            dead.kill();
            ServerProcess fresh = cluster.addServer();
            servers.add(fresh);
            fresh.awaitReady();
            order("remove", "{\"server\": " + dead.id() + "}");
        });
        // Only if the newcomer really took the dead one's place does the cluster survive another loss.
        diary.during(Condition.ONE_SERVER_LOST, "KILL after " + name, () -> {
            servers.subList(0, minority).forEach(ServerProcess::kill);
            Waits.sleep(12_000);
        });
        mend(name);
    }

    /**
     * Lets some replicas fall behind, takes the data of one that did not, and cuts off the others. If the forgetful one
     * votes, it makes a majority with the laggards, and confirmed commits are lost.
     */
    private void forget(String name, Consumer<ServerProcess> damage) {
        List<String> laggards = names(servers.subList(0, minority));
        ServerProcess forgetful = servers.get(minority);
        List<String> holders = names(servers.subList(minority + 1, servers.size()));
        network.cut(laggards, names(servers));
        Waits.sleep(3000);
        damage.accept(forgetful);
        network.cut(holders, names(servers));
        network.heal(laggards, names(servers.subList(0, minority + 1)));
        forgetful.start();
        diary.during(Condition.FORGETFUL_MAJORITY, name, () -> Waits.sleep(8000));
    }

    private Consumer<ServerProcess> copyDisk(ServerProcess server) {
        Path copy = cluster.folder().path().resolve("old-disk");
        server.copyDataTo(copy);
        return same -> same.restoreDataFrom(copy);
    }

    private void cutPower() {
        Waits.join(servers.stream()
                .map(server -> Waits.inBackground("kill", server::kill))
                .toList());
    }

    private void loseMinority(String name, Runnable loss) {
        diary.during(Condition.ONE_SERVER_LOST, name, () -> {
            loss.run();
            hold();
        });
    }

    /** The span takes in the mending, as nothing is promised about service until that is done. */
    private void fault(String name, Runnable action) {
        diary.during(Condition.FAULT, name, () -> {
            action.run();
            mend(name);
        });
    }

    private void hold() {
        Waits.sleep(3000 + dice.nextInt(5000));
    }

    private boolean mend(String after) {
        network.heal(names(servers), names(servers));
        for (ServerProcess server : servers) {
            if (server.isFrozen()) {
                server.thaw();
            }
            server.start();
        }
        return expect("all ready after " + after, () -> servers.stream().allMatch(ServerProcess::isReady));
    }

    /** Records whether any server ended by itself. Call it when all should be running. */
    public void countSurvivors() {
        for (ServerProcess server : servers) {
            diary.add(new Event.Probed(
                    Topic.SURVIVAL, server.toString(), "alive", server.isAlive() ? "alive" : server.logTail()));
        }
    }

    private void order(String command, String arguments) {
        expect(command + " " + arguments, () -> admin(command, arguments) != null);
        Waits.sleep(2000);
        expect("settling after " + command, this::isSettled);
    }

    private boolean isSettled() {
        String status = admin("status", "{}");
        return status != null && status.replaceAll("\\s", "").contains("\"settled\":true");
    }

    private @Nullable String admin(String command, String arguments) {
        try (Hawser operator = endpoint.builder().asOperator().connect()) {
            return operator.admin(command, arguments);
        } catch (HawserException e) {
            diary.say(command + " failed: " + e.getMessage());
            return null;
        }
    }

    private boolean expect(String what, Supplier<Boolean> isDone) {
        long startNanos = System.nanoTime();
        boolean done = isDone.get();
        while (!done && System.nanoTime() - startNanos < patience.toNanos()) {
            Waits.sleep(300);
            done = isDone.get();
        }
        diary.add(new Event.Probed(Topic.OPERATIONS, what, "done", done ? "done" : "not done in " + patience));
        return done;
    }

    private static List<String> names(List<ServerProcess> some) {
        return some.stream().map(server -> Network.server(server.id())).toList();
    }
}
