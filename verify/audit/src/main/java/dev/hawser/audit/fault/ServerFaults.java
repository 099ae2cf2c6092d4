package dev.hawser.audit.fault;

import dev.hawser.audit.client.Endpoint;
import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Condition;
import dev.hawser.audit.record.Event.Topic;
import dev.hawser.launch.LocalCluster;
import dev.hawser.launch.ServerProcess;
import dev.hawser.rig.Fleet;
import dev.hawser.rig.Network;
import dev.hawser.rig.Network.Node;
import dev.hawser.rig.Waits;
import dev.hawser.rig.Zones;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** Faults of a local cluster whose servers all have proxies between them. Each ends with the cluster whole. */
public final class ServerFaults {
    public enum Kind {
        KILL,
        FREEZE,
        CUT,
        ONE_WAY_CUT,
        BROKEN_PATH,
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
        GROW,
        TWIN
    }

    private static final Duration LONGEST_STOP = Duration.ofSeconds(18);

    private final LocalCluster cluster;
    private final Fleet fleet;
    private final Network network;
    private final Desk desk;
    private final Evidence evidence;
    private final Random dice;
    private final List<ServerProcess> servers;
    private final List<Runnable> heals = new ArrayList<>();
    private final int minority;
    private final boolean zoned;
    private int groups;

    public ServerFaults(
            LocalCluster cluster,
            Fleet fleet,
            Layout layout,
            Network network,
            Endpoint endpoint,
            Evidence evidence,
            Random dice,
            Duration patience) {
        this.cluster = cluster;
        this.fleet = fleet;
        this.network = network;
        this.desk =
                new Desk(endpoint, new Zones(cluster, Math.min(layout.zones(), layout.replicas())), evidence, patience);
        this.evidence = evidence;
        this.dice = dice;
        this.servers = new ArrayList<>(cluster.servers());
        this.minority = layout.replicas() / 2;
        this.zoned = layout.zones() > 0;
        this.groups = layout.groups();
    }

    /** Returns whether the cluster became whole again. */
    public boolean inflict(Kind kind) {
        // Each fault takes its victims from the front.
        Collections.shuffle(servers, dice);
        String name = kind + " " + names(servers);
        switch (kind) {
            case KILL -> loseMinority(name, lost -> lost.forEach(ServerProcess::kill));
            case FREEZE -> loseMinority(name, lost -> lost.forEach(ServerProcess::freeze));
            case CUT -> loseMinority(name, this::cutOff);
            case ONE_WAY_CUT -> fault(name, this::cutOneWay);
            case BROKEN_PATH -> breakPaths(name, servers.subList(0, 1), servers.subList(1, 2), dice.nextBoolean());
            case BRIDGE -> breakPaths(name, few(), servers.subList(minority + 1, servers.size()), true);
            case SHATTER -> fault(name, () -> shatter(name));
            case LOSE_MAJORITY -> fault(name, () -> loseMajority(name));
            case STRAND -> fault(name, () -> strand(name));
            case EMPTY_DISK -> fault(name, () -> forget(name, fleet::wipe));
            case OLD_DISK -> fault(name, () -> forgetSinceNow(name));
            case POWER_CUT -> fault(name, () -> Fleet.killAtOnce(servers));
            case POWER_CUT_AND_OLD_DISK -> fault(name, () -> cutPowerAndRollBack(name));
            case TWIN ->
                fault(name, () -> Twin.startBeside(servers.get(0), cluster.folder(), evidence, desk.patience()));
            case DRAIN -> evidence.during(Condition.PLANNED_CHANGE, name, this::drain);
            case GROW -> evidence.during(Condition.PLANNED_CHANGE, name, this::grow);
            case ROLLING_RESTART -> evidence.during(Condition.PLANNED_CHANGE, name, this::restartEach);
        }
        boolean whole = mend(name);
        desk.inspect();
        return whole;
    }

    /** Kills a server, adds a new one and removes the dead one. No proxies lead to the new one, so this comes last. */
    public void replaceServer() {
        // The zones are of one size, so the next server is dealt to the first one's.
        ServerProcess dead = zoned ? cluster.server(1) : servers.get(dice.nextInt(servers.size()));
        servers.remove(dead);
        String name = "replacing " + nameOf(dead);
        evidence.during(Condition.ONE_SERVER_LOST, name, () -> {
            servers.add(fleet.replace(dead));
            desk.order("remove", "{\"server\": " + dead.id() + "}");
        });
        // Only if the newcomer really took the dead one's place does the cluster survive another loss.
        evidence.during(loss(), "KILL after " + name, () -> {
            dispensable().forEach(ServerProcess::kill);
            Waits.sleepMillis(12_000);
        });
        mend(name);
    }

    private void cutOneWay() {
        boolean mute = dice.nextBoolean();
        heals.add(network.cutOneWay(Node.of(mute ? few() : rest()), Node.of(mute ? rest() : few())));
        hold();
    }

    /** Some server still reaches both sides. The span outlasts the cut, as the bytes that it held back then arrive late. */
    private void breakPaths(String name, List<ServerProcess> side, List<ServerProcess> otherSide, boolean bothWays) {
        evidence.during(Condition.PATH_BROKEN, name + (bothWays ? "" : ", one way"), () -> {
            Runnable heal = bothWays ? cut(side, otherSide) : network.cutOneWay(Node.of(side), Node.of(otherSide));
            hold();
            heal.run();
            Waits.sleepMillis(1000);
        });
    }

    private void shatter(String name) {
        cut(servers, servers);
        evidence.during(Condition.NO_MAJORITY, name, this::hold);
    }

    private void loseMajority(String name) {
        freezeOrKill(rest());
        evidence.during(Condition.NO_MAJORITY, name, this::hold);
    }

    private void strand(String name) {
        freezeOrKill(servers.subList(0, minority + 1));
        evidence.during(Condition.GROUPS_LOST, name, () -> {
            hold();
            hold();
        });
    }

    private void freezeOrKill(List<ServerProcess> victims) {
        victims.forEach(dice.nextBoolean() ? ServerProcess::freeze : ServerProcess::kill);
    }

    /** The first majority to come back has a member whose disk is older than the power cut. */
    private void cutPowerAndRollBack(String name) {
        ServerProcess forgetful = rest().get(0);
        fleet.keepOldDisk(forgetful);
        Waits.sleepMillis(1500);
        Fleet.killAtOnce(servers);
        fleet.rollBack(forgetful);
        rest().subList(0, minority + 1).forEach(ServerProcess::start);
        evidence.during(Condition.FORGETFUL_MAJORITY, name, () -> Waits.sleepMillis(7000));
    }

    private void drain() {
        String server = "{\"server\": " + servers.get(0).id() + "}";
        desk.order("drain", server);
        desk.order("undrain", server);
    }

    private void grow() {
        desk.order("grow", "{\"groups\": " + ++groups + "}");
    }

    private void restartEach() {
        Fleet.restartEach(
                servers,
                (server, took) -> evidence.add(new Event.Probed(
                        Topic.STOPS,
                        server.toString(),
                        "in time",
                        took.compareTo(LONGEST_STOP) <= 0 ? "in time" : took.toString())));
    }

    private void forgetSinceNow(String name) {
        fleet.keepOldDisk(servers.get(minority));
        forget(name, fleet::rollBack);
    }

    /**
     * Lets some replicas fall behind, takes the data of one that did not, and cuts off the others. If the forgetful one
     * votes, it makes a majority with the laggards, and confirmed commits are lost.
     */
    private void forget(String name, Consumer<ServerProcess> damage) {
        ServerProcess forgetful = servers.get(minority);
        List<ServerProcess> holders = servers.subList(minority + 1, servers.size());
        Runnable bringLaggardsBack = cut(few(), servers);
        Waits.sleepMillis(3000);
        damage.accept(forgetful);
        cut(holders, servers);
        bringLaggardsBack.run();
        forgetful.start();
        evidence.during(Condition.FORGETFUL_MAJORITY, name, () -> Waits.sleepMillis(8000));
    }

    private void loseMinority(String name, Consumer<List<ServerProcess>> lose) {
        evidence.during(loss(), name, () -> {
            lose.accept(dispensable());
            hold();
        });
    }

    private Condition loss() {
        return zoned ? Condition.ONE_ZONE_LOST : Condition.ONE_SERVER_LOST;
    }

    /** Returns the most that the cluster must do without: a whole zone, if it has zones. */
    private List<ServerProcess> dispensable() {
        String zone = servers.get(0).zone();
        return zoned
                ? servers.stream().filter(server -> server.zone().equals(zone)).toList()
                : few();
    }

    private void cutOff(List<ServerProcess> lost) {
        cut(lost, servers.stream().filter(server -> !lost.contains(server)).toList());
    }

    /** Cuts both ways, until the result is run or else until the fault is mended. */
    private Runnable cut(List<ServerProcess> side, List<ServerProcess> otherSide) {
        Runnable heal = network.cut(Node.of(side), Node.of(otherSide));
        heals.add(heal);
        return heal;
    }

    /** The span takes in the mending, as nothing is promised about service until that is done. */
    private void fault(String name, Runnable action) {
        evidence.during(Condition.FAULT, name, () -> {
            action.run();
            mend(name);
        });
    }

    private void hold() {
        Waits.sleepMillis(3000 + dice.nextInt(5000));
    }

    private boolean mend(String after) {
        heals.forEach(Runnable::run);
        heals.clear();
        fleet.revive();
        desk.mendLostDisks(fleet);
        return desk.expect("all ready after " + after, () -> servers.stream().allMatch(ServerProcess::isReady));
    }

    /** Records whether any server ended by itself. Call it when all should be running. */
    public void countSurvivors() {
        for (ServerProcess server : servers) {
            evidence.add(new Event.Probed(
                    Topic.SURVIVAL, server.toString(), "alive", server.isAlive() ? "alive" : server.logTail()));
        }
    }

    /** Returns as many servers as a group can do without. */
    private List<ServerProcess> few() {
        return servers.subList(0, minority);
    }

    private List<ServerProcess> rest() {
        return servers.subList(minority, servers.size());
    }

    private static List<String> names(List<ServerProcess> some) {
        return some.stream().map(ServerFaults::nameOf).toList();
    }

    private static String nameOf(ServerProcess server) {
        return "server" + server.id();
    }
}
